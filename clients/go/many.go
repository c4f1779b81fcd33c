package flotilla

// What the calls of one ReadMany or WriteMany share, so that none fails for being one of many.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	callsAtOnce = 1000
	// Calls time out together, so no more are begun than a slow link can carry meanwhile.
	bytesAtOnce = 32 << 20
	// Those that found no room are repeated so many at once. A node holds as many full pages for a stream.
	repeatsAtOnce = 8
	repeatPause   = 20 * time.Millisecond
)

var errGivenUp = fmt.Errorf("%w: %w: it was not sent, since other calls for its shard have timed out", context.DeadlineExceeded, ErrUnavailable)

type many struct {
	client   *Client
	began    time.Time
	answered atomic.Int64 // How long after that the latest answer came.
	turns    chan struct{}

	mu       sync.Mutex
	bytes    int // Of the calls that have begun.
	hasRoom  sync.Cond
	outages  map[int]outage // By shard.
	timedOut time.Time      // When a call last did. A timeout after that, the shards that were given up are tried again.
}

// A shard is given up once two of its calls have timed out, one after the other, with no answer between.
// Its other calls then fail at once. One timeout is too little, since a pause of this process causes that.
type outage struct {
	first     time.Time
	isGivenUp bool
}

// each runs part for every number below count, on many goroutines.
func (c *Client) each(count int, part func(m *many, i int)) {
	m := &many{client: c, began: time.Now(), turns: make(chan struct{}, repeatsAtOnce), outages: map[int]outage{}}
	m.hasRoom.L = &m.mu
	var begun atomic.Int64
	var callers sync.WaitGroup
	for range min(count, callsAtOnce) {
		callers.Go(func() {
			for i := int(begun.Add(1) - 1); i < count; i = int(begun.Add(1) - 1) {
				part(m, i)
			}
		})
	}
	callers.Wait()
}

// do returns the last error of call, or errGivenUp.
func (m *many) do(ctx context.Context, partition string, bytes int, call func() error) error {
	m.hold(bytes)
	defer m.release(bytes)
	err := m.attempt(partition, call)
	if foundNoRoom(err) {
		m.turns <- struct{}{}
		defer func() { <-m.turns }()
	}
	for foundNoRoom(err) && ctx.Err() == nil && time.Since(m.began)-time.Duration(m.answered.Load()) < m.client.options.Timeout {
		if err = m.attempt(partition, call); foundNoRoom(err) {
			sleep(ctx, repeatPause)
		}
	}
	return err
}

func foundNoRoom(err error) bool {
	return errors.Is(err, ErrOverloaded) && !errors.Is(err, ErrOutcomeUnknown)
}

func (m *many) hold(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.bytes >= bytesAtOnce {
		m.hasRoom.Wait()
	}
	m.bytes += bytes
}

func (m *many) release(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytes -= bytes
	m.hasRoom.Broadcast()
}

func (m *many) attempt(partition string, call func() error) error {
	var shard int
	m.client.locked(func() { shard = m.client.routes.shardOf(partition) })
	began := time.Now()
	if m.isGivenUp(shard) {
		return errGivenUp
	}
	err := call()
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case errors.Is(err, ErrOverloaded):
	case errors.Is(err, context.DeadlineExceeded):
		m.timedOut = time.Now()
		if known, ok := m.outages[shard]; !ok {
			m.outages[shard] = outage{first: m.timedOut}
		} else if began.After(known.first) {
			m.outages[shard] = outage{known.first, true}
		}
	default:
		m.answered.Store(int64(time.Since(m.began)))
		delete(m.outages, shard)
	}
	return err
}

func (m *many) isGivenUp(shard int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.timedOut) < m.client.options.Timeout && m.outages[shard].isGivenUp
}
