package shipped

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	logName    = "log"
	smallBytes = 100
	pace       = 100 * time.Millisecond
	// A process for each call costs far more.
	commandLinePace = 500 * time.Millisecond
)

// A call is an append if it has a label, and otherwise a read of the latest record.
type call struct {
	label        string
	began, ended time.Time
	answer
}

type delivery struct {
	at time.Time
	answer
}

// A room has one caller, who makes one call at a time, and perhaps a follower.
type room struct {
	name  string
	calls []call
	// Its calls take as long as their bytes do, so they must succeed, but not within 5 s.
	isBulky bool

	mu          sync.Mutex
	hasFollower bool
	deliveries  []delivery
}

func padded(label string, size int) string { return label + strings.Repeat(".", size-len(label)) }

func labelOf(record string) string { return strings.TrimRight(record, ".") }

// roomsOn returns a room for each of a new cluster's shards.
func roomsOn(shards int, prefix string) []*room {
	return roomsNamed(shards, func(i int) string { return fmt.Sprint(prefix, "/", i) })
}

func roomsNamed(shards int, candidate func(int) string) []*room {
	rooms := make([]*room, shards)
	for i, missing := 0, shards; missing > 0; i++ {
		name := candidate(i)
		if shard := xxh3.HashString(name) >> 32 * uint64(shards) >> 32; rooms[shard] == nil {
			rooms[shard], missing = &room{name: name}, missing-1
		}
	}
	return rooms
}

func (r *room) append(s session, size, puts int) {
	label := fmt.Sprint("r", len(r.calls))
	r.record(label, func() answer { return s.append(r.name, label, size, puts) })
}

func (r *room) read(s session) { r.record("", func() answer { return s.latest(r.name) }) }

func (r *room) record(label string, ask func() answer) {
	began := time.Now()
	got := ask()
	began, got.delay = began.Add(got.delay), 0
	r.calls = append(r.calls, call{label, began, time.Now(), got})
}

func (r *room) follow(s session) {
	r.hasFollower = true
	s.follow(r.name, func(a answer) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.deliveries = append(r.deliveries, delivery{time.Now(), a})
	})
}

// chat appends and reads in turn, until ctx ends.
func (r *room) chat(ctx context.Context, s session, pace time.Duration) {
	for sleep(ctx, pace) {
		r.append(s, smallBytes, 0)
		r.read(s)
	}
}

// isFollowed reports whether the follower has every acknowledged record, or has given up.
func (r *room) isFollowed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := answer{outcome: ok}
	for _, d := range r.deliveries {
		last = d.answer
	}
	for _, c := range r.calls {
		if r.hasFollower && last.outcome == ok && c.position > last.position {
			return false
		}
	}
	return true
}

// sleep reports whether ctx outlasted the pause.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
