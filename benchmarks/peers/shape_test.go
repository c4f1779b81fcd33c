package main

import (
	"errors"
	"math"
	"slices"
	"testing"
)

// A memoryStore keeps every version of each place, newest first, and may spoil what it returns.
type memoryStore struct {
	places map[place][]value
	spoil  func([]value) []value
}

func (s *memoryStore) write(values []value) (uint64, error) {
	for _, v := range values {
		s.places[v.place] = slices.Insert(s.places[v.place], 0, v)
	}
	return values[len(values)-1].version, nil
}

func (s *memoryStore) read(p place, before uint64, limit int) ([]value, error) {
	values := slices.DeleteFunc(slices.Clone(s.places[p]), func(v value) bool { return before > 0 && v.version >= before })
	values = s.spoil(values)
	return values[:min(limit, len(values))], nil
}

func TestRightAnswersPassAndStaleOrMisplacedOnesDoNot(t *testing.T) {
	m, err := loadMix("../../workloads/fleet.toml")
	if err != nil {
		t.Fatal(err)
	}
	m.Rooms.Count = 1 // So that the preload writes from one goroutine at a time.
	misplaced := []value{newValue(place{1, messages, 0}, math.MaxInt64, 32)}
	for name, c := range map[string]struct {
		spoil   func([]value) []value
		isWrong bool
	}{
		"right":     {func(values []value) []value { return values }, false},
		"stale":     {func(values []value) []value { return values[1:] }, true},
		"misplaced": {func([]value) []value { return misplaced }, true},
	} {
		store := &memoryStore{map[place][]value{}, c.spoil}
		load := newTraffic(m, []caller{store}, true)
		if err := errors.Join(preload(store, m), load.do(m.Writes[0]), load.do(m.Writes[0])); err != nil {
			t.Fatal(err)
		}
		for _, read := range m.Reads {
			if _, isWrong := errors.AsType[wrongAnswer](load.do(read)); isWrong != c.isWrong {
				t.Errorf("a %s answer to %s was taken for wrong: %v", name, read.Op, isWrong)
			}
		}
	}
}

func TestRoomsAreAsPopularAsTheWorkloadSays(t *testing.T) {
	m, err := loadMix("../../workloads/fleet.toml")
	if err != nil {
		t.Fatal(err)
	}
	var top, all, drawn float64
	for room := range m.Rooms.Count {
		all += 1 / (float64(room) + 1 + m.Rooms.Offset)
		if room == 999 {
			top = all
		}
		if m.drawRoom() < 1000 {
			drawn++
		}
	}
	if share := drawn / float64(m.Rooms.Count); math.Abs(share-top/all) > 0.005 {
		t.Errorf("the busiest 1,000 rooms got %.3f, and not %.3f", share, top/all)
	}
}
