package check

// Different writes that share a room and a request id. The first to be applied stands, and the other is refused.

import (
	"slices"

	"flotilla/faults/history"
)

// namesakes gives, for each write that shares its id in its room, the others that do.
type namesakes map[*history.Operation][]*history.Operation

func findNamesakes(record *history.Record) namesakes {
	byID := map[[2]string][]*history.Operation{}
	for _, op := range record.Operations {
		if op.IsWrite() {
			byID[[2]string{op.Room, op.ID}] = append(byID[[2]string{op.Room, op.ID}], op)
		}
	}
	found := namesakes{}
	for _, group := range byID {
		for i := 0; i < len(group) && len(group) > 1; i++ {
			found[group[i]] = slices.Delete(slices.Clone(group), i, i+1)
		}
	}
	return found
}

// explains reports whether another write can have taken the id before the attempt was called invalid.
func (n namesakes) explains(op *history.Operation, a history.Attempt) bool {
	return a.Outcome == history.NotApplied &&
		slices.ContainsFunc(n[op], func(other *history.Operation) bool { return other.Earliest() < a.Received })
}

// firstSent is about when the operation's id was made.
func (n namesakes) firstSent(op *history.Operation) history.Time {
	made := history.Never
	for _, sharer := range append([]*history.Operation{op}, n[op]...) {
		for _, a := range sharer.Attempts {
			made = min(made, a.Sent)
		}
	}
	return made
}

func wasCalledInvalid(op *history.Operation) bool {
	return slices.ContainsFunc(op.Attempts, func(a history.Attempt) bool { return a.Reason == history.Invalid })
}

// checkReusedIDs requires that of the writes with one id at most one is answered or seen, and that it is never refused.
func (r *room) checkReusedIDs(shared namesakes, found *findings) {
	seen := map[*history.Operation]bool{}
	for _, s := range r.sightings {
		seen[r.authors[s.Value].op] = true
	}
	stands := func(op *history.Operation) bool { return op.Answer() != nil || seen[op] }
	mayStand := func(op *history.Operation) bool { return !wasCalledInvalid(op) }
	for _, op := range r.operations {
		others := shared[op]
		switch at := shared.firstSent(op); {
		case len(others) == 0:
		case stands(op) && slices.ContainsFunc(others, stands):
			found.add(FirstWriteStands, at, r.name, "id %s was taken for %v and for another write", op.ID, op.Mutations)
		case stands(op) && wasCalledInvalid(op):
			found.add(FirstWriteStands, at, r.name, "write %s, %v, was both refused and done", op.ID, op.Mutations)
		case !mayStand(op) && !slices.ContainsFunc(others, mayStand):
			found.add(FirstWriteStands, at, r.name, "every write with id %s was refused for the sake of another", op.ID)
		}
	}
}
