package main

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A value ends in its stamp, and a hash of its place and all its other bytes.
	leastValueBytes = 24
	mostBookmarks   = 4096
)

type kind int

const (
	messages kind = iota
	cursor
	history
)

// A place is a room's log, or one of its keys.
type place struct {
	room int
	kind kind
	key  int
}

// A value's version is its stamp, unless the store has given it another.
type value struct {
	place
	version uint64
	bytes   []byte
}

// A wrongAnswer is one that no store which kept its promise could give.
type wrongAnswer string

func (w wrongAnswer) Error() string { return string(w) }

func proof(p place, body []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(body)
	return hash.Sum64() ^ mix64(uint64(p.room)<<24|uint64(p.key)<<2|uint64(p.kind))
}

// newValue takes a stamp that is a time in microseconds, or a history record's number from 1.
func newValue(p place, stamp uint64, size int) value {
	bytes := make([]byte, 0, size+8)
	for len(bytes) < size-16 {
		bytes = binary.LittleEndian.AppendUint64(bytes, rand.Uint64())
	}
	bytes = binary.LittleEndian.AppendUint64(bytes[:size-16], stamp)
	return value{p, stamp, binary.LittleEndian.AppendUint64(bytes, proof(p, bytes))}
}

// stampAt is 0 unless the bytes were written for that place.
func (v value) stampAt(p place) uint64 {
	end := len(v.bytes) - 8
	if len(v.bytes) < leastValueBytes || binary.LittleEndian.Uint64(v.bytes[end:]) != proof(p, v.bytes[:end]) {
		return 0
	}
	return binary.LittleEndian.Uint64(v.bytes[end-8:])
}

// An ack is the newest acknowledged write of a place.
type ack struct {
	version uint64
	sent    time.Time
}

// A bookmark is the oldest record of a page of history that was read.
type bookmark struct {
	room           int
	stamp, version uint64
}

// traffic makes a mix's requests, each from a caller at random, and checks their answers.
type traffic struct {
	*mix
	callers     []caller
	readsPages  bool
	allowsStale bool

	mu        sync.Mutex
	lastStamp uint64
	newest    map[place]ack
	bookmarks []bookmark
}

func newTraffic(m *mix, callers []caller, readsPages bool) *traffic {
	return &traffic{mix: m, callers: callers, readsPages: readsPages, newest: map[place]ack{}}
}

func (t *traffic) anyCaller() caller { return t.callers[rand.N(len(t.callers))] }

func (t *traffic) do(op operation) error {
	log, key := place{t.drawRoom(), messages, 0}, place{t.drawRoom(), cursor, rand.N(t.Rooms.Keys)}
	switch op.Op {
	case "append":
		return t.write(log, op.Size.draw())
	case "overwrite":
		return t.write(key, op.Size.draw())
	case "get":
		return t.readNewest(key, 1)
	case "latest":
		return t.readNewest(log, op.Count)
	case "history", "older":
		return t.readHistory(t.startOfPage(op.Op == "older"), op.Count)
	}
	return fmt.Errorf("the peers have no operation %q", op.Op)
}

func (t *traffic) write(p place, size int) error {
	sent := time.Now()
	t.mu.Lock()
	stamp := max(t.lastStamp+1, uint64(sent.UnixMicro()))
	t.lastStamp = stamp
	t.mu.Unlock()
	version, err := t.anyCaller().write([]value{newValue(p, stamp, size)})
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && version > t.newest[p].version {
		t.newest[p] = ack{version, sent}
	}
	return err
}

func (t *traffic) readNewest(p place, limit int) error {
	t.mu.Lock()
	floor := t.newest[p]
	t.mu.Unlock()
	values, err := t.anyCaller().read(p, 0, limit)
	// Cassandra counts an age in whole seconds.
	mayBeGone := p.kind == messages && t.MaxAge > 0 && time.Since(floor.sent) > t.MaxAge-2*time.Second
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(values, func(v value) bool { return v.stampAt(p) == 0 }):
		return wrongAnswer("a value that was never written there")
	case len(values) == 0 && p.kind == cursor && t.Preload.Size > 0:
		return wrongAnswer("a preloaded key is missing")
	case floor.version > 0 && !t.allowsStale && !mayBeGone && (len(values) == 0 || values[0].version < floor.version):
		return wrongAnswer("a stale value")
	}
	return nil
}

// startOfPage is just after the latest record of any room with a history, or else where a reader left off.
func (t *traffic) startOfPage(isOlder bool) bookmark {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !isOlder || len(t.bookmarks) == 0 {
		return bookmark{room: t.History.Every * rand.N(t.roomsWithHistory()), stamp: uint64(t.History.Records + 1)}
	}
	return t.takeBookmark()
}

func (t *traffic) takeBookmark() bookmark {
	index, last := rand.N(len(t.bookmarks)), len(t.bookmarks)-1
	taken := t.bookmarks[index]
	t.bookmarks[index], t.bookmarks = t.bookmarks[last], t.bookmarks[:last]
	return taken
}

func (t *traffic) readHistory(after bookmark, limit int) error {
	if !t.readsPages {
		limit = 1
	}
	p := place{after.room, history, 0}
	records, err := t.anyCaller().read(p, after.version, limit)
	if err != nil {
		return err
	}
	isRight := len(records) == min(limit, int(after.stamp-1))
	for index, record := range records {
		isRight = isRight && record.stampAt(p) == after.stamp-1-uint64(index)
	}
	if !isRight {
		return wrongAnswer("a page of history is not the one that was preloaded")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if oldest := records[len(records)-1]; t.readsPages && oldest.stampAt(p) > 1 {
		if t.bookmarks = append(t.bookmarks, bookmark{after.room, oldest.stampAt(p), oldest.version}); len(t.bookmarks) > mostBookmarks {
			t.takeBookmark()
		}
	}
	return nil
}
