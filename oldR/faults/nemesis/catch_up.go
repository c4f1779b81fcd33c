package nemesis

// Catch-ups that must end, however little they are allowed and whoever restarts meanwhile.

import (
	"fmt"
	"time"

	"flotilla/faults/history"
)

// restartWhileAway stops another node cleanly and starts it again, while the victim is missing writes.
func restartWhileAway(t *turn) {
	t.awaitWhole()
	t.kill(t.victim)
	t.hold()
	other := t.others()[0]
	harm := down(t.victim)
	harm.Doubtful = []string{other.Addr}
	t.note(harm, "SIGTERM to %v", other)
	if !other.Terminate(patience) {
		t.Load.Lapse(fmt.Sprintf("%v did not end with status 0 on SIGTERM", other))
	}
	t.startLeaving(down(t.victim), other)
	t.start(t.victim)
	t.awaitWhole()
}

// pauseAsAnotherReturns makes every shard depend on a node that has been back for only a second.
func pauseAsAnotherReturns(t *turn) {
	t.awaitWhole()
	first := t.others()[0]
	t.kill(first)
	time.Sleep(20 * time.Second)
	t.start(first)
	time.Sleep(time.Second)
	pause(t)
}

// rationCatchUp lets the victim ask for far less than the load writes: first after an absence, and
// then for an empty disk. With enough other nodes, its replicas are then rebuilt on those.
func rationCatchUp(t *turn) {
	t.awaitWhole()
	t.kill(t.victim)
	t.hold()
	t.victim.Settings = "catch_up_rate = \"1 KiB\"\n"
	t.start(t.victim)
	t.awaitWhole()

	t.kill(t.victim)
	t.wipe(t.victim)
	t.startLeaving(doubtful(t.victim), t.victim)
	t.awaitWhole()
	t.note(history.Harm{}, "%v is refilled", t.victim)
	t.restartWith("")
}
