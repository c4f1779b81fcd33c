package check

// The model's logs.

import (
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
	hazy       bool
	lastTimeMs uint64 // If its last record brought its own. Such a log is never trimmed.
}

func (l logState) equal(other logState) bool {
	return l.mark == other.mark && l.vague == other.vague && l.hazy == other.hazy &&
		l.lastTimeMs == other.lastTimeMs && slices.Equal(l.records, other.records)
}

func (l logState) with(record history.Item, timeMs uint64) logState {
	if l.hazy, l.lastTimeMs = record.Version == 0, timeMs; !l.hazy {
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

func (l logState) mayEndAt(position uint64) bool {
	end := uint64(0)
	if len(l.records) > 0 {
		end = l.records[len(l.records)-1].Version
	}
	return position == end || l.hazy && position > end
}

func (l logState) explainsRead(step *step) bool {
	request, page := step.Request, step.answer
	owesEnd := request.Kind == history.ReadLog
	if page.End == nil && owesEnd || page.End != nil && !l.mayEndAt(*page.End) {
		return false
	}
	if request.SinceMs == 0 {
		return l.explains(&request, page)
	}
	// It is a read from the page's first position, if that is where the time falls.
	request.Position = ^uint64(0)
	if len(page.Items) > 0 {
		request.Position = page.Items[0].Version
	}
	for _, record := range l.records {
		timeMs, known := step.timesMs[record.Version]
		if known && shows(&request, record) && record.Version <= request.Position &&
			(timeMs >= request.SinceMs) != (record.Version == request.Position) {
			return false
		}
	}
	return l.explains(&request, page)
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
