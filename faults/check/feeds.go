package check

// Each consumer's changes are applied to a copy of each room, as the documents say to.
// No step may be unfounded, and the copy must be current whenever the feed says so.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"flotilla/faults/history"
)

// No promise says how far a feed that is not behind may trail. This is only when to stop hoping.
const feedPatience = 30 * time.Second

// dealChanges gives each room the changes that concern it.
func dealChanges(feed *history.Feed, rooms map[string]*room, found *findings) {
	var fed []*room
	for _, r := range rooms {
		if len(r.operations) > 0 && strings.HasPrefix(r.name, feed.Prefix) && r.operations[0].Shard%max(feed.Slices, 1) == feed.Slice {
			fed, r.changes[feed] = append(fed, r), []*history.Change{}
		}
	}
	slices.SortFunc(fed, func(a, b *room) int { return cmp.Compare(a.token, b.token) })
	for i := range feed.Changes {
		change := &feed.Changes[i]
		if change.Room == "" {
			scope := cmp.Or(change.Scope, &history.Everything)
			place, _ := slices.BinarySearchFunc(fed, scope.FirstToken, func(r *room, token uint32) int { return cmp.Compare(r.token, token) })
			for ; place < len(fed) && fed[place].token <= scope.LastToken; place++ {
				fed[place].addChange(feed, change)
			}
		} else if r := rooms[change.Room]; r != nil && r.changes[feed] != nil {
			r.addChange(feed, change)
		} else {
			found.add(FeedIsExact, change.At, "", "the feed %s gave a change of %s, which is not its own", feed.Name, change.Room)
		}
	}
}

func (r *room) addChange(feed *history.Feed, change *history.Change) {
	r.changes[feed] = append(r.changes[feed], change)
	if kind := change.Kind; kind == history.KeyPut || kind == history.RecordAdded || kind == history.RecordReplaced {
		r.addSeen([]history.Item{change.Item}, []uint64{change.TimeMs}, kind != history.KeyPut, change.At)
	}
}

// A roomCopy is what one consumer holds of a room.
type roomCopy struct {
	*room
	known   []sighting
	opening *history.Change
	keys    map[string]history.Item
	records map[uint64]history.Item
	floor   map[string]uint64 // The highest version that each key has had.
}

func (r *room) checkFeeds(found *findings) {
	if len(r.changes) == 0 {
		return
	}
	known := slices.DeleteFunc(r.firstSightings(), func(s sighting) bool { return s.Form != history.Data })
	for feed, changes := range r.changes {
		if feed.Group != nil {
			(&roomShare{room: r, Group: feed.Group, name: feed.Name, changes: changes}).check(known, found)
			continue
		}
		c := &roomCopy{room: r, known: known, keys: map[string]history.Item{}, records: map[uint64]history.Item{}, floor: map[string]uint64{}}
		for _, change := range changes {
			if promise, fault := c.apply(change); fault != "" {
				found.add(promise, change.At, r.name, "the feed %s, opened at %v by %s, gave %q %v %s",
					feed.Name, c.opening.At, c.opening.Node, change.Kind, change.Item, fault)
				break
			}
		}
	}
}

func (c *roomCopy) apply(change *history.Change) (_ Promise, fault string) {
	switch item := change.Item; change.Kind {
	case history.FeedOpened:
		c.opening = change
	case history.CopyEmptied, history.CopyReset:
		clear(c.keys)
		clear(c.records)
		clear(c.floor)
	case history.KeyPut:
		if item.Version < c.floor[item.Name] {
			fault = fmt.Sprint("after the version ", c.floor[item.Name])
		}
		c.keys[item.Name], c.floor[item.Name] = item, item.Version
	case history.RecordAdded, history.RecordReplaced:
		if edit, is := c.editThatRemoved(item, c.opening.At); is {
			return StaysErased, fmt.Sprintf("which write %s had removed by %v", edit.op.ID, edit.acknowledged())
		}
		fault = c.setRecord(change)
	case history.FeedCaughtUp:
		fault = c.whyStale(change.At)
	case history.CopyFinished:
		fault = c.whyInexact(change.At)
	default:
		fault = c.remove(change)
	}
	return FeedIsExact, fault
}

func (c *roomCopy) setRecord(change *history.Change) string {
	record := change.Item
	_, held := c.records[record.Version]
	if !held && change.Kind == history.RecordReplaced {
		return ""
	}
	c.records[record.Version] = record
	for _, s := range c.known {
		if !held && s.inLog && s.Name == record.Name && s.Version < record.Version && c.lacks(s, change.At) {
			return fmt.Sprint("and skipped ", s.Item)
		}
	}
	return ""
}

