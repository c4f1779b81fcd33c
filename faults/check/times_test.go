package check

import (
	"testing"
	"time"

	"flotilla/faults/history"
)

// In each story a read from a time is empty, and the log is dropped before anyone sees its last record.
func TestAReadFromATimeMaySkipAnUnseenRecordOnlyIfThatMayBeOlder(t *testing.T) {
	const sentMs = beganMs + 60_000
	dated := history.Mutation{Kind: history.AppendAt, Name: "log", Value: "unseen", TimeMs: 500}
	unknown := history.Attempt{Outcome: history.Unknown}
	for _, c := range []struct {
		name                          string
		record                        history.Mutation
		answer                        history.Attempt
		sinceMs                       uint64
		followsSeen, wrongClock, owed bool
	}{
		{name: "sent well after", record: appendOf("unseen"), answer: done(5), sinceMs: sentMs - 3000, owed: true},
		{name: "sent about then", record: appendOf("unseen"), answer: done(5), sinceMs: sentMs},
		{name: "under a wrong clock", record: appendOf("unseen"), answer: done(5), sinceMs: sentMs - 3000, wrongClock: true},
		{name: "after one of that time", record: appendOf("unseen"), answer: done(5), sinceMs: sentMs, followsSeen: true, owed: true},
		{name: "after an older one", record: appendOf("unseen"), answer: done(5), sinceMs: sentMs + 1, followsSeen: true},
		{name: "after one from a wrong clock", record: appendOf("unseen"), answer: done(5), sinceMs: sentMs, followsSeen: true, wrongClock: true},
		{name: "that brought that time", record: dated, answer: done(5), sinceMs: 500, wrongClock: true, owed: true},
		{name: "that brought an older time", record: dated, answer: done(5), sinceMs: 501},
		{name: "unanswered, and sent well after", record: appendOf("unseen"), answer: unknown, sinceMs: sentMs - 3000, owed: true},
		{name: "unanswered, and sent about then", record: appendOf("unseen"), answer: unknown, sinceMs: sentMs},
		{name: "unanswered, in a read of all", record: appendOf("unseen"), answer: unknown, wrongClock: true, owed: true},
	} {
		s := &editStory{}
		s.Began, s.now, s.Conditions = time.UnixMilli(beganMs), time.Minute, []history.Condition{{Change: "calm"}}
		if c.wrongClock {
			s.WrongClocks = []history.Span{{To: history.Never}}
		}
		mark := uint64(0)
		if c.followsSeen {
			s.write(done(1), appendOf("seen"))
			reply(s.readLog(history.Request{Name: "log"}, 1, item("log", "seen", 1))).TimesMs[0] = sentMs
			mark = 2
			s.write(done(mark), history.Mutation{Kind: history.Trim, Name: "log", Before: mark})
		}
		s.write(c.answer, c.record)
		reply(s.readLog(history.Request{Name: "log", SinceMs: c.sinceMs}, 5)).TrimmedBefore = mark
		s.write(done(6), history.Mutation{Kind: history.DropLog, Name: "log"})

		if c.owed {
			expectBroken(t, &s.Record, Linearizable, "skipping a record "+c.name)
		} else if verdict := All(&s.Record, unhurried); !verdict.Passed() {
			t.Errorf("a record %s may be skipped: %+v", c.name, verdict)
		}
	}
}
