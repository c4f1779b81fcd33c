package flotilla

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	// After directAttempts, the leader is taken to be out of our reach, and another node may forward.
	directAttempts = 8
	// owedRecords is the most that the read which finds the leader brings along.
	owedRecords = 100
)

// A stage is how far a subscription has got on its way to a node.
type stage uint8

const (
	resting stage = iota
	waiting
	unsent
	unheard
	catchingUp
	live
	ended
	cancelled
)

// A hub keeps a client's subscriptions on one stream for each node. Whenever a subscription or its
// stream ends, it is added again from its cursor, so nothing is missed or repeated. Those of one shard
// share one search for its leader. Its lock is taken before the client's, and its methods need it.
type hub struct {
	client *Client
	began  time.Time

	mu      sync.Mutex
	streams map[streamKey]*subscribeStream
	routes  map[uint32]*subscribeStream // Where each shard's subscriptions last went.
	waiting map[uint32]*waiters
	// Doubles whenever it runs out, since a large reply on a slow link looks like silence.
	patience time.Duration
}

type waiters struct {
	all       []*Subscription // Any may since have gone elsewhere.
	lastError error
}

func (h *hub) init(c *Client) {
	h.client, h.began, h.patience = c, time.Now(), followSilence
	h.streams, h.routes, h.waiting = map[streamKey]*subscribeStream{}, map[uint32]*subscribeStream{}, map[uint32]*waiters{}
}

func (h *hub) locked(step func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	step()
}

// now is never 0.
func (h *hub) now() time.Duration { return time.Since(h.began) + 1 }

func (h *hub) resume(s *Subscription) {
	s.failures, s.unserved = 0, h.now()
	h.route(s, nil, ErrUnavailable)
}

// route sends it where its shard's others went, unless it has just failed there, or else has it wait.
func (h *hub) route(s *Subscription, failedOn *subscribeStream, err error) {
	h.client.locked(func() { s.shard = uint32(h.client.routes.shardOf(s.target.Partition)) })
	if stream := h.routes[s.shard]; stream != nil && stream != failedOn && s.failures <= 1 {
		stream.enqueue(s)
		return
	}
	delete(h.routes, s.shard)
	w := h.waiting[s.shard]
	if w == nil {
		w = &waiters{}
		h.waiting[s.shard] = w
		go h.search(s.shard, w)
	}
	s.place, w.all, w.lastError = waiting, append(w.all, s), err
}

// fail has it added again, or ends it. servedAt is when it was last known to be served, if it was.
func (h *hub) fail(s *Subscription, failedOn *subscribeStream, err error, servedAt time.Duration) {
	// Part of a prefix's state is no progress, since it begins again.
	getsNowhere := s.takesState && s.cutShort > 0 && h.now()-s.cutShort >= h.client.options.Timeout
	if s.takesState && s.cutShort == 0 {
		s.cutShort = h.now()
	}
	s.detach()
	// One that was being served gets another attempt, however long its stream was silent.
	wasServed := s.unserved == 0
	if wasServed {
		s.unserved = servedAt
	}
	s.failures = min(s.failures, math.MaxUint8-1) + 1
	// The scout's read finds out whether a refusal of the name is final.
	if errors.Is(err, ErrInvalid) && s.target.Of != OfLog && s.target.From != 0 {
		s.target.From = 0 // A watch loses nothing by starting afresh, as it must in another history.
	} else if !mayPass(err) && !isName(err) || getsNowhere || !wasServed && h.isOverdue(s) {
		s.end(err)
		return
	}
	h.route(s, failedOn, err)
}

func mayPass(err error) bool { return errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnavailable) }

func isName(err error) bool { return errors.Is(err, ErrRenamed) || errors.Is(err, ErrUnknownName) }

func (h *hub) isOverdue(s *Subscription) bool { return h.now()-s.unserved >= h.client.options.Timeout }

// end ends it, unless the error names a place to go on from.
func (s *Subscription) end(err error) {
	if foreign, is := errors.AsType[*ForeignPositionError](err); is && foreign.ResumeFrom != s.target.From {
		s.offer(Event{Kind: Rewound, Err: foreign})
		s.target.From, s.epochStart = min(foreign.ResumeFrom, s.wanted), 0
		s.wanted = max(s.target.From, 1)
		s.set.hub.resume(s)
		return
	}
	s.place = ended
	s.offer(Event{Kind: Ended, Err: fmt.Errorf("flotilla: follow: %w", err)})
}

