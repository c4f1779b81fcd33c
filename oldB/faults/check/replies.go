package check

// These checks need only the replies to writes.

import (
	"cmp"
	"slices"

	"flotilla/faults/history"
)

func everyOperation(record *history.Record) []*history.Operation {
	return slices.Concat(record.Operations, record.Probes)
}

// checkReplies finds acknowledgements that lack a part, and valid requests that were called invalid.
func checkReplies(record *history.Record, shared namesakes, found *findings) {
	for _, op := range everyOperation(record) {
		for _, a := range op.Attempts {
			if a.Reason == history.Invalid && !shared.explains(op, a) {
				found.add(WellFormed, a.Received, op.Room, "%s called a valid request invalid: %+v", a.Node, op.Request)
			}
			if a.Outcome != history.Done || !op.IsWrite() {
				continue
			}
			whole := a.Shard == op.Shard && a.Term > 0 && a.Leader > 0 && len(a.Effects) == len(op.Mutations)
			for i, m := range op.Mutations {
				whole = whole && (a.Effects[i].Version > 0 || !m.TakesVersion())
			}
			if !whole {
				found.add(WellFormed, a.Received, op.Room, "%v in shard %d got %+v", op.Mutations, op.Shard, a)
			}
		}
	}
}

// checkRetries requires the first outcome for every retry, for as long as the id must be remembered.
func checkRetries(record *history.Record, shared namesakes, found *findings) {
	for _, op := range everyOperation(record) {
		first, made := op.Answer(), shared.firstSent(op)
		for _, a := range op.Attempts {
			if a.IsAnswer() && !sameOutcome(first, &a) {
				found.add(AtMostOnce, a.Received, op.Room, "write %s got %+v and then %+v", op.ID, *first, a)
			}
			// The id is a little older than the first attempt, by however long the client was held up.
			young := a.Received-made < record.IDWindow*9/10
			future := a.Reason == history.FutureID && record.IDWindow > 0 && !clocksWereBehind(record, a)
			if a.Reason == history.ExpiredID && young || future {
				found.add(AtMostOnce, a.Received, op.Room, "write %s, %v old, got %s", op.ID, a.Received-made, a.Reason)
			}
		}
	}
}

// clocksWereBehind reports whether a majority's clocks were set back at any time during the attempt.
func clocksWereBehind(record *history.Record, a history.Attempt) bool {
	for i, condition := range record.Conditions {
		endedBefore := i+1 < len(record.Conditions) && record.Conditions[i+1].At < a.Sent
		if condition.ClocksBehind && condition.At <= a.Received && !endedBefore {
			return true
		}
	}
	return false
}

func sameOutcome(a, b *history.Attempt) bool {
	return a.Reason == b.Reason && slices.Equal(a.Effects, b.Effects) &&
		a.FailedGuard == b.FailedGuard && a.FoundVersion == b.FoundVersion
}

func checkLeaders(record *history.Record, found *findings) {
	type reign struct {
		shard uint32
		term  uint64
	}
	leaders := map[reign]uint32{}
	for _, op := range everyOperation(record) {
		for _, a := range op.Attempts {
			if a.Outcome != history.Done || !op.IsWrite() {
				continue
			}
			if other, known := leaders[reign{a.Shard, a.Term}]; known && other != a.Leader {
				found.add(OneLeader, a.Received, op.Room, "nodes %d and %d both led shard %d in term %d",
					other, a.Leader, a.Shard, a.Term)
			}
			leaders[reign{a.Shard, a.Term}] = a.Leader
		}
	}
}

// checkPositions requires each shard's counter to rise in real time, across all its rooms.
func checkPositions(record *history.Record, found *findings) {
	type grant struct {
		version    uint64
		start, end history.Time
		op         *history.Operation
	}
	shards := map[uint32][]grant{}
	for _, op := range everyOperation(record) {
		success := op.Success()
		for i, m := range op.Mutations {
			if success != nil && m.TakesVersion() {
				shards[op.Shard] = append(shards[op.Shard], grant{success.Effects[i].Version, op.Earliest(), success.Received, op})
			}
		}
	}
	for shard, grants := range shards {
		slices.SortFunc(grants, func(a, b grant) int { return cmp.Compare(a.version, b.version) })
		latest := grants[0] // Of those with lower versions, the one that started last.
		for i, g := range grants[1:] {
			if previous := grants[i]; g.version == previous.version {
				found.add(PositionsRise, max(g.end, previous.end), g.op.Room, "shard %d gave %d to both %s and %s",
					shard, g.version, previous.op.ID, g.op.ID)
				break
			}
			if g.end < latest.start {
				found.add(PositionsRise, latest.end, latest.op.Room, "shard %d gave %d to %s after it had given %d",
					shard, latest.version, latest.op.ID, g.version)
				break
			}
			if g.start > latest.start {
				latest = g
			}
		}
	}
}
