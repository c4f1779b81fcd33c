package check

// Every delivery of a subscription. Watches are in watches.go.

import (
	"cmp"
	"fmt"
	"slices"

	"flotilla/faults/history"
)

// A consumer takes one subscription's events in order, and says what is wrong with one, or "".
type consumer interface {
	take(event history.Event, added history.Time) (fault string)
}

func (r *room) checkSubscriptions(found *findings) {
	if len(r.subscriptions) == 0 {
		return
	}
	sightings := r.firstSightings()
	for _, s := range r.subscriptions {
		promise, reader := WatchIsCurrent, consumer(r.newWatcher(s, sightings))
		if s.Of == history.OfLog {
			promise, reader = FollowIsWhole, r.newFollower(s, sightings)
		}
		var added history.Event
		waitingSince := history.Never    // For `caught_up`.
		given := map[history.Item]bool{} // Since it began to wait.
		for _, event := range s.Events {
			switch event.Kind {
			case history.Added, history.AddedFromNow:
				added, waitingSince = event, event.At
				clear(given)
			case history.Reset:
				waitingSince = min(waitingSince, event.At)
			case history.CaughtUp:
				waitingSince = history.Never
				clear(given)
			case history.Delivered: // While it gets news it is being served, however far it has to go.
				if !given[event.Item] {
					given[event.Item], waitingSince = true, max(waitingSince, event.At)
				}
			}
			broken, fault := promise, reader.take(event, added.At)
			if event.Kind == history.Ended && !slices.Contains(worthRetrying, event.Reason) {
				broken, fault = WellFormed, "ended as "+event.Reason
			} else if late := r.whyItShouldHaveEnded(event, added.At, waitingSince); fault == "" && late != "" {
				broken, fault = DeliversOrFails, late
			} else if fault != "" && event.Kind == history.Heard {
				broken = DeliversOrFails
			}
			if fault == "" {
				continue
			}
			found.add(broken, event.At, r.name, "a subscription to the %s %q, added at %s at %v, %s", s.Of, s.Name, added.Node, added.At, fault)
			if fault != unserved {
				break
			}
			// A mark may excuse this, so the later events are judged too.
			found.latest().Unserved, found.latest().Waited = true, event.At-added.At
		}
	}
}

const unserved = "has had nothing new for 5 s, and has neither caught up nor ended"

var worthRetrying = []string{"NOT_LEADER", "NO_QUORUM", "OVERLOADED", "DEADLINE_PASSED", "INTERRUPTED"}

func (r *room) whyItShouldHaveEnded(event history.Event, added, waitingSince history.Time) string {
	if event.Kind != history.Ended && event.At-waitingSince > ResumeWithin {
		return unserved
	}
	if event.Kind != history.Heard && event.Kind != history.Progress {
		return ""
	}
	from := event.At - ResumeWithin
	if from > added && len(r.operations) > 0 && lackedMajority(r.record, r.operations[0].Shard, history.Span{From: from, To: event.At}) {
		return "goes on though its shard has had no majority for 5 s"
	}
	return ""
}

// A follower is a subscription to a log.
type follower struct {
	*room
	*history.Subscription
	known []sighting // The records that it must be given, unless they are trimmed or erased first.
	next  uint64
	now   history.Time // That of the latest event.
	// It was added from now, and has not yet been told where that is.
	floats bool
}

func (r *room) newFollower(s *history.Subscription, sightings []sighting) *follower {
	return &follower{room: r, Subscription: s, known: slices.DeleteFunc(slices.Clone(sightings), func(seen sighting) bool {
		return !seen.inLog || seen.Name != s.Name
	})}
}

func (f *follower) take(event history.Event, added history.Time) string {
	switch f.now = event.At; event.Kind {
	case history.Added, history.AddedFromNow:
		f.next, f.floats = event.Number, event.Kind == history.AddedFromNow
	case history.Trimmed:
		if event.Number > f.highestMark(f.Name, event.At) {
			return fmt.Sprintf("blames a trim to %d that nobody asked for", event.Number)
		}
		f.next = max(f.next, event.Number)
	case history.Delivered:
		if f.floats && slices.ContainsFunc(f.sightings, func(s sighting) bool { return s.Version == event.Item.Version && s.at < added }) {
			return fmt.Sprintf("was to begin from then, and gave the older %v", event.Item)
		}
		if f.floats {
			f.next, f.floats = event.Item.Version, false
		}
		if event.Item.Version < f.next {
			return fmt.Sprintf("went back to %v when %d was next", event.Item, f.next)
		}
		defer func() { f.next = event.Item.Version + 1 }()
		return f.passTo(event.Item.Version)
	case history.CaughtUp:
		if f.floats {
			f.next, f.floats = min(event.Number+1, f.firstSentAfter(event.At)), false
			f.beginAfter(added)
		}
		return cmp.Or(f.passTo(event.Number+1), f.lacks(added))
	case history.Progress:
		return f.passTo(event.Number + 1)
	case history.Heard:
		if overdue := event.At - ResumeWithin; overdue > added && !f.floats {
			return f.lacks(overdue)
		}
	case history.Ended:
	default:
		return "got a watch's event: " + string(event.Kind)
	}
	return ""
}

// passTo moves on to a position, and so claims that no record before it is still to come.
func (f *follower) passTo(position uint64) string {
	for _, s := range f.known {
		if f.next <= s.Version && s.Version < position && f.isOwed(s.Item, f.Edits, f.now) {
			return fmt.Sprintf("skipped %v on its way to %d", s.Item, position)
		}
	}
	f.next = max(f.next, position)
	return ""
}

// lacks finds a record that is still to come, though it existed at the given time.
func (f *follower) lacks(by history.Time) string {
	for _, s := range f.known {
		if s.Version >= f.next && s.at < by && f.isOwed(s.Item, f.Edits, f.now) {
			return fmt.Sprintf("lacks %v, which existed at %v", s.Item, s.at)
		}
	}
	return ""
}

func (f *follower) beginAfter(at history.Time) {
	for _, s := range f.known {
		if s.at < at {
			f.next = max(f.next, s.Version+1)
		}
	}
}

// firstSentAfter returns the lowest position of an append that was first sent after the given time.
func (f *follower) firstSentAfter(at history.Time) uint64 {
	first := ^uint64(0)
	for _, s := range f.known {
		if by, written := f.authors[s.Value]; written && by.mutation().Appends() && by.op.Earliest() > at {
			first = min(first, s.Version)
		}
	}
	return first
}
