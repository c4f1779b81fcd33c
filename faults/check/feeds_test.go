package check

import (
	"slices"
	"testing"
	"time"

	"flotilla/faults/history"
)

// A feedStory is an honest record of one consumer, with the places of the changes that tests doctor.
type feedStory struct {
	story
	*history.Feed
	places map[string]int
}

func honestFeed() *feedStory {
	s := &feedStory{Feed: &history.Feed{Name: "feed"}, places: map[string]int{}}
	s.Feeds = []*history.Feed{s.Feed}
	s.give("", history.FeedOpened, history.Item{})
	s.write(done(1, 2, 3, 4), put("k", "one"), put("gone", "soon"), put("dropped/1", "too"), history.Mutation{Kind: history.Put, Name: "lease", Value: "brief", TTL: time.Second})
	s.write(done(5, 6, 7, 8), appendOf("trimmed"), appendOf("erased"), appendOf("replaced"), appendOf("kept"))
	for _, key := range []history.Item{item("k", "one", 1), item("gone", "soon", 2), item("dropped/1", "too", 3), item("lease", "brief", 4)} {
		s.give(key.Name, history.KeyPut, key)
	}
	for i, value := range []string{"trimmed", "erased", "replaced", "kept"} {
		s.give(value, history.RecordAdded, item("log", value, uint64(5+i)))
	}
	s.give("early", history.KeysKept, history.Item{}).Scope = keeping(1, 2, 3, 4)

	s.now += time.Second
	s.write(done(9, 0, 10), put("k", "two"), history.Mutation{Kind: history.Delete, Name: "gone"}, history.Mutation{Kind: history.DropKeys, Name: "dropped/"})
	s.write(done(6, 11, 12), history.Mutation{Kind: history.Trim, Name: "log", Before: 6},
		history.Mutation{Kind: history.Erase, Name: "log", Target: 6}, history.Mutation{Kind: history.Replace, Name: "log", Target: 7, Value: "new"})
	s.ask(history.Request{Kind: history.Get, Name: "lease"})
	s.give("reopened", history.FeedOpened, history.Item{}).AwaitsExpiry = true
	s.give("overwrite", history.KeyPut, item("k", "two", 9))
	s.give("repeat", history.RecordAdded, item("log", "kept", 8))
	s.give("delete", history.KeyDeleted, item("gone", "", 0))
	s.give("drop", history.KeysDropped, item("dropped/", "", 0))
	s.give("trim", history.LogTrimmed, item("log", "", 6))
	s.give("erasure", history.RecordErased, item("log", "", 6))
	s.give("replacement", history.RecordReplaced, item("log", "new", 7))
	s.give("expiry", history.KeysKept, history.Item{}).Scope = keeping(1, 2, 3, 9)
	s.give("caught up", history.FeedCaughtUp, history.Item{})

	s.write(history.Attempt{Outcome: history.Unknown}, history.Mutation{Kind: history.DropPartition}, put("last", "unanswered"))
	s.give("unanswered drop", history.PartitionDropped, item("", "", 13))
	s.give("unanswered put", history.KeyPut, item("last", "unanswered", 14))
	s.give("", history.CopyFinished, history.Item{})
	s.ask(history.Request{Kind: history.Scan}, item("last", "unanswered", 14))
	reply(s.ask(history.Request{Kind: history.Read, Name: "log", Forward: true})).TrimmedBefore = 13
	return s
}

func keeping(versions ...uint64) *history.Scope {
	token := history.TokenOf("room")
	return &history.Scope{FirstToken: token, LastToken: token, Versions: versions}
}

func (s *feedStory) give(label string, kind history.ChangeKind, item history.Item) *history.Change {
	s.now += time.Millisecond
	change := history.Change{At: s.now, Kind: kind, Item: item}
	if item != (history.Item{}) {
		change.Room = "room"
	}
	s.places[label], s.Changes = len(s.Changes), append(s.Changes, change)
	return s.change(label)
}

func (s *feedStory) change(label string) *history.Change { return &s.Changes[s.places[label]] }

func TestAnHonestRecordOfAFeedPasses(t *testing.T) {
	if verdict := All(&honestFeed().Record, unhurried); !verdict.Passed() {
		t.Fatalf("%+v", verdict)
	}
}

func TestAFeedMayLeaveOutNoChangeThatItsCopyNeeds(t *testing.T) {
	for _, label := range []string{"erased", "overwrite", "delete", "drop", "trim", "erasure", "replacement", "expiry", "unanswered drop", "unanswered put"} {
		s := honestFeed()
		s.change(label).Kind = "a kind that nobody knows"
		expectBroken(t, &s.Record, FeedIsExact, "a feed without the "+label)
	}
}

func TestEachCheckOfFeedsRejectsADoctoredRecord(t *testing.T) {
	for _, d := range []struct {
		broken Promise
		how    string
		doctor func(*feedStory)
	}{
		{FeedIsExact, "a key that goes back", func(s *feedStory) {
			s.Changes = slices.Insert(s.Changes, s.places["repeat"], *s.change("k"), *s.change("overwrite"))
		}},
		{FeedIsExact, "an expiry that is announced early", func(s *feedStory) { s.change("early").Scope = keeping(1, 2, 3) }},
		{FeedIsExact, "a scope that misses the room", func(s *feedStory) { s.change("expiry").Scope.LastToken-- }},
		{FeedIsExact, "a trim that goes too far", func(s *feedStory) { s.change("trim").Item.Version = 9 }},
		{FeedIsExact, "a reset that nothing follows", func(s *feedStory) { s.change("expiry").Kind = history.CopyReset }},
		{FeedIsExact, "a room of another slice", func(s *feedStory) { s.Slice, s.Slices = 1, 2 }},
		{FeedIsExact, "a dropped partition whose records stay", func(s *feedStory) { s.change("unanswered drop").Kind = history.KeysDropped }},
		{FeedIsExact, "a live feed that has stopped", func(s *feedStory) {
			s.Changes = append(s.Changes[:s.places["reopened"]], history.Change{At: time.Minute, Kind: history.FeedCaughtUp})
		}},
		{StaysErased, "erased bytes", func(s *feedStory) { s.change("repeat").Item = item("log", "erased", 6) }},
		{StaysErased, "replaced bytes", func(s *feedStory) { s.change("repeat").Item = item("log", "replaced", 7) }},
		{NothingInvented, "a value from nowhere", func(s *feedStory) { s.change("k").Item.Value = "stray" }},
		{Durable, "a write that was not committed", func(s *feedStory) {
			s.write(history.Attempt{Outcome: history.Unknown}, put("last", "lost"))
			s.give("", history.KeyPut, item("last", "lost", 15))
			s.ask(history.Request{Kind: history.Scan}, item("last", "unanswered", 14))
		}},
	} {
		s := honestFeed()
		d.doctor(s)
		expectBroken(t, &s.Record, d.broken, d.how)
	}
}
