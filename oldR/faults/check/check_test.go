package check

import (
	"bytes"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"flotilla/faults/history"
)

var unhurried = Options{SearchTime: time.Minute}

func TestAnHonestRecordPasses(t *testing.T) {
	if verdict := All(&honestStory().Record, unhurried); !verdict.Passed() {
		t.Fatalf("%+v", verdict)
	}
}

var doctorings = []struct {
	broken Promise
	how    string
	doctor func(*story)
}{
	{Linearizable, "a stale get", func(s *story) { reply(s.get).Items[0] = item("k", "one", 1) }},
	{Linearizable, "a get from the future", func(s *story) { reply(s.get).Sent, reply(s.get).Received = 0, 1 }},
	{Linearizable, "a guard that should have failed", func(s *story) { s.overwrite.Guards = []history.Guard{{Key: "k"}} }},
	{Linearizable, "a guard that should have held", func(s *story) { s.guardedPut.Guards[0].Version = 2 }},
	{Linearizable, "an increment counted twice", func(s *story) { reply(s.getCounter).Items[0].Value = "10" }},
	{Linearizable, "a wrong sum", func(s *story) { reply(s.increment).Effects[0].Counter = 6 }},
	{Linearizable, "a scan out of order", func(s *story) { slices.Reverse(reply(s.scan).Items) }},
	{Linearizable, "a page over its limit", func(s *story) { s.read.Limit = 2 }},
	{Linearizable, "a trim that is not mentioned", func(s *story) { reply(s.readTrimmed).TrimmedBefore = 0 }},
	{Linearizable, "a trimmed record that returns", func(s *story) { reply(s.readTrimmed).Items = reply(s.read).Items }},
	{Linearizable, "a trim that goes too far", func(s *story) { reply(s.trim).Effects[0].Version = 12 }},

	{Durable, "a lost key", func(s *story) { reply(s.get).Items = nil }},
	{Durable, "a lost overwrite", func(s *story) { reply(s.get).Items[0] = item("k", "one", 1) }},
	{Durable, "a lost append", func(s *story) { reply(s.readTrimmed).Items = reply(s.readTrimmed).Items[1:] }},
	{Durable, "a followed record that was never committed", func(s *story) {
		s.follow.Replies[1].Records = append(s.follow.Replies[1].Records, item("log", "never", 20))
	}},

	{AtMostOnce, "a retry with another outcome", func(s *story) { reply(s.retriedAppend).Effects[0].Version = 13 }},
	{AtMostOnce, "a record that appears twice", func(s *story) { reply(s.read).Items[2] = item("log", "second", 15) }},
	{AtMostOnce, "a failed guard that is tried afresh", func(s *story) { s.attempt(s.guardedPut, done(30)) }},
	{AtMostOnce, "an id forgotten early", func(s *story) { reply(s.lostAppend).Reason = history.ExpiredID }},
	{AtMostOnce, "a right id called future", func(s *story) { reply(s.lostAppend).Reason = history.FutureID }},
	{AtMostOnce, "a right id called future before any clock was behind", func(s *story) {
		reply(s.lostAppend).Reason, s.Conditions[1].ClocksBehind = history.FutureID, true
	}},

	{NotAppliedIsTrue, "a refused put that shows", func(s *story) { reply(s.get).Items[0] = item("k", "refused", 3) }},
	{NotAppliedIsTrue, "a failed guard's put that shows", func(s *story) { reply(s.get).Items[0] = item("k", "guarded", 3) }},
	{NothingInvented, "a damaged value", func(s *story) { reply(s.get).Items[0].Value = "twp" }},
	{NothingInvented, "another key's value", func(s *story) { reply(s.get).Items[0].Value = "left" }},
	{AtomicBatch, "half a batch", func(s *story) { reply(s.scan).Items = reply(s.scan).Items[:1] }},

	{FollowIsWhole, "a gap", func(s *story) { s.follow.Replies[1].Records = s.follow.Replies[1].Records[1:] }},
	{FollowIsWhole, "a repeat", func(s *story) { s.follow.Replies = append(s.follow.Replies, s.follow.Replies[1]) }},
	{FollowIsWhole, "a gap on resuming", func(s *story) {
		s.follow.From, s.follow.Replies = 11, []history.FollowReply{{Received: s.now, Records: s.follow.Replies[1].Records[1:]}}
	}},
	{FollowIsWhole, "a gap blamed on a trim", func(s *story) { s.follow.Replies[1] = history.FollowReply{TrimmedBefore: 13} }},
	{FollowIsWhole, "a live stream that is stuck", func(s *story) { s.follow.Replies[1] = history.FollowReply{Received: time.Minute} }},

	{OneLeader, "two leaders in a term", func(s *story) { reply(s.overwrite).Leader = 2 }},
	{PositionsRise, "a position given twice", func(s *story) { reply(s.Probes[0]).Effects[0].Version = 10 }},
	{PositionsRise, "a counter that falls", func(s *story) { reply(s.Probes[0]).Effects[0].Version = 9 }},

	{Resumes, "a slow failover", func(s *story) { reply(s.Probes[2]).Received = 18100 * time.Millisecond }},
	{Resumes, "a slow failover while a fault comes and goes", func(s *story) {
		s.Conditions = append(s.Conditions, history.Condition{At: 16 * time.Second, Continues: true})
		reply(s.Probes[2]).Received = 18100 * time.Millisecond
	}},
	{Resumes, "a shard that never resumes", func(s *story) { s.Probes = s.Probes[:2]; s.probe(time.Minute, history.NotApplied) }},
	{NeedsMajority, "a write to a minority", func(s *story) { s.probe(5*time.Second, history.Done) }},
	{NeedsMajority, "a right answer from a minority", func(s *story) {
		reply(s.get).Sent, reply(s.get).Received = 5*time.Second, 6*time.Second
	}},

	{StaysUp, "an exit without a fault", func(s *story) { s.Exits[0].Explained = false }},
	{StaysUp, "a panic under a fault", func(s *story) { s.Exits[0].Panic = "panicked at" }},
	{Heals, "a replica that is never refilled", func(s *story) { s.Lapses = []history.Lapse{{What: "waited"}} }},
	{WellFormed, "the wrong shard", func(s *story) { reply(s.put).Shard = 1 }},
	{WellFormed, "a batch short of effects", func(s *story) { reply(s.batch).Effects = reply(s.batch).Effects[:1] }},
}

