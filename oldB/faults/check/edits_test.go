package check

import (
	"slices"
	"testing"
	"time"

	"flotilla/faults/history"
)

// An editStory is an honest record of the calls that edit, drop, list, expire and go by time.
type editStory struct {
	story
	erase, eraseAgain, replace, lostReplace, guarded, backdated *history.Operation
	plain, edits, since, imported, afterDrop                    *history.Operation
	reverse, leased, expired, ifExists, logs, keysLeft          *history.Operation
}

const beganMs = 1_800_000_000_000

func honestEdits() *editStory {
	s := &editStory{}
	s.Began, s.Conditions = time.UnixMilli(beganMs), []history.Condition{{Change: "calm"}}
	s.Placements = []history.Placement{{Replicas: [][]string{replicas}}}
	s.tellOfEdits()
	s.tellOfLeases()
	s.tellOfDrops()
	return s
}

func (s *editStory) tellOfEdits() {
	erase := history.Mutation{Kind: history.Erase, Name: "log", Target: 1}
	replace := history.Mutation{Kind: history.Replace, Name: "log", Target: 2, Value: "second'"}
	again := history.Mutation{Kind: history.Replace, Name: "log", Target: 2, Value: "second''"}
	s.write(done(1, 2, 3), appendOf("first"), appendOf("second"), appendOf("third"))
	s.erase, s.replace = s.write(done(4), erase), s.write(done(5), replace)
	s.eraseAgain = s.write(rejected(history.NoSuchRecord, 0), erase)
	s.lostReplace = s.write(history.Attempt{Outcome: history.Unknown}, again)

	second, third := item("log", "second''", 2), item("log", "third", 3)
	s.plain = s.ask(history.Request{Kind: history.Read, Name: "log", Forward: true}, second, third)
	s.edits = s.readLog(history.Request{Name: "log", Edits: true}, 6,
		history.Item{Name: "log", Version: 1, Form: history.Erased}, second, third, erase.Marker(4), replace.Marker(5), again.Marker(6))
	s.since = s.readLog(history.Request{Name: "log", SinceMs: beganMs + 3}, 6, third)
	s.follow = &history.Follow{Room: "room", Log: "log", Sent: s.now, Replies: []history.FollowReply{{Received: s.now, Records: []history.Item{second, third}}}}
	s.Follows = []*history.Follow{s.follow}
	s.guarded = s.write(rejected(history.GuardFailed, 6), appendOf("guarded"))
	s.guarded.Guards = []history.Guard{{Key: "log", Test: history.EndsAt, Version: 3}}

	s.write(done(7), history.Mutation{Kind: history.AppendAt, Name: "old", Value: "dated", TimeMs: 500})
	s.backdated = s.write(rejected(history.OutOfOrder, 0), history.Mutation{Kind: history.AppendAt, Name: "old", Value: "backdated", TimeMs: 499})
	s.imported = s.readLog(history.Request{Name: "old"}, 7, item("old", "dated", 7))
	reply(s.imported).TimesMs[0] = 500
}

func (s *editStory) tellOfLeases() {
	s.write(done(8, 9, 10), put("k/1", "a"), put("k/2", "b"), history.Mutation{Kind: history.Put, Name: "lease", Value: "c", TTL: time.Second})
	s.reverse = s.ask(history.Request{Kind: history.Scan, Reverse: true, Limit: 2}, item("lease", "c", 10), item("k/2", "b", 9))
	reply(s.reverse).More, reply(s.reverse).Next = true, "k/2"
	s.leased = s.ask(history.Request{Kind: history.Get, Name: "lease"}, item("lease", "c", 10))
	s.now += time.Second
	s.ifExists = s.write(rejected(history.GuardFailed, 0), put("k/3", "d"))
	s.ifExists.Guards = []history.Guard{{Key: "lease", Test: history.Exists}}
	s.expired = s.ask(history.Request{Kind: history.Get, Name: "lease"})
}

