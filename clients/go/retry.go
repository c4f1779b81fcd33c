package flotilla

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	retriesPerSuccess = 0.1
	retriesPerSecond  = 100    // So that a light user can always retry until its timeout.
	mostRetries       = 50_000 // Enough for the burst that follows a failover.
)

// A budget limits the retries of calls that a node is slow to answer. Retrying everything would keep a cluster
// buried long after its load had dropped. A call that finds none left goes on waiting.
type budget float64

func (b *budget) earn(retries float64) { *b = min(*b+budget(retries), mostRetries) }

func (b *budget) spend() bool {
	if *b < 1 {
		return false
	}
	*b--
	return true
}

const mostDoubts = 8192

// doubts are the ids of the last writes that ended with an unknown outcome. A caller's retry of one is
// in doubt too, and a node can probably answer it from memory.
type doubts struct{ newer, older map[string]bool }

func (d *doubts) add(id []byte) {
	if d.newer == nil || len(d.newer) >= mostDoubts {
		d.newer, d.older = map[string]bool{}, d.newer
	}
	d.newer[string(id)] = true
}

func (d *doubts) has(id []byte) bool { return d.newer[string(id)] || d.older[string(id)] }

// backoff is nothing, then base, doubling up to most. Each is cut by up to half at random, so that
// calls that failed together do not return together.
func backoff(retries int, base, most time.Duration) time.Duration {
	if retries <= 0 {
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

// signal wakes whoever waits on a channel with room for one.
func signal(waiter chan struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}
