package check

// These checks set what clients saw against what was wrong with the cluster at the time.

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"flotilla/faults/history"
)

const (
	// ResumeWithin is how soon after a failure a shard with a connected majority must take writes.
	ResumeWithin = 5 * time.Second

	shortestStall = 100 * time.Millisecond
)

// A Stall runs from the sending of a probe to the shard's next acknowledgement of any.
type Stall struct {
	Shard    uint32
	From, To history.Time
}

// Length is how long the stall lasted.
func (s Stall) Length() time.Duration { return s.To - s.From }

// findStalls returns all but the shortest, longest first.
func findStalls(record *history.Record) []Stall {
	sent, acknowledged := map[uint32][]history.Time{}, map[uint32][]history.Time{}
	for _, probe := range record.Probes {
		sent[probe.Shard] = append(sent[probe.Shard], probe.Attempts[0].Sent)
		if success := probe.Success(); success != nil {
			acknowledged[probe.Shard] = append(acknowledged[probe.Shard], success.Received)
		}
	}
	var stalls []Stall
	for shard, sends := range sent {
		slices.Sort(sends)
		slices.Sort(acknowledged[shard])
		// A stall that never ended lasted at least until the last probe.
		for _, end := range append(acknowledged[shard], sends[len(sends)-1]) {
			if len(sends) > 0 && end-sends[0] >= shortestStall {
				stalls = append(stalls, Stall{shard, sends[0], end})
			}
			for len(sends) > 0 && sends[0] < end {
				sends = sends[1:]
			}
		}
	}
	slices.SortFunc(stalls, func(a, b Stall) int { return cmp.Compare(b.Length(), a.Length()) })
	return stalls
}

// checkResumption allows a shard with a majority 5 s from the latest change in the cluster's condition.
// A change that only continues a fault does not count, unless it gives the shard its majority back.
func checkResumption(record *history.Record, stalls []Stall, maxStall time.Duration, found *findings) {
	for _, stall := range stalls {
		if len(record.Conditions) == 0 && maxStall > 0 && stall.Length() > maxStall {
			found.add(Resumes, stall.From, "", "shard %d took no write for %v", stall.Shard, stall.Length())
		}
		for first := 0; first < len(record.Conditions) && stall.Length() > ResumeWithin; first++ {
			from := max(stall.From, record.Conditions[first].At)
			if from >= conditionEnd(record, first) {
				continue
			}
			last := lastOwed(record, stall, first)
			if last < first {
				continue
			}
			if to := min(stall.To, conditionEnd(record, last)); to-from > ResumeWithin {
				found.add(Resumes, from, "", "shard %d on %v took no write for %v after %q (%v in all)", stall.Shard,
					possibleReplicas(record, stall.Shard, from, to), to-from, record.Conditions[first].Change, stall.Length())
			}
			first = last
		}
	}
}

// lastOwed returns the last of the conditions that continue the first, with no break in the stalled shard's majority.
// It is the one before the first if that has none.
func lastOwed(record *history.Record, stall Stall, first int) int {
	i := first
	for ; i < len(record.Conditions) && (i == first || record.Conditions[i].Continues); i++ {
		from, to := max(stall.From, record.Conditions[i].At), min(stall.To, conditionEnd(record, i))
		if from > to || !record.Conditions[i].HasMajority(possibleReplicas(record, stall.Shard, from, to)) {
			break
		}
	}
	return i - 1
}

// checkMinoritiesAreSilent finds requests that were both made and answered while their shard had no majority.
func checkMinoritiesAreSilent(record *history.Record, found *findings) {
	for _, op := range everyOperation(record) {
		answer := op.Answer()
		if answer == nil {
			continue
		}
		start := op.Earliest()
		first := sort.Search(len(record.Conditions), func(i int) bool { return record.Conditions[i].At > start }) - 1
		if first < 0 || len(record.Conditions[first].Down)+len(record.Conditions[first].Cut) == 0 {
			continue
		}
		nodes := possibleReplicas(record, op.Shard, start, answer.Received)
		for i := first; record.Conditions[i].LacksMajority(nodes); i++ {
			if answer.Received < conditionEnd(record, i) {
				found.add(NeedsMajority, answer.Received, op.Room, "%s answered a %s for shard %d on %v after %q",
					answer.Node, op.Kind, op.Shard, nodes, record.Conditions[i].Change)
				break
			}
		}
	}
}

func conditionEnd(record *history.Record, i int) history.Time {
	if i+1 == len(record.Conditions) {
		return history.Never
	}
	return record.Conditions[i+1].At
}

// possibleReplicas returns the shard's nodes in every placement from the last before the interval
// to the first after it.
func possibleReplicas(record *history.Record, shard uint32, from, to history.Time) []string {
	placements := record.Placements
	first := sort.Search(len(placements), func(i int) bool { return placements[i].At > from }) - 1
	var nodes []string
	for _, placement := range placements[max(first, 0):] {
		nodes = append(nodes, placement.Replicas[shard]...)
		if placement.At > to {
			break
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func checkNodes(record *history.Record, found *findings) {
	for _, exit := range record.Exits {
		if !exit.Explained || exit.Panic != "" {
			found.add(StaysUp, exit.At, "", "%s ended with %s %s", exit.Node, exit.Status, exit.Panic)
		}
	}
	for _, lapse := range record.Lapses {
		found.add(Heals, lapse.At, "", "%s", lapse.What)
	}
}
