package check

// The model: what one room would do if it ran alone, one operation at a time.

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

// A page ends after this many items, or with the one that takes it past this many bytes.
const (
	pageItems = 1000
	pageBytes = 1 << 20
)

// A state is a room's contents. It is never changed once a step has returned it.
type state struct {
	keys map[string]history.Item // Version 0 means that nobody ever learned it.
	logs map[string]logState
	last uint64 // The shard's counter has reached at least this.
}

type logState struct {
	records []history.Item
	mark    uint64
	vague   bool // An unanswered trim past the end left the mark somewhere at or above `mark`.
}

// A step is an operation as the search sees it.
type step struct {
	*history.Operation
	answer *history.Attempt // Nil if the outcome stayed unknown.
	// The version of each mutation: from the answer, or else from a read, or else 0.
	versions []uint64
}

func (s *state) equal(other *state) bool {
	return s.last == other.last && maps.Equal(s.keys, other.keys) &&
		maps.EqualFunc(s.logs, other.logs, func(a, b logState) bool {
			return a.mark == b.mark && a.vague == b.vague && slices.Equal(a.records, b.records)
		})
}

// take reports whether the step can come next, and the state after it.
func (s *state) take(step *step) (bool, *state) {
	switch step.Kind {
	case history.Get, history.Scan:
		return s.explainsKeys(&step.Request, step.answer), s
	case history.Read:
		return s.logs[step.Name].explains(&step.Request, step.answer), s
	default:
		return s.write(step)
	}
}

// fill says how many of count items go in a page, and whether that leaves no room for another.
func fill(request *history.Request, count int, bytesOf func(place int) int) (size int, full bool) {
	limit := cmp.Or(request.Limit, pageItems)
	for bytes := 0; size < count && !full; {
		bytes += bytesOf(size)
		size++
		full = size == limit || bytes > pageBytes
	}
	return size, full
}

func (s *state) explainsKeys(request *history.Request, page *history.Attempt) bool {
	var names []string
	for name := range s.keys {
		if asksForKey(request, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	size, full := fill(request, len(names), func(place int) int {
		return len(names[place]) + client.Size(s.keys[names[place]].Value)
	})
	shown, rest := names[:size], names[size:]
	if len(rest) > 0 && (!page.More || page.Next > rest[0]) {
		return false
	}
	if page.More && (!full || page.Next <= shown[size-1]) {
		return false
	}
	return slices.EqualFunc(shown, page.Items, func(name string, got history.Item) bool {
		want := s.keys[name]
		return got.Name == name && got.Value == want.Value && (got.Version == want.Version || want.Version == 0)
	})
}

func (l logState) explains(request *history.Request, page *history.Attempt) bool {
	var inRange []history.Item
	for _, record := range l.records {
		if asksForPosition(request, record.Version) {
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

func (s *state) write(step *step) (bool, *state) {
	answer := step.answer
	for i, guard := range step.Guards {
		// Guards name only versions that a client has seen, so never one that nobody learned.
		key, present := s.keys[guard.Key]
		unlearned := present && key.Version == 0
		if unlearned || key.Version != guard.Version {
			return answer == nil || answer.Reason == history.GuardFailed && answer.FailedGuard == i &&
				(unlearned || answer.FoundVersion == key.Version), s
		}
	}

	next := &state{keys: maps.Clone(s.keys), logs: maps.Clone(s.logs), last: s.last}
	succeeded := answer != nil && answer.Outcome == history.Done
	for i, m := range step.Mutations {
		if m.Kind == history.Increment {
			sum, isCounter := next.counter(m.Name)
			if !isCounter {
				return answer == nil || answer.Reason == history.NotACounter, s
			}
			if sum += m.Delta; succeeded && answer.Effects[i].Counter != sum {
				return false, s
			}
			m.Value = strconv.FormatInt(sum, 10)
		}
		if !next.mutate(m, step.versions[i]) {
			return false, s
		}
	}
	return answer == nil || succeeded, next
}

func (s *state) counter(key string) (int64, bool) {
	item, present := s.keys[key]
	value, err := strconv.ParseInt(item.Value, 10, 64)
	return value, err == nil || !present
}

// mutate reports whether the mutation can have been given this version, which is 0 if not known.
func (s *state) mutate(m history.Mutation, version uint64) bool {
	if m.TakesVersion() && version != 0 {
		if version <= s.last {
			return false
		}
		s.last = version
	}
	item := history.Item{Name: m.Name, Value: m.Value, Version: version}
	switch m.Kind {
	case history.Put, history.Increment:
		s.keys[m.Name] = item
	case history.Delete:
		delete(s.keys, m.Name)
	case history.Append:
		// A record that no reply ever showed makes no difference to any of them.
		if log := s.logs[m.Name]; version != 0 {
			log.records = append(slices.Clip(log.records), item)
			s.logs[m.Name] = log
		}
	case history.Trim:
		return s.trim(m, version)
	}
	return true
}

// trim moves the mark to `before`, or to the shard's next position if that is lower. Other rooms
// move the counter too, so only the reply can tell where that was.
func (s *state) trim(m history.Mutation, mark uint64) bool {
	log := s.logs[m.Name]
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
