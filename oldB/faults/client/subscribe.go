package client

// Subscriptions. All rooms share two streams to each node: one that forwards, and one that does not.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"flotilla/faults/api"
	"flotilla/faults/history"
)

const noteLifeEvery = 500 * time.Millisecond

// A Subscriber keeps one subscription's record and cursor, as the protocol says to.
type Subscriber struct {
	*history.Subscription
	// Where a log begins while there is no cursor.
	From    uint64
	FromNow bool

	cursor     *api.Cursor
	shard      uint32
	isCaughtUp bool
	ended      chan struct{}
}

// A feed is one call of Subscribe. Its lock guards its subscribers too.
type feed struct {
	ctx    context.Context
	end    context.CancelFunc
	outbox chan *api.SubscribeRequest

	mu          sync.Mutex
	lastID      uint64
	subscribers map[uint64]*Subscriber
}

// Subscribe adds the subscription at a node, and records its events until it ends, its stream fails, or ctx ends.
func (c *Client) Subscribe(ctx context.Context, s *Subscriber, addr string, forwards bool) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	leave, admitted := c.gate.enter(hangUp)
	defer leave()
	if !admitted {
		return
	}
	f := c.feedTo(addr, forwards)
	f.mu.Lock()
	f.lastID++
	id := f.lastID
	f.subscribers[id], s.ended, s.isCaughtUp = s, make(chan struct{}), false
	f.send(&api.SubscribeRequest{Add: []*api.Subscription{s.add(id, history.Event{At: c.Now(), Node: addr})}})
	f.mu.Unlock()

	select {
	case <-s.ended:
	case <-f.ctx.Done():
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.subscribers[id] != nil {
		delete(f.subscribers, id)
		f.send(&api.SubscribeRequest{Cancel: []uint64{id}})
	}
}

// Forget has the subscription begin afresh when it is next added.
func (s *Subscriber) Forget() { s.cursor = nil }

func (s *Subscriber) add(id uint64, added history.Event) *api.Subscription {
	wanted := &api.Subscription{Id: id, Partition: []byte(s.Room), Edits: s.Edits}
	switch name := []byte(s.Name); s.Of {
	case history.OfLog:
		wanted.Target = &api.Subscription_Log{Log: name}
	case history.OfKey:
		wanted.Target = &api.Subscription_Key{Key: name}
	case history.OfPrefix:
		wanted.Target = &api.Subscription_Prefix{Prefix: name}
	}
	switch added.Kind = history.Added; {
	case s.cursor != nil:
		wanted.Start, added.Number = &api.Subscription_After{After: s.cursor}, s.cursor.Through+1
	case s.FromNow:
		wanted.Start, added.Kind = &api.Subscription_FromNow{FromNow: true}, history.AddedFromNow
	case s.From != 0:
		wanted.Start, added.Number = &api.Subscription_From{From: s.From}, s.From
	}
	s.Events = append(s.Events, added)
	return wanted
}

func (c *Client) feedTo(addr string, forwards bool) *feed {
	n := c.node(addr)
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := n.feeds[forwards]; f == nil || f.ctx.Err() != nil {
		f = &feed{outbox: make(chan *api.SubscribeRequest, 1<<12), subscribers: map[uint64]*Subscriber{}}
		if f.ctx, f.end = context.WithCancel(c.ctx); !forwards {
			f.ctx = metadata.AppendToOutgoingContext(f.ctx, "flotilla-no-forward", "1")
		}
		n.feeds[forwards] = f
		go f.run(c, api.NewSubscriptionsClient(n.conn))
	}
	return n.feeds[forwards]
}

// send gives the stream up rather than wait for it.
func (f *feed) send(request *api.SubscribeRequest) {
	select {
	case f.outbox <- request:
	default:
		f.end()
	}
}

func (f *feed) run(c *Client, subscriptions api.SubscriptionsClient) {
	defer f.end()
	watchdog := time.AfterFunc(silence, f.end)
	defer watchdog.Stop()
	wire, err := subscriptions.Subscribe(f.ctx)
	if err != nil {
		return
	}
	go func() {
		for err := error(nil); err == nil; {
			select {
			case request := <-f.outbox:
				err = wire.Send(request)
			case <-f.ctx.Done():
				return
			}
		}
	}()
	for {
		reply, err := wire.Recv()
		if code := status.Code(err); code == codes.InvalidArgument || code == codes.Unimplemented {
			c.Lapse(fmt.Sprint("a stream of valid subscriptions failed: ", err))
		}
		if err != nil {
			return
		}
		watchdog.Reset(silence)
		f.receive(c, reply)
	}
}

func (f *feed) receive(c *Client, reply *api.SubscribeReply) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := c.Now()
	for _, event := range reply.Events {
		if s := f.subscribers[event.Id]; s != nil {
			if s.take(event, reply, now); event.GetEnded() != nil {
				delete(f.subscribers, event.Id)
				close(s.ended)
			}
		} else if event.Id > f.lastID {
			c.Lapse(fmt.Sprint("an event came for a subscription that was never added: ", event))
		}
	}
	for _, s := range f.subscribers {
		for _, progress := range reply.Progress {
			if s.isCaughtUp && progress.Shard == s.shard {
				s.Events = append(s.Events, history.Event{At: now, Kind: history.Progress, Number: progress.Through})
				s.reach(progress.Through, reply)
			}
		}
		if now-s.Events[len(s.Events)-1].At > noteLifeEvery {
			s.Events = append(s.Events, history.Event{At: now, Kind: history.Heard})
		}
	}
}

func (s *Subscriber) take(wire *api.Event, reply *api.SubscribeReply, now history.Time) {
	event := history.Event{At: now}
	switch kind := wire.Kind.(type) {
	case *api.Event_Record:
		records, timesMs := decodeRecords(s.Name, []*api.Record{kind.Record})
		event.Kind, event.Item, event.TimeMs = history.Delivered, records[0], timesMs[0]
		s.reach(kind.Record.Position, reply)
	case *api.Event_TrimmedBefore:
		event.Kind, event.Number = history.Trimmed, kind.TrimmedBefore
		s.reach(max(kind.TrimmedBefore, 1)-1, reply)
	case *api.Event_Item:
		event.Kind, event.Item = history.Delivered, history.Item{Name: string(kind.Item.Key), Value: deflate(kind.Item.Value), Version: kind.Item.Version}
	case *api.Event_Absent:
		event.Kind, event.Item.Name = history.NoKey, string(kind.Absent)
	case *api.Event_AbsentPrefix:
		event.Kind, event.Item.Name = history.NoKeys, string(kind.AbsentPrefix)
	case *api.Event_Reset_:
		event.Kind, s.cursor, s.isCaughtUp = history.Reset, nil, false
	case *api.Event_CaughtUp:
		event.Kind, event.Number = history.CaughtUp, kind.CaughtUp.Through
		s.shard, s.isCaughtUp = kind.CaughtUp.Shard, true
		s.reach(kind.CaughtUp.Through, reply)
	case *api.Event_Ended:
		event.Kind, event.Reason = history.Ended, kind.Ended.Reason.String()
	default:
		return
	}
	s.Events = append(s.Events, event)
}

func (s *Subscriber) reach(through uint64, reply *api.SubscribeReply) {
	// A log that was asked for from beyond its end still begins there.
	if through = max(through, max(s.From, 1)-1); s.cursor == nil || through > s.cursor.Through {
		s.cursor = &api.Cursor{Through: through, ClusterId: reply.ClusterId, EpochStart: reply.EpochStart}
	}
}
