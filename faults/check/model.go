package check

// The model: what one room would do if it ran alone, one operation at a time. Its logs are in model_log.go.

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
	// For keys with a TTL, the soonest that each may be gone.
	mortal map[string]history.Time
	logs   map[string]logState
	blank  logState // Any log that is not in logs. Only dropping the partition changes it.
	last   uint64   // The shard's counter has reached at least this.
	// A key has expired, so no later step can have ended before this.
	clock history.Time
}

// A step is an operation as the search sees it.
type step struct {
	*history.Operation
	answer *history.Attempt // Nil if the outcome stayed unknown.
	// The version of each mutation: from the answer, or else from a read, or else 0.
	versions []uint64
	// The least time that each of the room's records can have, by position, and that any which this step dates can.
	leastTimesMs map[uint64]uint64
	leastMs      uint64
}

func (s *step) succeeded() bool { return s.answer != nil && s.answer.Outcome == history.Done }

func (s *step) end() history.Time {
	if s.answer == nil {
		return history.Never // A write that comes last is as good as one that never ran.
	}
	return s.answer.Received
}

func newState() *state {
	return &state{keys: map[string]history.Item{}, mortal: map[string]history.Time{}, logs: map[string]logState{}}
}

func (s *state) clone() *state {
	return &state{maps.Clone(s.keys), maps.Clone(s.mortal), maps.Clone(s.logs), s.blank, s.last, s.clock}
}

func (s *state) equal(other *state) bool {
	return s.last == other.last && s.clock == other.clock && maps.Equal(s.keys, other.keys) && maps.Equal(s.mortal, other.mortal) &&
		s.blank.equal(other.blank) && maps.EqualFunc(s.logs, other.logs, logState.equal)
}

func (s *state) log(name string) logState {
	if log, present := s.logs[name]; present {
		return log
	}
	return s.blank
}

// take reports whether the step can come next, and the state after it. A key expires only when a step needs it to,
// which loses no order, since it can still expire later. A room has one such key at most.
func (s *state) take(step *step) (bool, *state) {
	if step.end() < s.clock {
		return false, s
	}
	possible, next := s.takeAsItIs(step)
	hadNoEffect := step.answer == nil && next == s
	for key, soonest := range s.mortal {
		if (!possible || hadNoEffect) && soonest <= step.end() {
			without := s.clone()
			without.remove(key)
			without.clock = max(s.clock, soonest)
			if possible, next := without.takeAsItIs(step); possible && (step.answer != nil || next != without) {
				return true, next
			}
		}
	}
	return possible, next
}

