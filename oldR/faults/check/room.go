package check

import (
	"slices"

	"flotilla/faults/history"
)

// A room is one partition's share of the record, indexed for the checks.
type room struct {
	name       string
	operations []*history.Operation
	follows    []*history.Follow

	authors   map[string]author // By the value written.
	sightings []sighting
	// By key or log, whether any delete may have run, and the highest that the trim mark may be.
	deleted map[string]bool
	trimmed map[string]uint64
}

// An author is the mutation that wrote a value.
type author struct {
	op    *history.Operation
	index int
}

func (a author) mutation() history.Mutation { return a.op.Mutations[a.index] }

// A sighting is a key or record that a reply showed to exist.
type sighting struct {
	history.Item
	inLog bool
	at    history.Time
}

func splitIntoRooms(record *history.Record) map[string]*room {
	rooms := map[string]*room{}
	named := func(name string) *room {
		if rooms[name] == nil {
			rooms[name] = &room{
				name: name, authors: map[string]author{}, deleted: map[string]bool{}, trimmed: map[string]uint64{},
			}
		}
		return rooms[name]
	}
	for _, op := range record.Operations {
		named(op.Room).addOperation(op)
	}
	for _, follow := range record.Follows {
		named(follow.Room).addFollow(follow)
	}
	return rooms
}

func (r *room) addOperation(op *history.Operation) {
	r.operations = append(r.operations, op)
	success := op.Success()
	mayHaveRun := success != nil || op.Answer() == nil && op.Earliest() != history.Never
	for i, m := range op.Mutations {
		switch {
		case m.Kind == history.Put || m.Kind == history.Append:
			r.authors[m.Value] = author{op, i}
			if success != nil {
				item := history.Item{Name: m.Name, Value: m.Value, Version: success.Effects[i].Version}
				r.sightings = append(r.sightings, sighting{item, m.Kind == history.Append, success.Received})
			}
		case m.Kind == history.Delete && mayHaveRun:
			r.deleted[m.Name] = true
		case m.Kind == history.Trim && success != nil:
			r.trimmed[m.Name] = max(r.trimmed[m.Name], min(m.Before, success.Effects[i].Version))
		case m.Kind == history.Trim && mayHaveRun:
			r.trimmed[m.Name] = max(r.trimmed[m.Name], m.Before)
		}
	}
	if success != nil {
		for _, item := range success.Items {
			r.sightings = append(r.sightings, sighting{item, op.Kind == history.Read, success.Received})
		}
	}
}

func (r *room) addFollow(follow *history.Follow) {
	r.follows = append(r.follows, follow)
	for _, reply := range follow.Replies {
		for _, item := range reply.Records {
			r.sightings = append(r.sightings, sighting{item, true, reply.Received})
		}
	}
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
