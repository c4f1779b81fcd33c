package nemesis

import (
	"fmt"
	"syscall"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

// stickThreads stops single loops of the victim, and its WAL's writer, so that the others run far ahead. Many short
// stops stretch its races. Then one loop stays stopped, and its peers must take over. In the last stop, the power fails.
func stickThreads(t *turn) {
	t.awaitWhole()
	t.note(doubtful(t.victim), "%v's threads stop by turns", t.victim)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(t.between(0, 10*time.Millisecond)) {
		t.holdThread(oneOf(t, "loop", "loop", "log"), func() {
			time.Sleep(t.between(0, oneOf(t, 5*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond)))
		})
	}
	t.note(doubtful(t.victim), "one of %v's loops is stuck", t.victim)
	t.holdThread("loop", func() {
		time.Sleep(time.Second)
		t.hold()
	})
	t.note(history.Harm{}, "it runs again")
	t.hold()

	t.note(doubtful(t.victim), "one of %v's threads is stuck, and its power is about to fail", t.victim)
	t.holdThread(oneOf(t, "loop", "log"), func() {
		time.Sleep(t.between(0, time.Second))
		t.victim.Signal(syscall.SIGKILL)
	})
	t.powerCycle(t.victim)
	t.start(t.victim)
}

func (t *turn) holdThread(name string, meanwhile func()) {
	threads := t.victim.Threads(name)
	if name == "loop" {
		threads = append(threads, t.victim.Threads("host")...) // The first loop.
	}
	if len(threads) == 0 {
		t.must(fmt.Errorf("%v has no thread called %q", t.victim, name))
	}
	t.must(cluster.HoldThread(oneOf(t, threads...), meanwhile))
}
