package check

// What erasing and replacing promise to those who read and follow.

import (
	"slices"

	"flotilla/faults/history"
)

// checkEdits looks at every record that was shown to a call or stream which began at some time.
func (r *room) checkEdits(found *findings) {
	look := func(who string, wantsEdits bool, sent, received history.Time, records []history.Item) {
		for _, record := range records {
			if record.Form != history.Data && (!wantsEdits || record.Value != "") || record.Form == history.Data && record.Value == "" {
				found.add(OnlyData, received, r.name, "%s showed %v", who, record)
			} else if edit, is := r.editThatRemoved(record, sent); is {
				found.add(StaysErased, received, r.name, "%s, begun at %v, showed %v, which write %s had removed by %v",
					who, sent, record, edit.op.ID, edit.acknowledged())
			}
		}
	}
	for _, op := range r.operations {
		if page := op.Success(); page != nil && op.ReadsLog() {
			look("a "+string(op.Kind), op.Edits, page.Sent, page.Received, page.Items)
		}
	}
	for _, follow := range r.follows {
		for _, reply := range follow.Replies {
			look("a stream from "+follow.Node, false, follow.Sent, reply.Received, reply.Records)
		}
	}
	for _, s := range r.subscriptions {
		var added history.Event
		for _, event := range s.Events {
			if event.Kind == history.Added || event.Kind == history.AddedFromNow {
				added = event
			} else if event.Kind == history.Delivered && s.Of == history.OfLog {
				look("a subscription at "+added.Node, s.Edits, added.At, event.At, []history.Item{event.Item})
			}
		}
	}
}

// editThatRemoved finds an edit that came after the record's bytes were written, and was acknowledged before a time.
func (r *room) editThatRemoved(record history.Item, before history.Time) (author, bool) {
	by, written := r.authors[record.Value]
	for _, edit := range r.edits[record.Version] {
		if !written || edit == by || edit.acknowledged() >= before {
			continue
		}
		wasEarlier := by.mutation().Appends() || edit.mutation().Kind == history.Erase || by.op.Success() != nil &&
			by.op.Success().Effects[by.index].Version < edit.op.Success().Effects[edit.index].Version
		if wasEarlier {
			return edit, true
		}
	}
	return author{}, false
}

// isMadeByAnEdit reports whether some edit may have left this erased record or marker.
func (r *room) isMadeByAnEdit(s sighting) bool {
	if s.Form == history.Erased {
		return r.mayBeErased(s.Version)
	}
	return slices.ContainsFunc(r.edits[s.Target], func(edit author) bool {
		success := edit.op.Success()
		return edit.mutation().Marker(s.Version) == s.Item && (success == nil || success.Effects[edit.index].Version == s.Version)
	})
}

// unclaimedMarker returns the position of a marker like the edit's that no acknowledged edit accounts for, or 0.
// The load never has two like edits unanswered.
func (r *room) unclaimedMarker(m history.Mutation) uint64 {
	for _, s := range r.sightings {
		claims := func(edit author) bool {
			return edit.op.Success() != nil && edit.op.Success().Effects[edit.index].Version == s.Version
		}
		if s.Item == m.Marker(s.Version) && !slices.ContainsFunc(r.edits[m.Target], claims) {
			return s.Version
		}
	}
	return 0
}
