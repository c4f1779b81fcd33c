package nemesis

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
	"flotilla/faults/network"
)

// forgetfulMajority leaves a majority of which one member missed some writes and the other has
// forgotten them. It must refuse until the third returns.
func forgetfulMajority(t *turn) {
	backup, when := "", oneOf(t, "never", "before the cut", "after the cut")
	if when == "before the cut" {
		backup = t.copyData(t.victim)
	}
	c := t.cutOffAnother()
	if when == "after the cut" {
		backup = t.copyData(t.victim)
	}
	harm := c.killTheOtherTwo()
	if backup == "" {
		t.wipe(t.victim)
	} else {
		t.restore(backup, t.victim, harm)
	}
	c.reunite(c.noMajority())
}

// replacedMajority brings back, block by block, a disk that the cluster has since replaced.
func replacedMajority(t *turn) {
	image := t.victim.Disk.AfterPowerCut()
	emptyDisk(t)
	t.awaitWhole()
	c := t.cutOffAnother()
	c.killTheOtherTwo()
	t.must(t.victim.RollBack(image))
	c.reunite(c.noMajority())
}

// rolledBackMajority is the case that the defaults admit to missing, with either setting that catches it.
func rolledBackMajority(t *turn) {
	stampDir := filepath.Join(t.Dir, fmt.Sprint("stamp-", t.dice.Uint32()))
	t.must(os.Mkdir(stampDir, 0o755))
	t.restartWith(oneOf(t, "strict_rejoin = true\n", fmt.Sprintf("stamp_dir = %q\n", stampDir)))
	c := t.cutOffAnother()
	snapshot := t.victim.Disk.AfterPowerCut() // Any sooner, and the peer that is cut off could expose it.
	c.killTheOtherTwo()
	t.must(t.victim.RollBack(snapshot))
	c.reunite(c.noMajority())
	t.awaitWhole()
	t.restartWith("")
}

func (t *turn) restartWith(settings string) {
	t.kill(t.victim)
	t.victim.Settings = settings
	t.note(down(t.victim), "%v's own settings are %q", t.victim, settings)
	t.startLeaving(doubtful(t.victim), t.victim)
	t.awaitWhole()
	t.note(history.Harm{}, "%v has rejoined", t.victim)
}

// damagedMajority spoils a file in the corner. The node may serve if it lost nothing that matters.
func damagedMajority(t *turn) {
	t.plantMarkers()
	c := t.cutOffAnother()
	oneOf(t, t.flipBits, t.cutFile)(c.killTheOtherTwo())
	c.reunite(history.Harm{})
	t.replaceDamagedDisk()
}

// unsyncedMajority hangs the victim's disk while a peer is cut off, so that nothing more may be
// acknowledged. Whatever is, is missed when the victim loses power and carries on with that peer.
func unsyncedMajority(t *turn) {
	t.awaitWhole()
	c := t.cutOffAnother()
	time.Sleep(time.Second)
	t.hold()
	t.note(doubtful(c.cutOff, c.victim, c.remembers), "%v's disk hangs, and %v is about to be killed", t.victim, c.remembers)
	t.victim.Disk.SetHealth(disk.Health{Hung: true})
	time.Sleep(t.between(100*time.Millisecond, 1500*time.Millisecond))
	c.remembers.Signal(syscall.SIGKILL)
	t.powerCycleAside(t.victim)
	c.remembers.Kill()
	c.reunite(history.Harm{})
	t.note(history.Harm{}, "ended")
}

// A corner is the worst moment for the victim's disk to go wrong: one peer has missed some writes,
// and the only other one that remembers them is down.
type corner struct {
	*turn
	cutOff, remembers *cluster.Node
	lift              func()
}

func (t *turn) cutOffAnother() *corner {
	others := t.others()
	c := &corner{turn: t, cutOff: others[0], remembers: others[1]}
	t.note(doubtful(c.cutOff), "cutting off %v", c.cutOff)
	c.lift = t.apply(bothWays(others[:1], t.Cluster.Members), network.Rule{LossPercent: 100})
	return c
}

func (c *corner) killTheOtherTwo() history.Harm {
	time.Sleep(time.Second)
	c.hold()
	c.note(doubtful(c.cutOff, c.victim, c.remembers), "killing %v and %v", c.remembers, c.victim)
	c.remembers.Kill()
	c.victim.Kill()
	harm := down(c.cutOff, c.victim, c.remembers)
	c.note(harm, "killed both")
	return harm
}

// reunite leaves the victim alone with the peer that was cut off, and only then brings the other back.
func (c *corner) reunite(harm history.Harm) {
	harm.Down, harm.Doubtful = []string{c.remembers.Addr}, []string{c.victim.Addr}
	c.note(harm, "%v is reconnected, and %v starts", c.cutOff, c.victim)
	c.lift()
	c.must(c.victim.Start())
	time.Sleep(c.between(3*time.Second, 5*time.Second))
	c.startLeaving(doubtful(c.victim), c.remembers)
	c.hold()
}

// noMajority has the record show the link between the two as cut: it works, but must be of no use.
func (c *corner) noMajority() history.Harm {
	return history.Harm{Cut: []history.Pair{{c.victim.Addr, c.cutOff.Addr}}}
}
