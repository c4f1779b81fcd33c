package check

import (
	"slices"
	"testing"
	"time"

	"flotilla/faults/history"
)

// honestGroup has a member that falls silent with a batch, and one that takes over and misses a record.
func honestGroup() *feedStory {
	s := &feedStory{Feed: &history.Feed{Name: "group", Group: &history.Group{FromNow: true}}, places: map[string]int{}}
	s.Feeds = []*history.Feed{s.Feed}
	give := func(member int, label string, kind history.ChangeKind, item history.Item, isConfirmed bool) {
		s.give(label, kind, item).Batch = len(s.Group.Batches)
		batch := history.GroupBatch{Member: member, Joined: s.now, Received: s.now, Acknowledged: history.Never}
		if s.now += time.Millisecond; isConfirmed {
			batch.Acknowledged, batch.Confirmed = s.now, true
		}
		s.Group.Batches = append(s.Group.Batches, batch)
	}
	s.write(done(1), appendOf("old"))
	s.now += time.Second
	s.Group.Asked, s.Group.Started = s.now, s.now
	s.now += time.Second
	s.write(done(2, 3, 4), appendOf("first"), appendOf("second"), put("k", "one"))
	give(1, "first", history.RecordAdded, item("log", "first", 2), true)
	give(1, "kept", history.RecordAdded, item("log", "second", 3), false)
	give(2, "again", history.RecordAdded, item("log", "second", 3), true)
	give(2, "key", history.KeyPut, item("k", "one", 4), true)
	s.write(done(5), appendOf("missed"))
	s.write(done(6), history.Mutation{Kind: history.Trim, Name: "log", Before: 6})
	give(2, "told", history.RecordsMissed, item("log", "", 6), true)
	s.write(done(7, 8), appendOf("last"), appendOf("erased"))
	give(2, "last", history.RecordAdded, item("log", "last", 7), true)
	s.write(done(9), history.Mutation{Kind: history.Erase, Name: "log", Target: 8})
	give(3, "erasure", history.RecordErased, item("log", "", 8), true)
	s.Group.Finished = s.now
	s.ask(history.Request{Kind: history.Scan}, item("k", "one", 4))
	return s
}

func TestAGroupIsCaughtWhereverItsRecordIsDoctored(t *testing.T) {
	if verdict := All(&honestGroup().Record, unhurried); !verdict.Passed() {
		t.Fatal(verdict.Violations)
	}
	batchOf := func(s *feedStory, label string) *history.GroupBatch { return &s.Group.Batches[s.change(label).Batch] }
	neverAcknowledged := func(label string) func(*feedStory) {
		return func(s *feedStory) { batchOf(s, label).Acknowledged, batchOf(s, label).Confirmed = history.Never, false }
	}
	for what, doctor := range map[string]func(*feedStory){
		"a record before the one ahead of it was acknowledged": func(s *feedStory) {
			batchOf(s, "first").Acknowledged, batchOf(s, "first").Confirmed = s.Group.Finished, false
		},
		"a record that nobody acknowledged": neverAcknowledged("last"),
		"a key that nobody acknowledged":    neverAcknowledged("key"),
		"no word of a missed record":        neverAcknowledged("told"),
		"two owners": func(s *feedStory) {
			batchOf(s, "kept").Acknowledged, batchOf(s, "kept").Confirmed = s.Group.Finished, true
		},
		"a record from before the group": func(s *feedStory) { s.change("kept").Item = item("log", "old", 1) },
		"a key for a group of one log":   func(s *feedStory) { s.Group.Log = "log" },
		"erased bytes": func(s *feedStory) {
			s.change("erasure").Kind, s.change("erasure").Item = history.RecordAdded, item("log", "erased", 8)
		},
	} {
		s := honestGroup()
		doctor(s)
		isOurs := func(v Violation) bool { return v.Promise == GroupDelivers || v.Promise == StaysErased }
		if !slices.ContainsFunc(All(&s.Record, unhurried).Violations, isOurs) {
			t.Errorf("%s passes", what)
		}
	}
}