func (s *state) takeAsItIs(step *step) (bool, *state) {
	switch step.Kind {
	case history.Get, history.Scan:
		return s.explainsKeys(&step.Request, step.answer), s
	case history.Read, history.ReadLog:
		return s.log(step.Name).explainsRead(step), s
	case history.ListLogs:
		return s.explainsLogNames(&step.Request, step.answer), s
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
	if slices.Sort(names); request.Reverse {
		slices.Reverse(names)
	}
	size, full := fill(request, len(names), func(place int) int {
		return len(names[place]) + client.Size(s.keys[names[place]].Value)
	})
	shown, rest := names[:size], names[size:]
	if len(rest) > 0 && !isLeftForLater(request, page, rest[0]) {
		return false
	}
	if page.More && (!full || isLeftForLater(request, page, shown[size-1])) {
		return false
	}
	return slices.EqualFunc(shown, page.Items, func(name string, got history.Item) bool {
		want := s.keys[name]
		return got.Name == name && got.Value == want.Value && (got.Version == want.Version || want.Version == 0)
	})
}

// explainsLogNames allows any page to be short, if it says that there is more.
func (s *state) explainsLogNames(request *history.Request, page *history.Attempt) bool {
	for i, name := range page.Names {
		if log := s.log(name); len(log.records) == 0 && log.hazy == nil || slices.Contains(page.Names[:i], name) {
			return false
		}
	}
	for name, log := range s.logs {
		if len(log.records) > 0 && !page.More && !slices.Contains(page.Names, name) {
			return false
		}
	}
	return len(page.Names) <= cmp.Or(request.Limit, pageItems)
}

func (s *state) write(step *step) (bool, *state) {
	answer := step.answer
	for i, guard := range step.Guards {
		failed := answer != nil && answer.Reason == history.GuardFailed && answer.FailedGuard == i
		if failed && !s.mayFail(guard, answer.FoundVersion) {
			return false, s
		}
		if failed || !s.mayHold(guard) {
			return failed || answer == nil, s
		}
	}

	next := s.clone()
	for i, m := range step.Mutations {
		if reason := next.objection(m); reason != "" {
			return answer == nil || answer.Reason == reason, s
		}
		if m.Kind == history.Increment {
			sum, _ := next.counter(m.Name)
			if sum += m.Delta; step.succeeded() && answer.Effects[i].Counter != sum {
				return false, s
			}
			m.Value = strconv.FormatInt(sum, 10)
		}
		if !next.mutate(m, step.versions[i], step.leastMs) {
			return false, s
		}
		if m.TTL != 0 {
			next.mortal[m.Name] = step.Earliest() + m.TTL
		}
	}
	return answer == nil || step.succeeded(), next
}

func (s *state) mayHold(guard history.Guard) bool {
	key, present := s.keys[guard.Key]
	switch guard.Test {
	case history.EndsAt:
		return s.log(guard.Key).mayEndAt(guard.Version)
	case history.Exists, history.Absent:
		return present == (guard.Test == history.Exists)
	default: // Guards name only versions that a client has seen, so never one that nobody learned.
		return key.Version == guard.Version && present == (guard.Version != 0)
	}
}

func (s *state) mayFail(guard history.Guard, found uint64) bool {
	if guard.Test == history.EndsAt {
		return found != guard.Version && s.log(guard.Key).mayEndAt(found)
	}
	key, present := s.keys[guard.Key]
	return !s.mayHold(guard) && (found == key.Version || present && key.Version == 0)
}

// objection returns the reason for which a mutation fails, or "".
func (s *state) objection(m history.Mutation) string {
	switch {
	case m.Kind == history.Increment:
		if _, isCounter := s.counter(m.Name); !isCounter {
			return history.NotACounter
		}
	case m.Edits():
		if s.log(m.Name).placeOfData(m.Target) < 0 {
			return history.NoSuchRecord
		}
	case m.Kind == history.AppendAt:
		if log := s.log(m.Name); m.TimeMs > presentMs || m.TimeMs < log.lastTimeMs {
			return history.OutOfOrder
		}
	}
	return ""
}

func (s *state) counter(key string) (int64, bool) {
	item, present := s.keys[key]
	value, err := strconv.ParseInt(item.Value, 10, 64)
	return value, err == nil || !present
}

func (s *state) remove(key string) {
	delete(s.keys, key)
	delete(s.mortal, key)
}

// mutate reports whether the mutation can have been given this version, which is 0 if not known.
func (s *state) mutate(m history.Mutation, version, leastMs uint64) bool {
	if m.TakesVersion() && version != 0 {
		if version <= s.last {
			return false
		}
		s.last = version
	}
	for key := range s.keys {
		if m.Removes(key) || m.Kind == history.Put && m.Name == key {
			s.remove(key)
		}
	}
	item := history.Item{Name: m.Name, Value: m.Value, Version: version}
	switch m.Kind {
	case history.Put, history.Increment:
		s.keys[m.Name] = item
	case history.Append, history.AppendAt:
		s.logs[m.Name] = s.log(m.Name).with(item, m.TimeMs, leastMs)
	case history.Erase, history.Replace:
		s.logs[m.Name] = s.log(m.Name).edited(m).with(m.Marker(version), 0, leastMs)
	case history.Trim:
		return s.trim(m, version)
	case history.DropLog:
		s.logs[m.Name] = s.dropped(version)
	case history.DropPartition:
		clear(s.logs)
		s.blank = s.dropped(version)
	}
	return true
}
