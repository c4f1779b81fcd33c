package check

import (
	"testing"
	"time"

	"flotilla/faults/history"
)

type ageingStory struct {
	*story
	log               *history.AgeingLog
	young, old, again *history.Operation
}

func honestAgeing() *ageingStory {
	s, apart := &ageingStory{story: honestStory()}, &story{}
	whole := history.Request{Kind: history.Read, Name: "log", Forward: true}
	a, b, c := item("log", "a", 1), item("log", "b", 3), item("log", "c", 5)
	apart.write(done(1), appendOf("a"))
	apart.now += time.Second
	apart.write(done(3), appendOf("b"))
	apart.write(done(5), appendOf("c"))
	s.young = apart.ask(whole, a, b, c)
	apart.now += time.Second
	s.old, s.again = apart.ask(whole, b, c), apart.ask(whole, b, c)
	reply(s.old).TrimmedBefore, reply(s.again).TrimmedBefore = 2, 3
	s.log = &history.AgeingLog{Age: 2 * time.Second, Operations: apart.Operations, Reads: []history.StreamRead{
		{From: history.StreamStart, Next: "1", Messages: []string{"a"}},
		{From: "1", Received: time.Minute},
		{From: history.StreamStart, Next: "5", Messages: []string{"c"}, Received: time.Minute},
	}}
	s.AgeingLogs = []*history.AgeingLog{s.log}
	return s
}

func TestAnHonestRecordOfAnAgeingLogPasses(t *testing.T) {
	if verdict := All(&honestAgeing().Record, unhurried); !verdict.Passed() {
		t.Fatalf("%+v", verdict)
	}
}

func TestEachCheckOfAgesRejectsADoctoredRecord(t *testing.T) {
	for _, d := range []struct {
		broken Promise
		how    string
		doctor func(*ageingStory)
	}{
		{Durable, "a record that expires early", func(s *ageingStory) { s.log.Age += time.Second }},
		{Durable, "a record that goes out of turn", func(s *ageingStory) { reply(s.old).Items = reply(s.young).Items[:2] }},
		{Expires, "a record that comes back", func(s *ageingStory) { reply(s.again).Items = reply(s.young).Items }},
		{Linearizable, "an expiry that is not mentioned", func(s *ageingStory) { reply(s.old).TrimmedBefore = 0 }},
		{Linearizable, "a mark beyond a record that is shown", func(s *ageingStory) { reply(s.again).TrimmedBefore = 4 }},
		{FollowIsWhole, "an offset that passes over a record", func(s *ageingStory) { s.log.Reads[2].From = "1" }},
		{FollowIsWhole, "a 410 with no cause", func(s *ageingStory) { s.log.Reads[1].Received = time.Second }},
	} {
		s := honestAgeing()
		d.doctor(s)
		expectBroken(t, &s.Record, d.broken, d.how)
	}
}
