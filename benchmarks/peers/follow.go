package main

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A follower is a client that can deliver the value of every later write.
type follower interface {
	follow(shards int, deliver func(value []byte)) error
}

// A matcher pairs each write's acknowledgement with its delivery, whichever comes first.
// Values are random, so their first eight bytes name them.
type matcher struct {
	mu      sync.Mutex
	awaited map[uint64]time.Time
	early   map[uint64]bool
	lag     *hdrhistogram.Histogram // microseconds
}

func newMatcher() *matcher {
	return &matcher{awaited: map[uint64]time.Time{}, early: map[uint64]bool{}, lag: newHistogram()}
}

func (m *matcher) acknowledged(value []byte) {
	id, now := binary.BigEndian.Uint64(value), time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.early[id] {
		delete(m.early, id)
		m.lag.RecordValue(0)
	} else {
		m.awaited[id] = now
	}
}

func (m *matcher) delivered(value []byte) {
	id := binary.BigEndian.Uint64(value)
	m.mu.Lock()
	defer m.mu.Unlock()
	if since, awaited := m.awaited[id]; awaited {
		delete(m.awaited, id)
		m.lag.RecordValue(time.Since(since).Microseconds())
	} else {
		m.early[id] = true
	}
}

// take reports on the writes since it was last called.
func (m *matcher) take() map[string]any {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.lag.Reset()
	return map[string]any{
		"records_followed":  m.lag.TotalCount(),
		"records_missed":    len(m.awaited),
		"follow_lag_p99_ms": float64(m.lag.ValueAtQuantile(99)) / 1000,
	}
}

// A followedClient tells a matcher of each acknowledgement.
type followedClient struct {
	client
	matcher *matcher
}

func (c followedClient) submit(w *write, done func(error)) {
	c.client.submit(w, func(err error) {
		if err == nil {
			c.matcher.acknowledged(w.value)
		}
		done(err)
	})
}
