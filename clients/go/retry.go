package flotilla

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"flotilla/clients/go/internal/pb"
)

const attemptLimit = 2 * time.Second

// A shard is what the client believes of one Raft group.
type shard struct {
	id     int
	leader atomic.Uint32 // 0 means the preferred one.
	// While the leader is unknown, one call, the scout, goes round the replicas. The others wait for
	// this channel to close, so that a failover's traffic does not grow with the load.
	search atomic.Pointer[chan struct{}]
}

// do tries a call until it succeeds, fails for good or runs out of time. With an error, it also
// reports whether any attempt may have taken effect.
func (c *Client) do(ctx context.Context, partition string, call *pb.Call) (_ *pb.Reply, unknown bool, _ error) {
	if proto.Size(call) > maxMessageBytes/2 { // It would break the stream for everyone.
		return nil, false, fmt.Errorf("%w: too large", ErrInvalid)
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	s := search{Client: c, token: tokenOf(partition)}
	defer s.end()

	err := ErrUnavailable
	for refusals := 0; s.awaitTurn(ctx); {
		if c.ctx.Err() != nil {
			return nil, unknown, ErrClosed
		}
		node := s.known.leaderOf(s.shard)
		reply, failure := c.attempt(ctx, node, call)
		if failure == nil {
			c.budget.successes.Add(1)
			return reply, false, nil
		}
		// "Not applied" speaks for one attempt. An earlier one may still take effect.
		unknown = (unknown || failure.Outcome != pb.Error_NOT_APPLIED) && !isRecorded(failure)
		err = toError(failure)
		switch {
		case isFinal(failure):
			return nil, unknown, err
		case failure.Reason == pb.Error_OVERLOADED:
			if !unknown && !c.budget.spend() {
				return nil, false, err
			}
			s.end()
			refusals++
			sleep(ctx, backoff(refusals, 10*time.Millisecond, 500*time.Millisecond))
		case ctx.Err() == nil:
			s.moveOn(ctx, node, failure.Leader)
		}
	}
	return nil, unknown, fmt.Errorf("%w: %w", ctx.Err(), err)
}

func (c *Client) attempt(ctx context.Context, node uint32, call *pb.Call) (*pb.Reply, *pb.Error) {
	if link := c.linkTo(node); link != nil {
		return link.call(ctx, call)
	}
	return nil, unsent(errConnecting)
}

// A search is one call's part in finding its shard's leader.
type search struct {
	*Client
	token        uint32
	known        *routes // As of the present attempt.
	shard        *shard
	scouting     chan struct{} // Not nil if this call is the scout.
	misses, turn int
}

// locate finds the call's shard, which newer routes may have changed.
func (s *search) locate() {
	s.known = s.routes.Load()
	if shard := s.known.shardAt(s.token); shard != s.shard {
		s.end()
		s.shard = shard
	}
}

// awaitTurn waits for any other scout, and reports whether there is time for an attempt.
func (s *search) awaitTurn(ctx context.Context) bool {
	s.locate()
	if other := s.shard.search.Load(); other != nil && s.scouting == nil {
		select {
		case <-*other:
			s.locate()
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// moveOn picks the node to try after one that failed, unless another call is seeing to that.
func (s *search) moveOn(ctx context.Context, failed, hint uint32) {
	if s.scouting == nil {
		done := make(chan struct{})
		if s.known.leaderOf(s.shard) != failed || !s.shard.search.CompareAndSwap(nil, &done) {
			return
		}
		s.scouting = done
	}
	// Followers name a silent leader until they give it up too, and stale hints can form a circle.
	s.misses++
	lost := s.misses%(2*replicasPerShard) == 0
	if lost {
		s.noteStaleRoutes()
	}
	if lost || hint == failed || s.linkTo(hint).isGivenUp() {
		s.turn++
		hint = s.known.replica(s.shard, s.turn)
	}
	s.shard.leader.Store(hint)
	sleep(ctx, backoff(s.misses-1, 2*time.Millisecond, 50*time.Millisecond))
}

func (s *search) end() {
	if s.scouting != nil {
		s.shard.search.Store(nil)
		close(s.scouting)
		s.scouting = nil
	}
}

// A budget limits retries after "overloaded" to a tenth of the successes, plus 100 a second.
// Retrying everything would keep a cluster buried long after its load had dropped.
type budget struct {
	successes atomic.Int64

	mu      sync.Mutex
	retries float64
	counted time.Time
}

func (b *budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	earned := float64(b.successes.Swap(0))/10 + 100*min(time.Since(b.counted).Seconds(), 1)
	b.retries, b.counted = min(b.retries+earned, 50_000), time.Now()
	if b.retries < 1 {
		return false
	}
	b.retries--
	return true
}

// backoff is nothing, then base, doubling up to most. Each is cut by up to half at random, so that
// calls that failed together do not return together.
func backoff(retries int, base, most time.Duration) time.Duration {
	if retries == 0 {
		return 0
	}
	pause := min(base<<min(retries-1, 20), most)
	return pause - rand.N(pause/2)
}

// sleep reports whether ctx outlasted the pause.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
