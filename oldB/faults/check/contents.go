package check

// These checks compare what was read with what was written. Porcupine would find most of the same
// faults, but these say which promise broke, need no search, and take followers' word too.

import (
	"slices"
	"strconv"
	"strings"

	"flotilla/faults/history"
)

// checkSightings traces each value to the one write that made it, and to one version.
func (r *room) checkSightings(found *findings) {
	versions := map[string]uint64{}
	for _, s := range r.firstSightings() {
		if _, err := strconv.ParseInt(s.Value, 10, 64); err == nil && !s.inLog {
			continue // A counter.
		}
		if s.Form != history.Data {
			if !r.isMadeByAnEdit(s) {
				found.add(NothingInvented, s.at, r.name, "no edit left %v", s.Item)
			}
			continue
		}
		by, written := r.authors[s.Value]
		if !written || by.mutation().Name != s.Name || (by.mutation().Kind != history.Put) != s.inLog {
			found.add(NothingInvented, s.at, r.name, "%v was never written there", s.Item)
			continue
		}
		if answer := by.op.Answer(); by.op.Earliest() > s.at || answer != nil && answer.Outcome == history.Rejected {
			found.add(NotAppliedIsTrue, s.at, r.name, "%v was seen, though write %s was refused", s.Item, by.op.ID)
		}
		if other, seen := versions[s.Value]; seen {
			found.add(AtMostOnce, s.at, r.name, "write %s took effect as %d and as %d", by.op.ID, other, s.Version)
		}
		versions[s.Value] = s.Version
	}
}

// checkDurability finds reads that miss something acknowledged, or seen, before they were sent.
func (r *room) checkDurability(found *findings) {
	sightings := r.firstSightings()
	for _, op := range r.operations {
		page := op.Success()
		if op.IsWrite() || page == nil {
			continue
		}
		for _, s := range sightings {
			if s.at < page.Sent && r.misses(op, page, s) {
				found.add(Durable, page.Received, r.name, "%v existed at %v, but a later %s from %s lacks it",
					s.Item, s.at, op.Kind, page.Node)
				return
			}
		}
	}
}

func (r *room) misses(op *history.Operation, page *history.Attempt, s sighting) bool {
	if s.inLog {
		isShown := func(item history.Item) bool {
			return item == s.Item || item.Version == s.Version && len(r.edits[s.Version]) > 0
		}
		return coversRecord(op, page, s.Item) && !slices.ContainsFunc(page.Items, isShown) &&
			s.Version >= r.highestMark(s.Name) && r.isOwed(s.Item, op.Edits)
	}
	if !coversKey(op, page, s.Name) {
		return false
	}
	if item, present := findItem(page.Items, s.Name); present {
		return item.Version < s.Version
	}
	return !r.mayBeGone(s.Name, page.Received)
}

// isOwed reports whether a record that has not been trimmed must be shown to a reader, who may have asked for edits.
func (r *room) isOwed(record history.Item, edits bool) bool {
	return edits || record.Form == history.Data && !r.mayBeErased(record.Version)
}

// checkBatches finds pages that show one key of a batch, and another from before it.
func (r *room) checkBatches(found *findings) {
	for _, op := range r.operations {
		page := op.Success()
		if op.Kind != history.Scan || page == nil {
			continue
		}
		for _, item := range page.Items {
			by, written := r.authors[item.Value]
			if !written {
				continue
			}
			for _, m := range by.op.Mutations {
				if m.Kind != history.Put || !coversKey(op, page, m.Name) {
					continue
				}
				other, present := findItem(page.Items, m.Name)
				older := present && other.Version < item.Version && r.authors[other.Value].op != by.op
				if older || !present && !r.mayBeGone(m.Name, page.Received) {
					found.add(AtomicBatch, page.Received, r.name, "a scan shows %s of batch %s without its %s",
						item.Name, by.op.ID, m.Name)
					return
				}
			}
		}
	}
}

// asksForKey reports whether the key is in the range of a get or scan, whatever its limit.
func asksForKey(request *history.Request, key string) bool {
	if request.Kind == history.Get {
		return key == request.Name
	}
	return request.Kind == history.Scan && strings.HasPrefix(key, request.Name) &&
		key >= request.Start && (request.End == "" || key < request.End)
}

// asksForPosition reports whether the position is in the range of a read, whatever its limit.
func asksForPosition(request *history.Request, position uint64) bool {
	if request.Forward {
		return position >= request.Position
	}
	return request.Position == 0 || position < request.Position
}

// coversKey reports whether the page would show the key if it existed.
func coversKey(op *history.Operation, page *history.Attempt, key string) bool {
	return asksForKey(&op.Request, key) && !isLeftForLater(&op.Request, page, key)
}

// isLeftForLater reports whether the key is in the range of the scan's next page.
func isLeftForLater(request *history.Request, page *history.Attempt, key string) bool {
	return page.More && (key < page.Next) == request.Reverse
}

// coversRecord reports whether the page would show the record if it existed.
func coversRecord(op *history.Operation, page *history.Attempt, record history.Item) bool {
	switch {
	case !op.ReadsLog() || op.SinceMs != 0 || op.Name != record.Name || !asksForPosition(&op.Request, record.Version):
		return false
	case !page.More || len(page.Items) == 0:
		return true
	case op.Forward:
		return record.Version <= page.Items[len(page.Items)-1].Version
	default:
		return record.Version >= page.Items[0].Version
	}
}
