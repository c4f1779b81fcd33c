// Package check judges a record against the promises listed in PROMISES.md.
//
// Rooms are checked one by one. That loses nothing: a history is linearizable exactly when its
// part on each object is.
package check

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"flotilla/faults/history"
)

// A Promise names a row of PROMISES.md.
type Promise string

const (
	Linearizable     Promise = "linearizable"
	Durable          Promise = "durable"
	AtMostOnce       Promise = "at-most-once"
	FirstWriteStands Promise = "first-write-stands"
	NotAppliedIsTrue Promise = "not-applied"
	NothingInvented  Promise = "nothing-invented"
	AtomicBatch      Promise = "atomic-batch"
	FollowIsWhole    Promise = "follow"
	WatchIsCurrent   Promise = "watch"
	DeliversOrFails  Promise = "delivers-or-fails"
	OnlyData         Promise = "only-data"
	StaysErased      Promise = "stays-erased"
	TimesAreTrue     Promise = "times"
	Expires          Promise = "expires"
	ListIsWhole      Promise = "list"
	ProducerOrder    Promise = "producer-order"
	FeedIsExact      Promise = "feed"
	GroupDelivers    Promise = "group"
	OneLeader        Promise = "one-leader"
	PositionsRise    Promise = "positions-rise"
	Resumes          Promise = "resumes"
	NeedsMajority    Promise = "needs-majority"
	StaysUp          Promise = "stays-up"
	Heals            Promise = "heals"
	WellFormed       Promise = "well-formed"
)

// A Violation is evidence that a promise was broken.
type Violation struct {
	Promise Promise
	At      history.Time
	Room    string // Empty if it concerns no room in particular.
	Detail  string
	// For `resumes`: all the time in the stall for which the shard had a majority.
	// If Unserved: the time since the subscription was added.
	Waited time.Duration
	// For `delivers-or-fails`: a subscription that had yet to catch up had nothing new for 5 s.
	Unserved bool
	// For `heals`: the cluster was still at work when the wait for it ended.
	Unfinished bool
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %.3fs %s: %s", v.Promise, v.At.Seconds(), v.Room, v.Detail)
}

// A Verdict is the result of all the checks.
type Verdict struct {
	Violations []Violation
	Undecided  []string // Rooms whose search ran out of time.
	Checked    int      // Answered operations in rooms that were decided.
	Stalls     []Stall  // Longest first.
}

// Passed reports whether something was checked, and every check decided in favour.
func (v *Verdict) Passed() bool {
	return len(v.Violations) == 0 && len(v.Undecided) == 0 && v.Checked > 0
}

// Options bound the checks.
type Options struct {
	SearchTime time.Duration // For each room.
	// With no conditions in the record, the longest that any shard may stall. 0 is no limit.
	MaxStall time.Duration
}

// findings collects violations.
type findings []Violation

func (f *findings) add(promise Promise, at history.Time, room, format string, args ...any) {
	*f = append(*f, Violation{Promise: promise, At: at, Room: room, Detail: fmt.Sprintf(format, args...)})
}

func (f *findings) latest() *Violation { return &(*f)[len(*f)-1] }

// All runs every check.
func All(record *history.Record, options Options) *Verdict {
	var found findings
	shared := findNamesakes(record)
	// The other checks may take the shape of replies for granted.
	if checkReplies(record, shared, &found); len(found) > 0 {
		return &Verdict{Violations: found}
	}
	rooms, servedFor := splitIntoRooms(record), timeServed(record)
	for _, feed := range record.Feeds {
		dealChanges(feed, rooms, &found)
	}
	verdict := checkRooms(rooms, options.SearchTime, func(r *room, found *findings) {
		r.checkSightings(found)
		r.checkReusedIDs(shared, found)
		r.checkDurability(found)
		r.checkBatches(found)
		r.checkUnansweredBatches(found)
		r.checkEdits(found)
		r.checkTimes(found)
		r.checkExpiry(servedFor, found)
		r.checkFollows(found)
		r.checkSubscriptions(found)
		r.checkFeeds(found)
	})
	verdict.Stalls = findStalls(record)

	checkRetries(record, shared, &found)
	checkListings(record, rooms, &found)
	checkStreams(record, &found)
	checkAgeingLogs(record, &found)
	checkLeaders(record, &found)
	checkPositions(record, &found)
	checkResumption(record, verdict.Stalls, options.MaxStall, &found)
	checkMinoritiesAreSilent(record, &found)
	checkNodes(record, &found)

	verdict.Violations = append(verdict.Violations, found...)
	slices.SortStableFunc(verdict.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return verdict
}

func checkRooms(rooms map[string]*room, searchTime time.Duration, checkDirectly func(*room, *findings)) *Verdict {
	var (
		verdict Verdict
		mu      sync.Mutex
		workers sync.WaitGroup
		queue   = make(chan *room)
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for r := range queue {
				var found findings
				checkDirectly(r, &found)
				checked, decided := r.checkLinearizability(searchTime, &found)

				mu.Lock()
				verdict.Violations = append(verdict.Violations, found...)
				verdict.Checked += checked
				if !decided {
					verdict.Undecided = append(verdict.Undecided, r.name)
				}
				mu.Unlock()
			}
		})
	}
	for _, r := range rooms {
		queue <- r
	}
	close(queue)
	workers.Wait()
	return &verdict
}
