package check

// A group's members are judged together, room by room, as docs/using/groups.md says.
// A member that has lost its lease may still be handed a batch, so no check goes by the order of arrival alone.

import (
	"fmt"
	"slices"

	"flotilla/faults/history"
)

// A roomShare is all that a group was given of one room.
type roomShare struct {
	*room
	*history.Group
	name    string
	changes []*history.Change
	// When each record's position, and each key's version, was first in a batch that was acknowledged.
	acknowledged map[uint64]history.Time
}

func (g *roomShare) check(known []sighting, found *findings) {
	g.acknowledged = map[uint64]history.Time{}
	for _, change := range g.changes {
		if at := g.Batches[change.Batch].Acknowledged; isData(change) && at != history.Never {
			if earlier, is := g.acknowledged[change.Item.Version]; !is || at < earlier {
				g.acknowledged[change.Item.Version] = at
			}
		}
	}
	owed := slices.DeleteFunc(slices.Clone(known), func(s sighting) bool { return !g.isOwed(s) })
	inBatch, owner := map[[2]uint64]bool{}, history.GroupBatch{}
	for _, change := range g.changes {
		batch := g.Batches[change.Batch]
		promise, fault := g.judge(change, owed, inBatch)
		if batch.Confirmed && batch.Member != owner.Member && batch.Received < owner.Acknowledged {
			fault = fmt.Sprintf("while member %d held the room, and both were confirmed", owner.Member)
		}
		if fault != "" {
			found.add(promise, change.At, g.room.name, "the group %s gave member %d %q %v %s", g.name, batch.Member, change.Kind, change.Item, fault)
			return
		}
		if batch.Confirmed {
			owner = batch
		}
		if change.Kind == history.RecordAdded {
			inBatch[[2]uint64{uint64(change.Batch), change.Item.Version}] = true
		}
	}
	if fault := g.whyIncomplete(owed); fault != "" {
		found.add(GroupDelivers, g.Finished, g.room.name, "the group %s had caught up, %s", g.name, fault)
	}
}

func isData(change *history.Change) bool {
	return change.Kind == history.RecordAdded || change.Kind == history.KeyPut
}

// sentAt is when the write that made it was first sent.
func (g *roomShare) sentAt(item history.Item) history.Time {
	if by, written := g.authors[item.Value]; written && (by.mutation().Appends() || by.mutation().Kind == history.Put) {
		return by.op.Earliest()
	}
	return 0
}

func (g *roomShare) isOwed(s sighting) bool {
	return (g.Log == "" || s.inLog && s.Name == g.Log) && (!g.FromNow || g.sentAt(s.Item) > g.Started)
}

func (g *roomShare) wasResetSince(at history.Time) bool {
	return slices.ContainsFunc(g.changes, func(c *history.Change) bool { return c.Kind == history.CopyReset && c.At > at })
}

func (g *roomShare) judge(change *history.Change, owed []sighting, inBatch map[[2]uint64]bool) (Promise, string) {
	item, isOfALog := change.Item, change.Kind == history.RecordAdded || change.Kind == history.RecordReplaced
	if g.Log != "" && (change.Kind == history.KeyPut || isOfALog && item.Name != g.Log) {
		return GroupDelivers, "which is not of its log"
	}
	if edit, is := g.editThatRemoved(item, g.Batches[change.Batch].Joined); is && isOfALog {
		return StaysErased, fmt.Sprintf("which write %s had removed by %v", edit.op.ID, edit.acknowledged())
	}
	if change.Kind != history.RecordAdded {
		return GroupDelivers, ""
	}
	if by, written := g.authors[item.Value]; written && g.FromNow && by.acknowledged() < g.Asked && !g.wasResetSince(0) {
		return GroupDelivers, "which is older than the group"
	}
	for _, s := range owed {
		if !s.inLog || s.Name != item.Name || s.Version >= item.Version || inBatch[[2]uint64{uint64(change.Batch), s.Version}] {
			continue
		}
		if at, is := g.acknowledged[s.Version]; (!is || at > change.At) && !g.recordMayBeGone(s.Item, change.At) {
			return GroupDelivers, fmt.Sprint("before anybody had acknowledged ", s.Item)
		}
	}
	return GroupDelivers, ""
}

func (g *roomShare) whyIncomplete(owed []sighting) string {
	for _, s := range owed {
		if _, is := g.acknowledged[s.Version]; is || g.Finished == history.Never {
			continue
		}
		switch {
		case s.inLog && !g.recordMayBeGone(s.Item, g.Finished):
			return fmt.Sprint("but nobody had acknowledged ", s.Item)
		case !s.inLog && slices.ContainsFunc(g.sightings, func(later sighting) bool { return later.Item == s.Item && later.at > g.Finished }):
			return fmt.Sprintf("but nobody had acknowledged %v, which a read then gave", s.Item)
		case s.inLog && !g.mayBeErased(s.Version, g.Finished) && !g.wasResetSince(g.sentAt(s.Item)) && !g.wasToldOf(s):
			return fmt.Sprint("and was never told that it had missed ", s.Item)
		}
	}
	return ""
}

func (g *roomShare) wasToldOf(s sighting) bool {
	return slices.ContainsFunc(g.changes, func(c *history.Change) bool {
		isOfItsLog := c.Item.Name == s.Name || c.Item.Name == ""
		return c.Kind == history.RecordsMissed && isOfItsLog && s.Version < c.Item.Version && g.Batches[c.Batch].Acknowledged != history.Never
	})
}
