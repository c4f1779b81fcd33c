package flotilla

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	// followSilence ends a stream. A node sends a heartbeat every second.
	followSilence = 2500 * time.Millisecond
	// Of the adds that have had no event yet. More would fill the connection's window, which calls share.
	mostUnheardBytes = 256 << 10
	wishesPerMessage = 1024
)

var errUnused = errors.New("it has no subscriptions")

type streamKey struct {
	alive    context.Context // Its link's, which ends when the node is lost.
	forwards bool
}

// A subscribeStream is one Subscribe call to one node. The hub's lock guards its fields.
type subscribeStream struct {
	hub  *hub
	wake chan struct{} // There may be something to send.

	queued       []*Subscription // Any may since have gone elsewhere.
	byID         map[uint64]*Subscription
	cancels      []uint64
	lastID       uint64
	unheardBytes int
	progress     map[uint32]cursor // By shard.
	heard        time.Duration
}

type cursor struct{ through, epochStart uint64 }

// open needs the client's lock too.
func (h *hub) open(l *link, key streamKey) *subscribeStream {
	s := &subscribeStream{hub: h, wake: make(chan struct{}, 1), byID: map[uint64]*Subscription{}, progress: map[uint32]cursor{}, heard: h.now()}
	l.followers++
	go s.run(l, l.subscriptions, key, h.patience)
	return s
}

func (s *subscribeStream) enqueue(subscription *Subscription) {
	subscription.place, subscription.stream, s.queued = unsent, s, append(s.queued, subscription)
	signal(s.wake)
}

func (s *Subscription) addBytes() int { return 32 + len(s.target.Partition) + len(s.target.Name) }

// detach takes it off its stream, moves its cursor as far as that has said, and leaves it paused.
func (s *Subscription) detach() {
	if stream := s.stream; stream != nil && s.place != unsent {
		if stream.byID[s.id] == s {
			delete(stream.byID, s.id)
			stream.cancels = append(stream.cancels, s.id)
		}
		if progress, found := stream.progress[s.shard]; found && s.place == live {
			s.pass(progress.through, progress.epochStart)
		} else if s.place == unheard {
			stream.unheardBytes -= s.addBytes()
		}
		signal(stream.wake)
	}
	s.place, s.stream, s.takesState = resting, nil, false
}

// run is a goroutine.
func (s *subscribeStream) run(l *link, node pb.SubscriptionsClient, key streamKey, patience time.Duration) {
	h := s.hub
	ctx, hangUp := context.WithCancelCause(h.client.withHeaders(key.alive, l.addr))
	if !key.forwards {
		ctx = metadata.AppendToOutgoingContext(ctx, "flotilla-no-forward", "1")
	}
	silence := time.AfterFunc(patience, func() { hangUp(errSilent) })
	err := errorFrom(l.addr, s.receive(ctx, node, silence))
	silence.Stop()
	hangUp(nil)

	h.client.locked(func() { l.followers-- })
	h.mu.Lock()
	defer h.mu.Unlock()
	if context.Cause(ctx) == errSilent {
		h.patience = max(min(2*h.patience, h.client.options.Timeout), followSilence)
	}
	delete(h.streams, key)
	maps.DeleteFunc(h.routes, func(_ uint32, stream *subscribeStream) bool { return stream == s })
	for _, subscription := range slices.AppendSeq(s.queued, maps.Values(s.byID)) {
		if subscription.stream == s {
			h.fail(subscription, s, err, s.heard)
		}
	}
	s.queued = nil
}

func (s *subscribeStream) receive(ctx context.Context, node pb.SubscriptionsClient, silence *time.Timer) *pb.Error {
	call, err := node.Subscribe(ctx)
	if err != nil {
		return unanswered(err)
	}
	go s.transmit(ctx, call)
	for isFirst := true; ; isFirst = false {
		reply, err := call.Recv()
		if err != nil {
			return failureOf(err, call.Trailer())
		}
		silence.Stop() // The time that it takes here is not the node's.
		isUnused := false
		s.hub.locked(func() {
			s.onReply(reply)
			if len(reply.Events) == 0 && !isFirst {
				s.hub.patience, isUnused = followSilence, len(s.byID)+len(s.queued) == 0
			}
			silence.Reset(s.hub.patience)
		})
		if isUnused {
			return unanswered(errUnused)
		}
	}
}

