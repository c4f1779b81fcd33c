package flotilla

// Consumer groups. A node does all the work, so a member only keeps a call to one of them.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// GroupOptions say what a group gets. Its first member makes it, and later ones must give the same Prefix and Log.
type GroupOptions struct {
	// Prefix limits the group to the partitions whose names begin with it.
	Prefix string
	// Log, unless it is empty, limits it to the logs of this name, and no keys.
	Log string
	// FromNow leaves out what exists before the first batch, if this member makes the group.
	FromNow bool
	// BatchBytes is about how large a batch may be, from 4 KiB to 512 KiB. 0 means 64 KiB.
	BatchBytes uint32
	// Member is what [Client.Groups] calls this member.
	Member string
}

// A Member is one worker's share of a group's changes. docs/using/groups.md says what is promised.
// Use it from one goroutine at a time, and call [Member.Leave] when you are done.
type Member struct {
	anyNode
	join *pb.JoinGroup
	line *watched // Nil unless it has joined.
	call grpc.BidiStreamingClient[pb.ConsumeRequest, pb.ConsumeReply]
	held *pb.ConsumeReply
	// The node began the next batch's time no earlier than this.
	asked time.Time
}

// A batch that may have waited for longer is renewed before it is given, so that the worker has all of its time.
const freshBatch = 100 * time.Millisecond

// Group returns a member of that group. It joins when it is first asked for a batch.
func (c *Client) Group(name string, options GroupOptions) *Member {
	join := &pb.JoinGroup{Group: name, Prefix: []byte(options.Prefix), FromNow: options.FromNow, BatchBytes: options.BatchBytes, Member: options.Member}
	if options.Log != "" {
		join.Log = []byte(options.Log)
	}
	return &Member{anyNode: anyNode{client: c}, join: join}
}

// Next returns a batch. One, if only an empty one, comes about every second. If the last had changes and was not
// acknowledged, the member first leaves and joins again, so that they come again.
//
// It fails if ctx ends, if it is refused for good, or if no node has served it for the client's timeout.
func (m *Member) Next(ctx context.Context) ([]Change, error) {
	if len(m.held.GetChanges()) > 0 {
		m.Leave(ctx)
	}
	m.Acknowledge(ctx)
	ctx, cancel := m.client.untilClosed(ctx)
	defer cancel()
	m.first, m.heard, m.refused = rand.IntN(1<<16), time.Now(), time.Time{}
	for {
		if err := m.run(ctx, m.nextFrom); err != nil {
			return nil, fmt.Errorf("flotilla: group %s: %w", m.join.Group, err)
		}
		if time.Since(m.asked) < freshBatch || m.Renew(ctx) {
			return toChanges(m.held.Changes), nil
		}
	}
}

func (m *Member) ask(request *pb.ConsumeRequest) {
	m.asked = time.Now()
	_ = m.call.Send(request) // A reply says why not.
}

func (m *Member) nextFrom(ctx context.Context, addr string, toConnect time.Duration) (failure *pb.Error) {
	if m.line == nil {
		line, err := m.client.dialWatched(m.client.ctx, addr, toConnect)
		if err != nil {
			return unanswered(err)
		}
		defer context.AfterFunc(ctx, line.close)()
		if m.call, err = pb.NewGroupsClient(line.conn).Consume(line.ctx); err != nil {
			defer line.close()
			return line.failure(nil, err)
		}
		m.line = line
		m.ask(&pb.ConsumeRequest{Kind: &pb.ConsumeRequest_Join{Join: m.join}})
	}
	m.held, failure = m.await(ctx, func(reply *pb.ConsumeReply) bool { return reply.Batch > 0 })
	return failure
}

// Acknowledge says that the last batch's work is done. It is false if the member has lost its lease, or its node,
// so that the batch may come again, here or elsewhere. Go on with [Member.Next] in either case.
func (m *Member) Acknowledge(ctx context.Context) bool {
	defer func() { m.held = nil }()
	return m.confirm(ctx, &pb.ConsumeRequest{Kind: &pb.ConsumeRequest_Acknowledge{Acknowledge: m.held.GetBatch()}})
}

// Renew gives the last batch 6 s more. It is false if the batch has been taken away, as it is after 6 s.
func (m *Member) Renew(ctx context.Context) bool {
	return m.confirm(ctx, &pb.ConsumeRequest{Kind: &pb.ConsumeRequest_Renew{Renew: m.held.GetBatch()}})
}

// Leave waits until the member's slices have been handed on.
func (m *Member) Leave(ctx context.Context) {
	if m.line != nil {
		_ = m.call.CloseSend()
		m.await(ctx, func(*pb.ConsumeReply) bool { return false })
	}
}