func (s *editStory) tellOfDrops() {
	s.write(done(11, 12), history.Mutation{Kind: history.DropLog, Name: "old"}, history.Mutation{Kind: history.DropKeys, Name: "k/2"})
	s.afterDrop = s.readLog(history.Request{Name: "old"}, 0)
	reply(s.afterDrop).TrimmedBefore = 11
	s.keysLeft = s.ask(history.Request{Kind: history.Scan}, item("k/1", "a", 8))
	s.logs = s.ask(history.Request{Kind: history.ListLogs})
	reply(s.logs).Names = []string{"log"}

	s.write(done(13), put("k", "brief")).Room = "dropped"
	s.write(done(14), history.Mutation{Kind: history.DropPartition}).Room = "dropped"
	s.Listings = []history.Listing{{Sent: s.now + 1, Received: s.now + 2, Names: []string{"room"}, Whole: true}}
}

// readLog dates each record by its position.
func (s *editStory) readLog(request history.Request, end uint64, records ...history.Item) *history.Operation {
	request.Kind, request.Forward = history.ReadLog, true
	op := s.ask(request, records...)
	reply(op).End = &end
	for _, record := range records {
		reply(op).TimesMs = append(reply(op).TimesMs, beganMs+record.Version)
	}
	return op
}

func rejected(reason string, found uint64) history.Attempt {
	return history.Attempt{Outcome: history.Rejected, Reason: reason, FoundVersion: found}
}

func succeed(op *history.Operation, version uint64) {
	a := reply(op)
	a.Outcome, a.Reason, a.Term, a.Leader, a.Effects = history.Done, "", 1, 1, []history.Effect{{Version: version}}
}

func TestAnHonestRecordOfEditsPasses(t *testing.T) {
	if verdict := All(&honestEdits().Record, unhurried); !verdict.Passed() {
		t.Fatalf("%+v", verdict)
	}
}

