package check

import (
	"math"
	"slices"

	"flotilla/faults/history"
)

// A room is one partition's share of the record, indexed for the checks.
type room struct {
	name          string
	operations    []*history.Operation
	follows       []*history.Follow
	subscriptions []*history.Subscription
	record        *history.Record

	authors   map[string]author // By the value written.
	sightings []sighting
	// The mutations that may have run, and that remove or change what others wrote.
	removals []author
	edits    map[uint64][]author // By the position of their record.
}

// An author is a mutation, such as the one that wrote a value.
type author struct {
	op    *history.Operation
	index int
}

func (a author) mutation() history.Mutation { return a.op.Mutations[a.index] }

// acknowledged returns when it was, or Never.
func (a author) acknowledged() history.Time {
	if success := a.op.Success(); success != nil {
		return success.Received
	}
	return history.Never
}

// A sighting is a key or record that a reply showed to exist.
type sighting struct {
	history.Item
	inLog  bool
	at     history.Time
	timeMs uint64 // 0 if the reply gave none.
}

func splitIntoRooms(record *history.Record) map[string]*room {
	rooms := map[string]*room{}
	named := func(name string) *room {
		if rooms[name] == nil {
			rooms[name] = &room{name: name, record: record, authors: map[string]author{}, edits: map[uint64][]author{}}
		}
		return rooms[name]
	}
	for _, op := range record.Operations {
		named(op.Room).addOperation(op)
	}
	for _, follow := range record.Follows {
		named(follow.Room).addFollow(follow)
	}
	for _, subscription := range record.Subscriptions {
		named(subscription.Room).addSubscription(subscription)
	}
	return rooms
}

func mayHaveRun(op *history.Operation) bool {
	return op.Success() != nil || op.Answer() == nil && op.Earliest() != history.Never && !wasCalledInvalid(op)
}

func (r *room) addOperation(op *history.Operation) {
	r.operations = append(r.operations, op)
	success := op.Success()
	for i, m := range op.Mutations {
		if m.Value != "" {
			r.authors[m.Value] = author{op, i}
		}
		if success != nil {
			r.addWritten(m, success.Effects[i].Version, success.Received)
		}
		switch {
		case !mayHaveRun(op):
		case m.Edits():
			r.edits[m.Target] = append(r.edits[m.Target], author{op, i})
		case m.TTL != 0 || m.Kind != history.Put && m.Kind != history.Increment && !m.Appends():
			r.removals = append(r.removals, author{op, i})
		}
	}
	if success != nil {
		r.addSeen(success.Items, success.TimesMs, op.ReadsLog(), success.Received)
	}
}

func (r *room) addWritten(m history.Mutation, version uint64, at history.Time) {
	if m.Edits() {
		r.addSeen([]history.Item{m.Marker(version)}, nil, true, at)
		version = m.Target
	}
	if m.Value != "" {
		r.addSeen([]history.Item{{Name: m.Name, Value: m.Value, Version: version}}, nil, m.Kind != history.Put, at)
	}
}

func (r *room) addSeen(items []history.Item, timesMs []uint64, inLog bool, at history.Time) {
	for i, item := range items {
		s := sighting{Item: item, inLog: inLog, at: at}
		if i < len(timesMs) {
			s.timeMs = timesMs[i]
		}
		r.sightings = append(r.sightings, s)
	}
}

func (r *room) addFollow(follow *history.Follow) {
	r.follows = append(r.follows, follow)
	for _, reply := range follow.Replies {
		r.addSeen(reply.Records, reply.TimesMs, true, reply.Received)
	}
}

func (r *room) addSubscription(s *history.Subscription) {
	r.subscriptions = append(r.subscriptions, s)
	for _, event := range s.Events {
		if event.Kind == history.Delivered {
			r.addSeen([]history.Item{event.Item}, []uint64{event.TimeMs}, s.Of == history.OfLog, event.At)
		}
	}
}

// mayBeGone reports whether any write may have deleted the key, or let it expire by the given time.
func (r *room) mayBeGone(key string, by history.Time) bool {
	return slices.ContainsFunc(r.removals, func(a author) bool {
		m := a.mutation()
		return m.Removes(key) || m.TTL != 0 && m.Name == key && a.op.Earliest()+m.TTL <= by
	})
}

func (r *room) mayBeErased(position uint64) bool {
	return slices.ContainsFunc(r.edits[position], func(a author) bool { return a.mutation().Kind == history.Erase })
}

// highestMark is the most that trims and drops may have made of a log's mark.
func (r *room) highestMark(log string) (mark uint64) {
	for _, a := range r.removals {
		m, reached := a.mutation(), uint64(math.MaxUint64)
		if success := a.op.Success(); success != nil {
			reached = success.Effects[a.index].Version
		}
		if m.Kind == history.Trim && m.Name == log {
			mark = max(mark, min(m.Before, reached))
		} else if m.Kind == history.DropLog && m.Name == log || m.Kind == history.DropPartition {
			mark = max(mark, reached)
		}
	}
	return mark
}

// firstSightings returns the earliest sighting of each distinct key version and record.
func (r *room) firstSightings() []sighting {
	var first []sighting
	places := map[history.Item]int{}
	for _, s := range r.sightings {
		if place, seen := places[s.Item]; seen {
			first[place].at = min(first[place].at, s.at)
		} else {
			places[s.Item] = len(first)
			first = append(first, s)
		}
	}
	return first
}

func findItem(items []history.Item, name string) (history.Item, bool) {
	i := slices.IndexFunc(items, func(item history.Item) bool { return item.Name == name })
	if i < 0 {
		return history.Item{}, false
	}
	return items[i], true
}
