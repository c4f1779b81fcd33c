package check

import (
	"slices"
	"testing"
	"time"

	"flotilla/faults/history"
)

// A subscriptionStory is an honest record of a log and a prefix, whose subscribers each resume once.
type subscriptionStory struct {
	story
	log, fromNow, watch *history.Subscription
}

func honestSubscriptions() *subscriptionStory {
	s := &subscriptionStory{
		log:     &history.Subscription{Room: "room", Of: history.OfLog, Name: "log", Edits: true},
		fromNow: &history.Subscription{Room: "room", Of: history.OfLog, Name: "log"},
		watch:   &history.Subscription{Room: "room", Of: history.OfPrefix, Name: "k"},
	}
	s.Subscriptions = []*history.Subscription{s.log, s.fromNow, s.watch}
	s.Conditions, s.Placements = []history.Condition{{Change: "calm"}}, []history.Placement{{Replicas: [][]string{replicas}}}
	erase := history.Mutation{Kind: history.Erase, Name: "log", Target: 1}

	s.write(done(1, 2, 3), appendOf("first"), put("k/1", "a"), put("k/2", "b"))
	s.tell(s.log, event(history.Added, 0), delivery(item("log", "first", 1)), event(history.CaughtUp, 3))
	s.tell(s.fromNow, event(history.AddedFromNow, 0), event(history.CaughtUp, 3))
	s.tell(s.watch, event(history.Added, 0), event(history.Reset, 0), delivery(item("k/2", "b", 3)), delivery(item("k/1", "a", 2)), event(history.CaughtUp, 3))

	s.write(done(4, 5), appendOf("second"), put("k/1", "c"))
	s.write(done(6, 7), appendOf("third"), put("k/1", "d"))
	s.write(done(8, 0), erase, history.Mutation{Kind: history.Delete, Name: "k/2"})
	second, third := delivery(item("log", "second", 4)), delivery(item("log", "third", 6))
	s.tell(s.log, second, event(history.Progress, 5), history.Event{Kind: history.Ended, Reason: "NOT_LEADER"},
		event(history.Added, 6), third, delivery(erase.Marker(8)), event(history.CaughtUp, 9))
	s.tell(s.fromNow, second, third)
	s.tell(s.watch, delivery(item("k/1", "d", 7)), history.Event{Kind: history.NoKey, Item: history.Item{Name: "k/2"}}, event(history.Progress, 9))

	s.now += 6 * time.Second
	for _, subscription := range s.Subscriptions {
		s.tell(subscription, event(history.Heard, 0))
	}
	s.tell(s.watch, event(history.Added, 10), event(history.CaughtUp, 9))
	return s
}

func (s *subscriptionStory) tell(subscription *history.Subscription, events ...history.Event) {
	for _, e := range events {
		s.now += time.Millisecond
		e.At = s.now
		subscription.Events = append(subscription.Events, e)
	}
}

func event(kind history.EventKind, number uint64) history.Event {
	return history.Event{Kind: kind, Number: number}
}

func delivery(item history.Item) history.Event {
	return history.Event{Kind: history.Delivered, Item: item}
}

func leaveOut(s *history.Subscription, from, to int) { s.Events = slices.Delete(s.Events, from, to) }

func TestAnHonestRecordOfSubscriptionsPasses(t *testing.T) {
	if verdict := All(&honestSubscriptions().Record, unhurried); !verdict.Passed() {
		t.Fatalf("%+v", verdict)
	}
}