func (c *roomCopy) remove(change *history.Change) string {
	for name, key := range c.keys {
		if removesKey(change, key) {
			if delete(c.keys, name); !c.mayHaveGone(key, change.At) {
				return fmt.Sprintf("which removes %v, though nothing can have yet", key)
			}
		}
	}
	if change.Kind == history.KeysKept { // There are many of these.
		return ""
	}
	for position, record := range c.records {
		if removesRecord(change, record) {
			if delete(c.records, position); !c.recordMayBeGone(record, change.At) {
				return fmt.Sprintf("which removes %v, though nothing can have yet", record)
			}
		}
	}
	return ""
}

func removesKey(change *history.Change, key history.Item) bool {
	switch scope := change.Scope; change.Kind {
	case history.KeyDeleted:
		return key.Name == change.Item.Name
	case history.KeysDropped:
		return strings.HasPrefix(key.Name, change.Item.Name)
	case history.KeysKept:
		return key.Name >= scope.StartKey && (scope.EndKey == "" || key.Name < scope.EndKey) && !slices.Contains(scope.Versions, key.Version)
	}
	return change.Kind == history.PartitionDropped && key.Version < change.Item.Version
}

func removesRecord(change *history.Change, record history.Item) bool {
	inLog, isBelow := record.Name == change.Item.Name, record.Version < change.Item.Version
	return change.Kind == history.RecordErased && inLog && record.Version == change.Item.Version ||
		change.Kind == history.LogTrimmed && inLog && isBelow || change.Kind == history.PartitionDropped && isBelow
}

func (r *room) recordMayBeGone(record history.Item, by history.Time) bool {
	return r.mayBeErased(record.Version, by) || record.Version < r.highestMark(record.Name, by)
}

// lacks reports whether the copy has neither this nor anything later, though nothing can have removed it by then.
func (c *roomCopy) lacks(s sighting, at history.Time) bool {
	if s.inLog {
		_, held := c.records[s.Version]
		return !held && !c.recordMayBeGone(s.Item, at)
	}
	if key, held := c.keys[s.Name]; held {
		return key.Version < s.Version
	}
	return !c.mayHaveGone(s.Item, at)
}

// whyStale holds the copy to all that had happened when the feed was opened.
func (c *roomCopy) whyStale(at history.Time) string {
	horizon := max(c.opening.At, at-feedPatience)
	for _, s := range c.known {
		switch {
		case s.at >= horizon:
		case c.lacks(s, at):
			return fmt.Sprintf("without %v, which existed at %v", s.Item, s.at)
		case c.records[s.Version] == s.Item && c.recordHadGone(s, horizon),
			c.keys[s.Name] == s.Item && c.hadGone(s, c.horizonOfKey(s.Item, at)):
			return fmt.Sprintf("with %v, which had gone by %v", s.Item, horizon)
		}
	}
	return ""
}

// horizonOfKey allows for expiry being announced late.
func (c *roomCopy) horizonOfKey(key history.Item, at history.Time) history.Time {
	if c.hasTTL(key) && !c.opening.AwaitsExpiry {
		if at-c.opening.At < 2*feedPatience {
			return 0
		}
		return at - 2*feedPatience
	}
	return max(c.opening.At, at-feedPatience)
}

func (r *room) hasTTL(key history.Item) bool {
	by, written := r.authors[key.Value]
	return written && by.mutation().TTL != 0
}

// recordHadGone reports whether a write that removed or replaced it was acknowledged by then.
func (r *room) recordHadGone(s sighting, by history.Time) bool {
	_, wasEdited := r.editThatRemoved(s.Item, by)
	return wasEdited || slices.ContainsFunc(r.removals, func(a author) bool {
		m := a.mutation()
		trims := (m.Kind == history.Trim || m.Kind == history.DropLog) && m.Name == s.Name || m.Kind == history.DropPartition
		return trims && a.acknowledged() < by && s.Version < a.op.Success().Effects[a.index].Version
	})
}

// whyInexact compares the finished copy with each later read. Only a key with a TTL may have gone since.
func (c *roomCopy) whyInexact(at history.Time) string {
	for _, op := range c.operations {
		page := op.Success()
		if page == nil || page.Sent < at {
			continue
		}
		for _, item := range page.Items {
			if item.Form == history.Data && c.records[item.Version] != item && c.keys[item.Name] != item {
				return fmt.Sprintf("without %v, which a read then gave", item)
			}
		}
		for _, key := range c.keys {
			if coversKey(op, page, key.Name) && !slices.Contains(page.Items, key) && !(c.hasTTL(key) && c.mayHaveGone(key, page.Received)) {
				return fmt.Sprintf("with %v, which a read then lacked", key)
			}
		}
		for _, record := range c.records {
			if coversRecord(op, page, record) && !slices.Contains(page.Items, record) {
				return fmt.Sprintf("with %v, which a read then lacked", record)
			}
		}
	}
	return ""
}
