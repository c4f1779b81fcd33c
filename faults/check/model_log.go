package check

// The model's logs.

import (
	"cmp"
	"slices"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

// The load dates records either far before this or far after, so that no clock's error decides their fate.
const presentMs = 4_000_000_000_000

type logState struct {
	records []history.Item // With erased ones and markers.
	mark    uint64
	vague   bool // An unanswered trim past the end, or drop, left the mark somewhere at or above `mark`.
	// The records may be followed by one that no reply ever showed, but as the log's end.
	hazy       *hazyRecord
	lastTimeMs uint64 // If its last record brought its own. Such a log is never trimmed.
}

// A hazyRecord is all that its write tells of a record.
type hazyRecord struct {
	form    history.Form
	leastMs uint64
}

func (l logState) equal(other logState) bool {
	isAsHazy := l.hazy == other.hazy || l.hazy != nil && other.hazy != nil && *l.hazy == *other.hazy
	return l.mark == other.mark && l.vague == other.vague && isAsHazy &&
		l.lastTimeMs == other.lastTimeMs && slices.Equal(l.records, other.records)
}

func (l logState) with(record history.Item, timeMs, leastMs uint64) logState {
	l.hazy, l.lastTimeMs = nil, timeMs
	if record.Version == 0 {
		l.hazy = &hazyRecord{record.Form, cmp.Or(timeMs, leastMs)}
	} else {
		l.records = append(slices.Clip(l.records), record)
	}
	return l
}

func (l logState) placeOfData(position uint64) int {
	return slices.IndexFunc(l.records, func(r history.Item) bool { return r.Version == position && r.Form == history.Data })
}

func (l logState) edited(m history.Mutation) logState {
	l.records = slices.Clone(l.records)
	record := &l.records[l.placeOfData(m.Target)]
	if record.Value = m.Value; m.Kind == history.Erase {
		record.Form = history.Erased
	}
	return l
}

func (l logState) knownEnd() uint64 {
	if len(l.records) == 0 {
		return 0
	}
	return l.records[len(l.records)-1].Version
}

func (l logState) mayEndAt(position uint64) bool {
	return position == l.knownEnd() || l.hazy != nil && position > l.knownEnd()
}

func (l logState) explainsRead(step *step) bool {
	request, page := step.Request, step.answer
	owesEnd := request.Kind == history.ReadLog
	if page.End == nil && owesEnd || page.End != nil && !l.mayEndAt(*page.End) || l.hidesItsEnd(&request, page) {
		return false
	}
	if request.SinceMs == 0 {
		return l.explains(&request, page)
	}
	// It reads all that is dated then or later. A record whose time nobody saw is owed unless it may be older.
	l.records = slices.DeleteFunc(slices.Clone(l.records), func(record history.Item) bool { return step.leastTimesMs[record.Version] < request.SinceMs })
	request.Position = l.mark
	return l.explains(&request, page)
}

// hidesItsEnd reports whether a last page names a hazy record as the log's end, and yet leaves it out.
func (l logState) hidesItsEnd(request *history.Request, page *history.Attempt) bool {
	if l.hazy == nil || page.End == nil || *page.End == l.knownEnd() || page.More {
		return false
	}
	return asksForPosition(request, *page.End) && shows(request, history.Item{Form: l.hazy.form}) && l.hazy.leastMs >= request.SinceMs
}

func shows(request *history.Request, record history.Item) bool {
	return request.Edits || record.Form == history.Data
}

func (l logState) explains(request *history.Request, page *history.Attempt) bool {
	var inRange []history.Item
	for _, record := range l.records {
		if asksForPosition(request, record.Version) && shows(request, record) {
			inRange = append(inRange, record)
		}
	}
	size, full := fill(request, len(inRange), func(place int) int {
		if !request.Forward {
			place = len(inRange) - 1 - place
		}
		return client.Size(inRange[place].Value)
	})
	want := inRange[len(inRange)-size:]
	if request.Forward {
		want = inRange[:size]
	}
	if !slices.Equal(want, page.Items) || size < len(inRange) && !page.More || page.More && !full {
		return false
	}
	reachesMark := request.Forward && max(request.Position, 1) < l.mark || !request.Forward && !full && l.mark > 1
	if page.TrimmedBefore == 0 {
		return !reachesMark
	}
	return page.TrimmedBefore == l.mark || l.vague && page.TrimmedBefore > l.mark
}

// trim moves the mark to `before`, or to the shard's next position if that is lower. Other rooms
// move the counter too, so only the reply can tell where that was.
func (s *state) trim(m history.Mutation, mark uint64) bool {
	log := s.log(m.Name)
	lowest, highest := max(log.mark, min(m.Before, s.last+1)), max(log.mark, m.Before)
	switch {
	case mark == 0:
		log.mark, log.vague = lowest, log.vague || lowest < highest
	case mark < lowest || mark > highest && !log.vague:
		return false
	default:
		log.mark, log.vague = mark, false
	}
	s.last = max(s.last+1, log.mark) - 1
	for len(log.records) > 0 && log.records[0].Version < log.mark {
		log.records = log.records[1:]
	}
	s.logs[m.Name] = log
	return true
}

// dropped is any log after a drop with this version, which is 0 if not known.
func (s *state) dropped(version uint64) logState {
	if version == 0 {
		return logState{mark: s.last + 1, vague: true}
	}
	return logState{mark: version}
}
