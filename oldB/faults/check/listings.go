package check

import (
	"slices"
	"strings"

	"flotilla/faults/history"
)

// checkListings requires each room that held one key throughout, and none that held nothing throughout.
func checkListings(record *history.Record, rooms map[string]*room, found *findings) {
	if len(record.Listings) == 0 {
		return
	}
	mayHold, holdsFrom := map[string]history.Span{}, map[string]history.Time{}
	for name, r := range rooms {
		mayHold[name], holdsFrom[name] = r.mayHoldAnything(), r.holdsAKeyFrom()
	}
	for _, listing := range record.Listings {
		listed := map[string]bool{}
		for _, name := range listing.Names {
			span, known := mayHold[name]
			if listed[name] || !strings.HasPrefix(name, listing.Prefix) {
				found.add(ListIsWhole, listing.Received, name, "a listing of %q has it twice, or beyond its prefix", listing.Prefix)
			} else if !known || !span.Overlaps(history.Span{From: listing.Sent, To: listing.Received}) {
				found.add(ListIsWhole, listing.Received, name, "a listing begun at %v has it, though it held nothing", listing.Sent)
			}
			listed[name] = true
		}
		for name, from := range holdsFrom {
			if listing.Whole && from < listing.Sent && !listed[name] && strings.HasPrefix(name, listing.Prefix) {
				found.add(ListIsWhole, listing.Received, name, "a listing begun at %v lacks it, though it has held a key since %v", listing.Sent, from)
			}
		}
	}
}

// mayHoldAnything runs from the first write to a drop that no other write can have followed.
func (r *room) mayHoldAnything() history.Span {
	writes := slices.DeleteFunc(slices.Clone(r.operations), func(op *history.Operation) bool { return !op.IsWrite() || !mayHaveRun(op) })
	span := history.Span{From: history.Never, To: history.Never}
	for _, op := range writes {
		span.From = min(span.From, op.Earliest())
		mayFollow := func(other *history.Operation) bool {
			return other != op && author{op: other}.acknowledged() >= op.Earliest()
		}
		if op.Mutations[len(op.Mutations)-1].Kind == history.DropPartition && !slices.ContainsFunc(writes, mayFollow) {
			span.To = author{op: op}.acknowledged()
		}
	}
	return span
}

// holdsAKeyFrom returns when the room was first seen with a key that nothing can have removed, or Never.
func (r *room) holdsAKeyFrom() history.Time {
	from := history.Never
	for _, s := range r.sightings {
		if s.at < from && !s.inLog && !r.mayBeGone(s.Name, history.Never) {
			from = s.at
		}
	}
	return from
}