// search is a goroutine, which runs while any of a shard's subscriptions wait.
func (h *hub) search(shard uint32, w *waiters) {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer delete(h.waiting, shard)
	for h.client.ctx.Err() == nil {
		w.all = slices.DeleteFunc(w.all, func(s *Subscription) bool { return s.place != waiting || s.shard != shard })
		if len(w.all) == 0 {
			return
		}
		scout := w.all[rand.N(len(w.all))] // Each has its turn, since a scout may read for itself.
		stream, err := h.findLeader(scout, w)
		switch {
		case err == nil:
			h.routes[shard] = stream
			for _, s := range w.all {
				if s.place == waiting && s.shard == shard {
					stream.enqueue(s)
				}
			}
			return
		case mayPass(err):
			scout.failures = min(scout.failures, math.MaxUint8-1) + 1
			for _, s := range w.all {
				if s.place == waiting && h.isOverdue(s) {
					s.end(err)
				}
			}
		case isName(err): // That holds for the whole shard.
			for _, s := range w.all {
				if s.place == waiting && s.shard == shard {
					s.end(err)
				}
			}
		case scout.place == waiting:
			scout.end(err)
		}
	}
}

// findLeader does so by a read, with all the care that any call takes. It lets go of the lock meanwhile.
func (h *hub) findLeader(scout *Subscription, w *waiters) (*subscribeStream, error) {
	target, wanted, failures, lastError := scout.target, scout.wanted, int(scout.failures), w.lastError
	if failures == 0 {
		if stream := h.attach(target.Partition, failures); stream != nil {
			return stream, nil
		}
	}
	// Streams that were not refused for lack of room may go on failing, where reads get through.
	readsOwed := failures > 1 && !errors.Is(lastError, ErrOverloaded) && target.Of == OfLog && !target.Edits && target.From != FromNow
	read := &pb.ReadRequest{Partition: []byte(target.Partition), Log: []byte(target.Name), Limit: 1, Range: &pb.ReadRequest_From{From: math.MaxUint64}}
	if readsOwed {
		read.Limit, read.Range = owedRecords, &pb.ReadRequest_From{From: wanted}
	}
	oldest := scout.unserved
	for _, s := range w.all {
		oldest = min(oldest, s.unserved)
	}
	// Even one that is overdue is worth a second.
	ctx, cancel := context.WithTimeout(h.client.ctx, max(h.client.options.Timeout-(h.now()-oldest), time.Second))
	defer cancel()

	h.mu.Unlock()
	sleep(ctx, backoff(failures-1, 5*time.Millisecond, 250*time.Millisecond))
	reply, _, err := h.client.do(ctx, target.Partition, &pb.Call{Request: &pb.Call_Read{Read: read}})
	h.mu.Lock()

	if err != nil {
		if ctx.Err() != nil && !mayPass(err) {
			err = lastError
		}
		return nil, err
	}
	if page := reply.GetRead(); len(page.GetRecords()) > 0 && scout.place == waiting && scout.target == target && scout.wanted == wanted {
		scout.takePage(page)
		scout.unserved = h.now()
	}
	if stream := h.attach(target.Partition, failures); stream != nil {
		return stream, nil
	}
	return nil, ErrUnavailable
}

func (s *Subscription) takePage(page *pb.ReadReply) {
	if page.TrimmedBefore > s.wanted && s.offer(Event{Kind: Trimmed, Before: page.TrimmedBefore}) {
		s.pass(page.TrimmedBefore-1, 0)
	}
	for _, record := range page.Records {
		if s.place == waiting && s.offer(Event{Kind: Appended, Record: toRecord(record)}) {
			s.passRecord(record.Position, 0)
		}
	}
}

// attach returns a stream to the node that is taken to lead the partition, unless that is lost.
func (h *hub) attach(partition string, failures int) *subscribeStream {
	c := h.client
	c.mu.Lock()
	defer c.mu.Unlock()
	shard := c.routes.shardOf(partition)
	l := c.links[c.leaderOf(shard)]
	if l == nil || !l.isAnswering() {
		return nil
	}
	// Through another node, we would be watching the wrong one for silence.
	key := streamKey{l.alive, failures > directAttempts || c.hasReplicaOutOfReach(shard, time.Now())}
	if h.streams[key] == nil {
		h.streams[key] = h.open(l, key)
	}
	return h.streams[key]
}