// transmit is a goroutine. If a send fails, the replies say why.
func (s *subscribeStream) transmit(ctx context.Context, call pb.Subscriptions_SubscribeClient) {
	for {
		request := &pb.SubscribeRequest{SharesEvents: true}
		s.hub.locked(func() { s.fill(request) })
		if len(request.Add)+len(request.Cancel) > 0 {
			if call.Send(request) != nil {
				return
			}
			continue
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (s *subscribeStream) fill(request *pb.SubscribeRequest) {
	for len(s.queued) > 0 && len(request.Add) < wishesPerMessage && s.unheardBytes < mostUnheardBytes {
		next := s.queued[0]
		if s.queued = s.queued[1:]; next.stream == s && next.place == unsent {
			s.lastID++
			next.place, next.id, s.byID[s.lastID] = unheard, s.lastID, next
			s.unheardBytes += next.addBytes()
			request.Add = append(request.Add, next.encode())
		}
	}
	if len(s.queued) == 0 {
		s.queued = nil
	}
	count := min(len(s.cancels), wishesPerMessage)
	request.Cancel, s.cancels = s.cancels[:count:count], s.cancels[count:]
}

func (s *Subscription) encode() *pb.Subscription {
	name := []byte(s.target.Name)
	add := &pb.Subscription{Id: s.id, Partition: []byte(s.target.Partition), Edits: s.target.Edits}
	switch s.target.Of {
	case OfLog:
		add.Target = &pb.Subscription_Log{Log: name}
	case OfKey:
		add.Target = &pb.Subscription_Key{Key: name}
	case OfPrefix:
		add.Target = &pb.Subscription_Prefix{Prefix: name}
	}
	if s.target.From == FromNow {
		add.Start = &pb.Subscription_FromNow{FromNow: true}
	} else if s.target.From > 0 {
		add.Start = &pb.Subscription_After{After: &pb.Cursor{Through: s.target.From - 1, From: s.wanted, EpochStart: s.epochStart}}
	}
	return add
}

func (s *subscribeStream) onReply(reply *pb.SubscribeReply) {
	s.heard = s.hub.now()
	for _, event := range reply.Events {
		// Each gets bytes of its own, since a caller may change them. None is read until the lock is free.
		s.deliver(event.Id, event, reply.EpochStart)
		for _, id := range event.Also {
			s.deliver(id, proto.CloneOf(&pb.Event{Kind: event.Kind}), reply.EpochStart)
		}
	}
	for _, progress := range reply.Progress {
		s.progress[progress.Shard] = cursor{progress.Through, reply.EpochStart}
	}
	if len(s.queued) > 0 {
		signal(s.wake)
	}
}

func (s *subscribeStream) deliver(id uint64, event *pb.Event, epochStart uint64) {
	subscription := s.byID[id]
	if subscription == nil {
		return
	}
	if failure := event.GetEnded(); failure != nil {
		delete(s.byID, id)
		failedOn := s
		if failure.Limit == pb.Error_LIMIT_BUFFERS { // It was only read too slowly, so the node is the right one.
			failedOn = nil
		}
		s.hub.fail(subscription, failedOn, toError(failure), s.heard)
		return
	}
	if subscription.place == unheard {
		subscription.place, s.unheardBytes = catchingUp, s.unheardBytes-subscription.addBytes()
	}
	subscription.onEvent(event, epochStart)
}

func (s *Subscription) onEvent(event *pb.Event, epochStart uint64) {
	switch it := event.Kind.(type) {
	case *pb.Event_Record:
		if s.offer(Event{Kind: Appended, Record: toRecord(it.Record)}) {
			s.passRecord(it.Record.Position, epochStart)
		}
	case *pb.Event_TrimmedBefore:
		if s.offer(Event{Kind: Trimmed, Before: it.TrimmedBefore}) {
			s.pass(it.TrimmedBefore-1, epochStart)
		}
	case *pb.Event_Item:
		s.offer(Event{Kind: Changed, Item: Item{string(it.Item.Key), it.Item.Value, it.Item.Version}})
	case *pb.Event_Absent:
		s.offer(Event{Kind: KeyAbsent, Item: Item{Key: string(it.Absent)}})
	case *pb.Event_AbsentPrefix:
		s.offer(Event{Kind: PrefixAbsent, Item: Item{Key: string(it.AbsentPrefix)}})
	case *pb.Event_Reset_:
		if s.offer(Event{Kind: Reset}) {
			s.place, s.target.From = catchingUp, 0
		}
	case *pb.Event_CaughtUp:
		s.offer(Event{Kind: CaughtUp})
		s.place, s.shard = live, it.CaughtUp.Shard
		s.pass(it.CaughtUp.Through, epochStart)
	}
}
