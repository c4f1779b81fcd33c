package client

// Members of consumer groups, which go by docs/using/groups.md.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flotilla/faults/api"
	"flotilla/faults/history"
)

// A Group keeps the one record that its members share.
type Group struct {
	Consumer
	mu      sync.Mutex
	members int
}

// A Conduct is how a member deals with one batch.
type Conduct struct {
	Takes   time.Duration
	Crashes bool // After that, and before it acknowledges.
}

// Join records one call of Consume until it fails or ctx ends.
func (c *Client) Join(ctx context.Context, g *Group, addr string, batchBytes uint32, conduct func() Conduct) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	leave, admitted := c.gate.enter(hangUp)
	defer leave()
	if !admitted {
		return
	}
	watchdog := time.AfterFunc(feedSilence, hangUp)
	defer watchdog.Stop()
	join := &api.JoinGroup{Group: g.Name, Prefix: []byte(g.Prefix), FromNow: g.Group.FromNow, BatchBytes: batchBytes}
	if g.Group.Log != "" {
		join.Log = []byte(g.Group.Log)
	}
	batch := history.GroupBatch{Joined: c.Now(), Acknowledged: history.Never}
	g.locked(func() { g.members++; batch.Member, g.Group.Asked = g.members, min(g.Group.Asked, batch.Joined) })
	call, err := api.NewGroupsClient(c.node(addr).conn).Consume(ctx)
	if err == nil {
		_ = call.Send(&api.ConsumeRequest{Kind: &api.ConsumeRequest_Join{Join: join}}) // A reply says why not.
	}
	for place := 0; err == nil; watchdog.Reset(feedSilence) {
		var reply *api.ConsumeReply
		if reply, err = call.Recv(); reply.GetConfirmed() {
			g.locked(func() { g.Group.Batches[place].Confirmed = true })
		}
		if reply.GetBatch() == 0 {
			continue
		}
		watchdog.Stop()
		g.locked(func() {
			batch.Received, place = c.Now(), len(g.Group.Batches)
			g.Group.Batches, g.Group.Started = append(g.Group.Batches, batch), min(g.Group.Started, batch.Received)
			first := len(g.Changes)
			for _, change := range reply.Changes {
				c.apply(&g.Consumer, change)
			}
			for i := first; i < len(g.Changes); i++ {
				g.Changes[i].Batch = place
			}
		})
		does := conduct()
		select {
		case <-time.After(does.Takes):
		case <-ctx.Done():
		}
		if does.Crashes || ctx.Err() != nil {
			return
		}
		g.locked(func() { g.Group.Batches[place].Acknowledged = c.Now() })
		_ = call.Send(&api.ConsumeRequest{Kind: &api.ConsumeRequest_Acknowledge{Acknowledge: reply.Batch}})
	}
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.Unimplemented {
		c.Lapse(fmt.Sprintf("the group %s was refused: %v", g.Name, err))
	}
}

// CaughtUpTo returns the time up to which a node says that the group has acknowledged every change, or 0.
func (c *Client) CaughtUpTo(ctx context.Context, g *Group, addr string) history.Time {
	ctx, cancel := context.WithTimeout(ctx, feedSilence)
	defer cancel()
	asked := c.Now()
	reply, _ := api.NewGroupsClient(c.node(addr).conn).ListGroups(ctx, &api.ListGroupsRequest{})
	for _, group := range reply.GetGroups() {
		if group.Name == g.Name {
			return asked - time.Duration(group.LagMs)*time.Millisecond
		}
	}
	return 0
}

func (g *Group) locked(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	do()
}