var doctoredEdits = []struct {
	broken Promise
	how    string
	doctor func(*editStory)
}{
	{OnlyData, "a marker in an old read", func(s *editStory) { reply(s.plain).Items = reply(s.edits).Items[1:] }},
	{OnlyData, "an erased record as empty data", func(s *editStory) { reply(s.plain).Items[0] = item("log", "", 1) }},
	{OnlyData, "a marker in an old stream", func(s *editStory) { s.follow.Replies[0].Records = reply(s.edits).Items[1:] }},
	{OnlyData, "an erased record with its bytes", func(s *editStory) { reply(s.edits).Items[0].Value = "first" }},
	{StaysErased, "erased bytes in a read", func(s *editStory) { reply(s.edits).Items[0] = item("log", "first", 1) }},
	{StaysErased, "replaced bytes in a read", func(s *editStory) { reply(s.plain).Items[0].Value = "second" }},
	{StaysErased, "replaced bytes in a new stream", func(s *editStory) { s.follow.Replies[0].Records[0].Value = "second" }},
	{FollowIsWhole, "a replaced record that is skipped", func(s *editStory) { s.follow.Replies[0].Records = s.follow.Replies[0].Records[1:] }},
	{Durable, "a replaced record that is lost", func(s *editStory) { reply(s.plain).Items = reply(s.plain).Items[1:] }},
	{Durable, "a marker that is lost", func(s *editStory) { reply(s.edits).Items = slices.Delete(reply(s.edits).Items, 3, 4) }},
	{NothingInvented, "a marker of the wrong record", func(s *editStory) { reply(s.edits).Items[3].Target = 3 }},
	{NothingInvented, "a record erased unasked", func(s *editStory) {
		reply(s.edits).Items[2] = history.Item{Name: "log", Version: 3, Form: history.Erased}
	}},
	{AtMostOnce, "a replacement that moves its record", func(s *editStory) { reply(s.plain).Items[0].Version = 6 }},
	{Linearizable, "a record erased twice", func(s *editStory) { s.eraseAgain.Mutations[0].Target = 3 }},
	{Linearizable, "a stale replacement", func(s *editStory) { s.ask(s.plain.Request, item("log", "second'", 2), item("log", "third", 3)) }},
	{Linearizable, "an end that overlooks markers", func(s *editStory) { *reply(s.since).End = 3 }},
	{Linearizable, "no end", func(s *editStory) { reply(s.since).End = nil }},
	{Linearizable, "a guard on the end that should have held", func(s *editStory) { s.guarded.Guards[0].Version = 6 }},
	{Linearizable, "a guard on the end that reports another", func(s *editStory) { reply(s.guarded).FoundVersion = 5 }},
	{Linearizable, "a guard on an absent key's existence that holds", func(s *editStory) {
		s.ifExists.Guards[0].Key, s.ifExists.Mutations[0] = "none", history.Mutation{Kind: history.Delete, Name: "none"}
		succeed(s.ifExists, 0)
	}},

	{Linearizable, "a read from too late a time", func(s *editStory) { s.since.SinceMs-- }},
	{Linearizable, "a read from too early a time", func(s *editStory) { s.since.SinceMs++ }},
	{Linearizable, "a record in order that is refused", func(s *editStory) { s.backdated.Mutations[0].TimeMs = 500 }},
	{TimesAreTrue, "a time that changes", func(s *editStory) { reply(s.since).TimesMs[0]++ }},
	{TimesAreTrue, "a time that falls", func(s *editStory) { reply(s.edits).TimesMs[4] -= 2 }},
	{TimesAreTrue, "a time that is not the one given", func(s *editStory) { reply(s.imported).TimesMs[0]++ }},
	{TimesAreTrue, "a time from a clock that was never wrong", func(s *editStory) { s.Began = s.Began.Add(time.Minute) }},
	{TimesAreTrue, "a record with no time", func(s *editStory) { reply(s.imported).TimesMs[0] = 0 }},

	{Durable, "a key that expires early", func(s *editStory) { reply(s.leased).Items = nil }},
	{Linearizable, "a guard that finds a key expired early", func(s *editStory) {
		reply(s.ifExists).Sent, reply(s.ifExists).Received = 500*time.Millisecond, 501*time.Millisecond
	}},
	{Linearizable, "an expired key that returns", func(s *editStory) { reply(s.expired).Items = reply(s.leased).Items }},
	{Expires, "a key that never expires", func(s *editStory) {
		for at := time.Second; at < time.Minute; at += 500 * time.Millisecond {
			s.probe(at, history.Done)
		}
		reply(s.leased).Sent, reply(s.leased).Received = time.Minute, time.Minute
	}},

	{Linearizable, "a reverse scan in order", func(s *editStory) { slices.Reverse(reply(s.reverse).Items) }},
	{Linearizable, "a reverse scan whose next page skips a key", func(s *editStory) { reply(s.reverse).Next = "k/1" }},
	{Linearizable, "a reverse scan whose next page repeats a key", func(s *editStory) { reply(s.reverse).Next = "k/3" }},
	{Linearizable, "a dropped record that returns", func(s *editStory) { reply(s.afterDrop).Items = reply(s.imported).Items }},
	{Linearizable, "a drop that is not mentioned", func(s *editStory) { reply(s.afterDrop).TrimmedBefore = 0 }},
	{Linearizable, "a dropped key that returns", func(s *editStory) { reply(s.keysLeft).Items = append(reply(s.keysLeft).Items, item("k/2", "b", 9)) }},
	{Durable, "a drop that goes beyond its prefix", func(s *editStory) { reply(s.keysLeft).Items = nil }},
	{Linearizable, "a dropped log that is listed", func(s *editStory) { reply(s.logs).Names = []string{"log", "old"} }},
	{Linearizable, "a log that is not listed", func(s *editStory) { reply(s.logs).Names = nil }},
	{ListIsWhole, "a room that is not listed", func(s *editStory) { s.Listings[0].Names = nil }},
	{ListIsWhole, "a room that is listed twice", func(s *editStory) { s.Listings[0].Names = []string{"room", "room"} }},
	{ListIsWhole, "a dropped room that is listed", func(s *editStory) { s.Listings[0].Names = []string{"room", "dropped"} }},
	{ListIsWhole, "a room beyond the prefix", func(s *editStory) { s.Listings[0].Prefix = "other" }},
}

func TestEachCheckOfEditsRejectsADoctoredRecord(t *testing.T) {
	for _, d := range doctoredEdits {
		s := honestEdits()
		d.doctor(s)
		expectBroken(t, &s.Record, d.broken, d.how)
	}
}
