package check

// The times of records, and of keys that expire.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"flotilla/faults/history"
)

const (
	// How far a record's time may be from the recorder's clock, and how long after a wrong clock that is not demanded.
	clockSlack = 2 * time.Second
	// No promise says how late a key may expire. This is only when to stop hoping.
	expiryPatience = 30 * time.Second
)

func clocksWereRight(record *history.Record, during history.Span) bool {
	during.From -= clockSlack
	return !slices.ContainsFunc(record.WrongClocks, during.Overlaps)
}

// orderedTimes returns the time of each position, unless a wrong clock may have dated one.
func (r *room) orderedTimes() map[uint64]uint64 {
	for _, op := range r.operations {
		if op.IsWrite() && mayHaveRun(op) && !clocksWereRight(r.record, history.Span{From: op.Earliest(), To: author{op: op}.acknowledged()}) {
			return nil
		}
	}
	return r.times()
}

func (r *room) times() map[uint64]uint64 {
	timesMs := map[uint64]uint64{}
	for _, s := range r.sightings {
		if s.timeMs != 0 {
			timesMs[s.Version] = s.timeMs
		}
	}
	return timesMs
}

// boundTimes tells the steps the least time that each record can have. That is the one that was seen, or that it brought.
// Otherwise, if the clocks were right, it is about when the record was sent, and no less than that of any before it in its log.
func (r *room) boundTimes(steps []*step) {
	leastMs, writers := r.times(), map[uint64]author{}
	for _, s := range steps {
		s.leastTimesMs = leastMs
		if s.IsWrite() && len(r.record.Conditions) > 0 && clocksWereRight(r.record, history.Span{From: s.Earliest(), To: s.end()}) {
			s.leastMs = uint64(max(0, r.record.Began.Add(s.Earliest()-clockSlack).UnixMilli()))
		}
		for i, m := range s.Mutations {
			if position := s.versions[i]; position != 0 && (m.Appends() || m.Edits()) {
				leastMs[position], writers[position] = cmp.Or(leastMs[position], m.TimeMs, s.leastMs), author{s.Operation, i}
			}
		}
	}
	seen, previous := r.times(), map[string]uint64{}
	for _, position := range slices.Sorted(maps.Keys(writers)) {
		by := writers[position]
		m := by.mutation()
		before, hasOne := previous[m.Name]
		previous[m.Name] = position
		if !hasOne || m.TimeMs != 0 || seen[position] != 0 {
			continue
		}
		if clocksWereRight(r.record, history.Span{From: writers[before].op.Earliest(), To: by.acknowledged()}) {
			leastMs[position] = max(leastMs[position], leastMs[before])
		}
	}
}

// checkTimes requires one time for each record, which is the one that it brought or else when it was appended.
func (r *room) checkTimes(found *findings) {
	dated := map[uint64]sighting{}
	for _, s := range r.sightings {
		if s.timeMs == 0 {
			continue
		}
		if first, seen := dated[s.Version]; seen && first.timeMs != s.timeMs {
			found.add(TimesAreTrue, s.at, r.name, "%v had the time %d, and then %d", s.Item, first.timeMs, s.timeMs)
			return
		}
		if by, written := r.authors[s.Value]; written && by.mutation().Appends() && !r.mayBeDated(by, s) {
			found.add(TimesAreTrue, s.at, r.name, "%v has the time %d, though it was sent at %d", s.Item, s.timeMs,
				cmp.Or(int64(by.mutation().TimeMs), r.record.Began.Add(by.op.Earliest()).UnixMilli()))
			return
		}
		dated[s.Version] = s
	}
	latest := map[string]sighting{}
	for _, position := range slices.Sorted(maps.Keys(r.orderedTimes())) {
		s := dated[position]
		// Once a log has been dropped it has no last record, so the next may bring any time.
		before, by := latest[s.Name], r.authors[s.Value]
		beginsAgain := by.op != nil && by.mutation().TimeMs != 0 && before.Version < r.highestMark(s.Name, s.at)
		if s.timeMs < before.timeMs && !beginsAgain {
			found.add(TimesAreTrue, s.at, r.name, "%v has the time %d, after %v with %d", s.Item, s.timeMs, before.Item, before.timeMs)
		}
		latest[s.Name] = s
	}
	for _, op := range r.operations {
		if page := op.Success(); page != nil && op.Kind == history.ReadLog && slices.Contains(page.TimesMs, 0) {
			found.add(TimesAreTrue, page.Received, r.name, "one of %v has no time", page.Items)
		}
	}
}

func (r *room) mayBeDated(by author, s sighting) bool {
	if given := by.mutation().TimeMs; given != 0 {
		return s.timeMs == given
	}
	during := history.Span{From: by.op.Earliest(), To: min(s.at, by.acknowledged())}
	dated := time.UnixMilli(int64(s.timeMs)).Sub(r.record.Began)
	// Only a cluster on the recorder's machine has its clock.
	return len(r.record.Conditions) == 0 || !clocksWereRight(r.record, during) ||
		during.From-clockSlack <= dated && dated <= during.To+clockSlack
}

// checkExpiry finds a key that is still there long after its TTL. Time counts only while its shard is known to have been serving.
func (r *room) checkExpiry(servedFor func(shard uint32, during history.Span) time.Duration, found *findings) {
	for _, op := range r.operations {
		page := op.Success()
		if page == nil || op.ReadsLog() {
			continue
		}
		for _, item := range page.Items {
			by, written := r.authors[item.Value]
			if !written || by.mutation().TTL == 0 || by.acknowledged() > page.Sent {
				continue
			}
			if age := servedFor(op.Shard, history.Span{From: by.acknowledged(), To: page.Sent}); age > by.mutation().TTL+expiryPatience {
				found.add(Expires, page.Received, r.name, "%v, with a TTL of %v, is still there after %v of service", item, by.mutation().TTL, age)
				return
			}
		}
	}
}

// timeServed adds up the gaps of under a second between a shard's acknowledged probes.
func timeServed(record *history.Record) func(uint32, history.Span) time.Duration {
	acknowledged := map[uint32][]history.Time{}
	for _, probe := range record.Probes {
		if success := probe.Success(); success != nil {
			acknowledged[probe.Shard] = append(acknowledged[probe.Shard], success.Received)
		}
	}
	for _, times := range acknowledged {
		slices.Sort(times)
	}
	return func(shard uint32, during history.Span) (sum time.Duration) {
		times := acknowledged[shard]
		for i, _ := slices.BinarySearch(times, during.From); i+1 < len(times) && times[i+1] <= during.To; i++ {
			if gap := times[i+1] - times[i]; gap < time.Second {
				sum += gap
			}
		}
		return sum
	}
}
