package nemesis

// The binary plays its own successor, as docs/operating/upgrading.md describes.

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/shell"
)

// upgradeAndGoBack replaces every binary three times, with a fault at each step, and then finalizes through a crash.
// A cluster can be upgraded only once.
func upgradeAndGoBack(t *turn) {
	if t.victim.IsSuccessor {
		return
	}
	old := t.formatInForce()
	for _, isSuccessor := range []bool{true, false, true} {
		for _, node := range shuffled(t.dice, t.Cluster.Members) {
			if isSuccessor {
				t.expectNoFinalizing(old, "a node runs the old binary")
			}
			t.awaitWhole()
			step := t.newTurn(t.name, node)
			t.must(step.play(func(step *turn) {
				step.stopCleanly()
				step.expectNoFinalizing(old, "a node is down")
				node.IsSuccessor = isSuccessor
				step.start(node)
				step.victim = oneOf(step, t.Cluster.Members...)
				oneOf(step, kill, pause, isolate, cutPower, killAll)(step)
			}))
		}
	}
	t.awaitWhole()
	t.finalizeAsVictimGoesBack(old)
	t.Cluster.Spare.IsSuccessor = true
	t.awaitWhole()
	t.expectOldBinaryToTouchNothing()
}

func (t *turn) formatInForce() int {
	var said struct{ Format int }
	printed, err := t.Cluster.Command("upgrade", "--json", "--timeout", "60s")
	t.must(err)
	t.must(json.Unmarshal([]byte(printed), &said))
	return said.Format
}

func (t *turn) expectNoFinalizing(old int, why string) {
	hasBegun := slices.ContainsFunc(t.Cluster.Members, func(node *cluster.Node) bool { return node.IsSuccessor })
	if said, err := t.Cluster.Command("upgrade", "--finalize", "--timeout", "2s"); err == nil && hasBegun || t.formatInForce() != old {
		t.Load.Lapse(fmt.Sprintf("finalizing was not refused, though %s: %.100q", why, said))
	}
}

// finalizeAsVictimGoesBack lets either win. If the format is in force, the old binary must exit.
func (t *turn) finalizeAsVictimGoesBack(old int) {
	t.note(doubtful(t.victim), "finalizing, as %v goes back", t.victim)
	command := t.Cluster.Prepare("upgrade", "--finalize", "--timeout", "3s")
	t.must(command.Start())
	time.Sleep(t.between(0, 100*time.Millisecond))
	t.victim.Kill()
	t.victim.IsSuccessor = false
	t.victim.MayExit(true)
	t.must(t.victim.Start())
	err := command.Wait()
	t.mention("the command has ended (error: %v)", err)
	if (err == nil || t.formatInForce() != old) && !t.victim.AwaitExit(patience) {
		t.Load.Lapse(fmt.Sprintf("%v runs the old binary under the new format", t.victim))
	}
	t.kill(t.victim)
	t.victim.IsSuccessor = true
	t.victim.MayExit(false)
	t.start(t.victim)
	t.awaitWhole()
	_, err = t.Cluster.Command("upgrade", "--finalize", "--timeout", "60s")
	t.must(err)
	t.powerCycle(t.Cluster.Members...)
	t.start(t.Cluster.Members...)
	if t.awaitWhole(); t.formatInForce() != old+1 {
		t.Load.Lapse("a finalized upgrade did not outlast a power loss")
	}
}

func (t *turn) expectOldBinaryToTouchNothing() {
	digest := func() string {
		sums, err := shell.Pipe("", "sh", "-c", `find "$1" -type f -exec cksum {} + | sort`, "sh", t.victim.DataDir)
		t.must(err)
		return sums
	}
	t.kill(t.victim)
	before := digest()
	t.victim.IsSuccessor = false
	t.victim.MayExit(true)
	t.must(t.victim.Start())
	if !t.victim.AwaitExit(patience) || digest() != before {
		t.Load.Lapse(fmt.Sprintf("the old binary runs on %v's upgraded directory, or has changed it", t.victim))
	}
	t.victim.Kill()
	t.victim.IsSuccessor = true
	t.victim.MayExit(false)
	t.start(t.victim)
}