func TestEachCheckRejectsADoctoredRecord(t *testing.T) {
	for _, d := range doctorings {
		t.Run(fmt.Sprintf("%s: %s", d.broken, d.how), func(t *testing.T) {
			s := honestStory()
			d.doctor(s)
			verdict := All(&s.Record, unhurried)
			if verdict.Passed() || !slices.ContainsFunc(verdict.Violations, func(v Violation) bool { return v.Promise == d.broken }) {
				t.Fatalf("found only %v", verdict.Violations)
			}
		})
	}
}

func TestStallsUnderOutsideFaultsAreHeldToTheGivenLimit(t *testing.T) {
	s := honestStory()
	s.Conditions, s.Placements = nil, nil
	for limit, passes := range map[time.Duration]bool{0: true, 14 * time.Second: true, 12 * time.Second: false} {
		if verdict := All(&s.Record, Options{SearchTime: time.Minute, MaxStall: limit}); verdict.Passed() != passes {
			t.Errorf("with a limit of %v: %+v", limit, verdict)
		}
	}
}

func TestASearchThatRunsOutOfTimeIsNoPass(t *testing.T) {
	// No order of the unanswered increments gives an odd sum, and there are too many to try.
	s := &story{}
	for i := range 60 {
		s.write(history.Attempt{Outcome: history.Unknown}, history.Mutation{Kind: history.Increment, Name: "n", Delta: int64(2 * i)})
	}
	s.ask(history.Request{Kind: history.Get, Name: "n"}, item("n", "1", 1))
	if verdict := All(&s.Record, Options{SearchTime: 50 * time.Millisecond}); verdict.Passed() || len(verdict.Undecided) != 1 {
		t.Fatalf("%+v", verdict)
	}
}

func TestAnEmptyRecordIsNoPass(t *testing.T) {
	if All(&history.Record{}, unhurried).Passed() {
		t.Fatal("it passed")
	}
}

func TestAFailureCanBeSavedCheckedAgainAndDrawn(t *testing.T) {
	s := honestStory()
	reply(s.get).Items = nil
	path := filepath.Join(t.TempDir(), "record")
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := history.Load(path)
	if err != nil || !reflect.DeepEqual(loaded, &s.Record) {
		t.Fatalf("loaded %+v: %v", loaded, err)
	}
	var room, timeline bytes.Buffer
	if err := DrawRoom(&room, loaded, "room", time.Minute); err != nil || !strings.Contains(room.String(), "twin/a") {
		t.Errorf("no picture of the room: %v", err)
	}
	if err := DrawTimeline(&timeline, loaded, All(loaded, unhurried)); err != nil || !strings.Contains(timeline.String(), string(Durable)) {
		t.Errorf("no picture of the run: %v", err)
	}
}

func TestOnlyANewFailureOrTheReturnOfAMajorityStartsTheTimeAgain(t *testing.T) {
	s := honestStory()
	s.Conditions[2].Continues = true
	s.Conditions = append(s.Conditions, history.Condition{At: 16 * time.Second})
	reply(s.Probes[2]).Received = 20 * time.Second
	if verdict := All(&s.Record, Options{SearchTime: time.Minute}); !verdict.Passed() {
		t.Error(verdict.Violations)
	}
}