var doctoredSubscriptions = []struct {
	broken Promise
	how    string
	doctor func(*subscriptionStory)
}{
	{FollowIsWhole, "a gap", func(s *subscriptionStory) { leaveOut(s.fromNow, 2, 3) }},
	{FollowIsWhole, "a gap whose record is erased later", func(s *subscriptionStory) {
		leaveOut(s.fromNow, 2, 3)
		s.write(done(10), history.Mutation{Kind: history.Erase, Name: "log", Target: 4})
	}},
	{FollowIsWhole, "a marker that is left out", func(s *subscriptionStory) { leaveOut(s.log, 8, 9) }},
	{FollowIsWhole, "a repeat", func(s *subscriptionStory) { s.tell(s.fromNow, s.fromNow.Events[3]) }},
	{FollowIsWhole, "a repeat on resuming", func(s *subscriptionStory) { s.log.Events[7].Item = s.log.Events[3].Item }},
	{FollowIsWhole, "progress that overtakes a record", func(s *subscriptionStory) { s.log.Events[4].Number = 6 }},
	{FollowIsWhole, "a catching up that is not", func(s *subscriptionStory) {
		s.log.Events[2].Number = 0
		leaveOut(s.log, 1, 2)
		s.log.Events = s.log.Events[:2]
	}},
	{FollowIsWhole, "a gap blamed on a trim", func(s *subscriptionStory) { s.fromNow.Events[2] = event(history.Trimmed, 5) }},
	{FollowIsWhole, "a now that is in the past", func(s *subscriptionStory) {
		s.fromNow.Events[1].Kind, s.fromNow.Events[1].Item = history.Delivered, item("log", "first", 1)
	}},
	{FollowIsWhole, "a now that is in the future", func(s *subscriptionStory) { s.fromNow.Events[1].Number = 4; leaveOut(s.fromNow, 2, 3) }},
	{OnlyData, "a marker that was not asked for", func(s *subscriptionStory) { s.log.Edits = false }},
	{StaysErased, "erased bytes for a late subscriber", func(s *subscriptionStory) { s.tell(s.log, event(history.Added, 0), s.log.Events[1]) }},
	{Durable, "a delivery that a later read lacks", func(s *subscriptionStory) {
		s.write(history.Attempt{Outcome: history.Unknown}, put("k/3", "uncommitted"))
		s.tell(s.watch, delivery(item("k/3", "uncommitted", 10)))
		s.ask(history.Request{Kind: history.Get, Name: "k/3"})
	}},
	{NothingInvented, "a damaged value", func(s *subscriptionStory) { s.watch.Events[2].Item.Value = "x" }},

	{WatchIsCurrent, "a key missing from the whole state", func(s *subscriptionStory) { leaveOut(s.watch, 3, 4) }},
	{WatchIsCurrent, "an older value after a newer", func(s *subscriptionStory) { s.tell(s.watch, delivery(item("k/1", "c", 5))) }},
	{WatchIsCurrent, "a deleted value again", func(s *subscriptionStory) { s.tell(s.watch, delivery(item("k/2", "b", 3))) }},
	{WatchIsCurrent, "an absence that nothing caused", func(s *subscriptionStory) { s.watch.Events[6].Item.Name = "k/1" }},
	{WatchIsCurrent, "a drop that nobody asked for", func(s *subscriptionStory) { s.watch.Events[6] = history.Event{Kind: history.NoKeys, At: s.now} }},
	{WatchIsCurrent, "progress that overtakes a change", func(s *subscriptionStory) { s.watch.Events[5].Item = item("k/1", "c", 5) }},
	{WatchIsCurrent, "a delete that a resumed watch misses", func(s *subscriptionStory) { leaveOut(s.watch, 6, 9) }},
	{WatchIsCurrent, "a key beyond the prefix", func(s *subscriptionStory) { s.watch.Name = "k/1" }},

	{DeliversOrFails, "a live stream that lacks a record", func(s *subscriptionStory) { leaveOut(s.fromNow, 3, 4) }},
	{DeliversOrFails, "a watch that ends short of the latest", func(s *subscriptionStory) { leaveOut(s.watch, 5, 8) }},
	{DeliversOrFails, "a watch that never hears of a delete", func(s *subscriptionStory) { leaveOut(s.watch, 6, 8) }},
	{DeliversOrFails, "a subscription that never catches up", func(s *subscriptionStory) { leaveOut(s.fromNow, 1, 4) }},
	{DeliversOrFails, "a subscription that gets its records but no word of it", func(s *subscriptionStory) { leaveOut(s.fromNow, 1, 2) }},
	{DeliversOrFails, "a watch that begins again and again, and never catches up", func(s *subscriptionStory) {
		for range 20 {
			s.now += 300 * time.Millisecond
			s.tell(s.watch, event(history.Reset, 0), delivery(item("k/1", "d", 7)))
		}
	}},
	{DeliversOrFails, "a subscription that outlives its majority", func(s *subscriptionStory) {
		s.Conditions = append(s.Conditions, history.Condition{At: time.Second / 2, Harm: history.Harm{Down: []string{"a", "b"}}})
	}},
	{WellFormed, "a true cursor that is refused", func(s *subscriptionStory) { s.log.Events[5].Reason = history.Invalid }},
}

func TestEachCheckOfSubscriptionsRejectsADoctoredRecord(t *testing.T) {
	for _, d := range doctoredSubscriptions {
		s := honestSubscriptions()
		d.doctor(s)
		expectBroken(t, &s.Record, d.broken, d.how)
	}
}

func TestOnlyASubscriptionThatWaitsToCatchUpCountsAsUnserved(t *testing.T) {
	waiting := []string{
		"a subscription that never catches up",
		"a subscription that gets its records but no word of it",
		"a watch that begins again and again, and never catches up",
	}
	for _, d := range doctoredSubscriptions {
		if d.broken != DeliversOrFails {
			continue
		}
		s := honestSubscriptions()
		d.doctor(s)
		found := All(&s.Record, unhurried).Violations
		hasOther := slices.ContainsFunc(found, func(v Violation) bool { return !v.Unserved })
		if hasOther == slices.Contains(waiting, d.how) {
			t.Errorf("%s: found %#v", d.how, found)
		}
	}
}
