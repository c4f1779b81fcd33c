package shipped

import (
	"context"
	"fmt"
	"time"

	"flotilla/faults/check"
)

const tourPace = time.Second

// A step is one kind of call. Its answer is a number, which `want` judges by the room's last version.
type step struct {
	kind string
	want func(got, last uint64) bool
	// Whether the answer is the room's new version.
	isVersion bool
}

func isLater(got, last uint64) bool { return got > last }
func isLast(got, last uint64) bool  { return got == last }
func isZero(got, _ uint64) bool     { return got == 0 }
func isOne(got, _ uint64) bool      { return got == 1 }

// The tour has every method of the API that a call can use, and leaves its room empty.
// A write that ran twice, or was refused by its own first attempt, spoils its answer or the next.
var tour = []step{
	{"put", isLater, true},        // The key `key`.
	{"get", isLast, false},        // Its version.
	{"put-if", isLater, true},     // If it is at LAST.
	{"scan", isLast, false},       // The version of the first key.
	{"scan-back", isLast, false},  // That of the last.
	{"get-many", isLast, false},   // That of `key`, among many reads.
	{"count-if", isOne, false},    // Adds 1 to `count`, if `key` exists.
	{"add", isLater, true},        // Appends to the log `notes`.
	{"read-log", isLast, false},   // The position of its last record.
	{"logs", isOne, false},        // How many the room has.
	{"partitions", isOne, false},  // How many start with the room's name.
	{"erase", isLater, true},      // The record at LAST.
	{"drop", isZero, false},       // The room.
	{"partitions", isZero, false}, // Again.
}

// A tourist goes round the tour in a room of its own, and stops at its first fault.
type tourist struct {
	room    string
	next    int
	last    uint64
	verdict Verdict
}

func (t *tourist) takeStep(d *driver) {
	if len(t.verdict.Violations) > 0 {
		return
	}
	step, began := tour[t.next], time.Now()
	got := d.call(fmt.Sprintf("step %s %s %d", t.room, step.kind, t.last))
	t.judge(step, got, time.Since(began))
}

func (t *tourist) judge(step step, got answer, wait time.Duration) {
	switch {
	case got.outcome != ok:
		t.verdict.add(check.Resumes, "%s: %s, after %v: %s %s", t.room, step.kind, wait.Round(time.Millisecond), got.outcome, got.text)
	case !step.want(got.position, t.last):
		t.verdict.add(check.Linearizable, "%s: %s gave %d, after version %d", t.room, step.kind, got.position, t.last)
	default:
		t.verdict.checkWait(&room{name: t.room}, step.kind, wait)
	}
	if t.next = (t.next + 1) % len(tour); step.isVersion {
		t.last = got.position
	}
}

// everyKind has each library make every kind of call, to every shard, just after `harm` has struck.
func everyKind(harm func(*stage)) func(*stage) {
	return func(s *stage) {
		s.begin()
		struck, ready := make(chan struct{}), make(chan struct{})
		count := 0
		for _, p := range s.players {
			d, isLibrary := p.session.(*driver)
			for first := 0; first < len(tour) && isLibrary; first++ {
				for _, r := range roomsNamed(shardsPerNode*len(s.nodes), func(i int) string { return fmt.Sprint(p.Name, "/tour/", first, "/", i, "/") }) {
					t := &tourist{room: r.name}
					p.tourists, count = append(p.tourists, t), count+1
					s.callers.Go(func() { t.travel(s.loading, d, first, ready, struck) })
				}
			}
		}
		for range count {
			<-ready
		}
		harm(s)
		close(struck)
		s.hold()
	}
}

func (t *tourist) travel(ctx context.Context, d *driver, first int, ready chan<- struct{}, struck <-chan struct{}) {
	for range first {
		t.takeStep(d)
	}
	ready <- struct{}{}
	<-struck
	for t.takeStep(d); sleep(ctx, tourPace); {
		t.takeStep(d)
	}
}