func (m *Member) confirm(ctx context.Context, request *pb.ConsumeRequest) bool {
	if m.held == nil {
		return false
	}
	m.ask(request)
	_, failure := m.await(ctx, (*pb.ConsumeReply).GetConfirmed)
	return failure == nil
}

// await returns the first reply that is wanted. After a failure the member has left.
func (m *Member) await(ctx context.Context, isWanted func(*pb.ConsumeReply) bool) (_ *pb.ConsumeReply, failure *pb.Error) {
	line := m.line
	defer context.AfterFunc(ctx, line.close)()
	line.isIdle.Store(false)
	defer line.isIdle.Store(true)
	for failure == nil {
		if reply, err := m.call.Recv(); err != nil {
			failure = line.failure(m.call, err)
		} else if err := m.hear(reply.RoutesVersion, reply.Epoch); err != nil {
			failure = unanswered(err)
		} else if isWanted(reply) {
			return reply, nil
		}
	}
	line.close()
	m.line, m.held = nil, nil
	return nil, failure
}

// A Group is one that [Client.Groups] lists.
type Group struct {
	Name, Prefix, Log string
	Members           []GroupMember
	// Lag says that the group has acknowledged every change that is older than about this.
	Lag time.Duration
}

// A GroupMember has a lease that is running.
type GroupMember struct {
	Name   string
	Node   uint32 // The one that serves it.
	Slices []uint32
	Busy   bool // It has been working on one batch for over a second.
}

// Groups returns those that the user may see, in order of name.
func (c *Client) Groups(ctx context.Context) (groups []Group, _ error) {
	reply, err := atAnyNode(ctx, c, onlyReads, pb.GroupsClient.ListGroups, &pb.ListGroupsRequest{})
	for _, g := range reply.GetGroups() {
		group := Group{Name: g.Name, Prefix: string(g.Definition.GetPrefix()), Log: string(g.Definition.GetLog()), Lag: time.Duration(g.LagMs) * time.Millisecond}
		for _, member := range g.Members {
			group.Members = append(group.Members, GroupMember{member.Name, member.Node, member.Slices, member.Busy})
		}
		groups = append(groups, group)
	}
	return groups, err
}

// ResetGroup has a group start again, from the beginning or from now. Its members join again by themselves.
func (c *Client) ResetGroup(ctx context.Context, name string, fromNow bool) error {
	_, err := atAnyNode(ctx, c, changes, pb.GroupsClient.ResetGroup, &pb.ResetGroupRequest{Group: name, FromNow: fromNow, ChangeId: rand.Uint64()})
	return err
}

// DeleteGroup fails with [ErrInvalid] while the group has members.
func (c *Client) DeleteGroup(ctx context.Context, name string) (existed bool, _ error) {
	reply, err := atAnyNode(ctx, c, changes, pb.GroupsClient.DeleteGroup, &pb.DeleteGroupRequest{Group: name, ChangeId: rand.Uint64()})
	return reply.GetExisted(), err
}

type callKind int

const (
	changes callKind = iota
	onlyReads
)

// atAnyNode owns the doubt of every call that is no write. Such a call counts as a change unless it only reads.
func atAnyNode[Request, Reply any](ctx context.Context, c *Client, kind callKind,
	method func(pb.GroupsClient, context.Context, *Request, ...grpc.CallOption) (*Reply, error), request *Request,
) (reply *Reply, _ error) {
	ctx, cancel := c.untilClosed(ctx)
	defer cancel()
	patience := feedSilence // It grows, since a reset from now visits every shard.
	isInDoubt := false
	err := (&anyNode{client: c, heard: time.Now()}).run(ctx, func(ctx context.Context, addr string, _ time.Duration) *pb.Error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		line, err := c.dialWatched(ctx, addr, feedSilence)
		if patience *= 2; err != nil {
			return unanswered(err)
		}
		line.isIdle.Store(true)
		var trailer metadata.MD
		if reply, err = method(pb.NewGroupsClient(line.conn), line.ctx, request, grpc.Trailer(&trailer)); err != nil {
			failure := failureOf(err, trailer)
			isInDoubt = isInDoubt || kind != onlyReads && failure.Outcome != pb.Error_NOT_APPLIED
			return failure
		}
		return nil
	})
	// The group keeps an ErrInvalid, which so holds for every attempt.
	if err != nil && isInDoubt && !errors.Is(err, ErrInvalid) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if err != nil {
		return nil, fmt.Errorf("flotilla: groups: %w", err)
	}
	return reply, nil
}
