package nemesis

// Images of a node that nobody in reach can expose, under the default settings.

import (
	"syscall"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/network"
)

// bootOldImage stops one node, images the victim's machine, lets it and a third take writes, stops both,
// and boots the image beside the first. Those two hold the very bytes that they would had nothing been written.
func bootOldImage(t *turn) {
	t.loseTheLastWrites(true, func(c *corner) {
		// In a larger cluster, or with a `stamp_dir`, the image is exposed, and vouching is no way out.
		if len(t.Cluster.Members) == 3 && !t.victim.HasStampDir() {
			t.expectRefusalNaming(c.remembers, t.victim)
		} else {
			time.Sleep(4 * time.Second)
		}
	})
}

// mountOldVolume does the same with no reboot. The stamp in memory then knows better, even than an operator.
func mountOldVolume(t *turn) {
	t.loseTheLastWrites(false, func(*corner) {
		time.Sleep(2 * time.Second)
		said, err := t.vouch(t.victim)
		t.mention("vouch said %.300q (error: %v)", said, err)
		time.Sleep(3 * time.Second)
	})
}

func (t *turn) loseTheLastWrites(reboots bool, meanwhile func(*corner)) {
	others := t.others()
	c := &corner{turn: t, cutOff: others[0], remembers: others[1]}
	t.kill(c.cutOff)
	t.hold()
	image := t.victim.Disk.AfterPowerCut()
	c.killTheOtherTwo()
	if reboots {
		t.rollBack(t.victim, image)
	} else {
		t.must(t.victim.Disk.Boot(image))
	}
	harm := c.noMajority()
	harm.Down, harm.Doubtful = []string{c.remembers.Addr}, []string{t.victim.Addr}
	t.startLeaving(harm, t.victim, c.cutOff)
	meanwhile(c)
	t.startLeaving(doubtful(t.victim), c.remembers)
	t.hold()
}

// clonePausedNode starts an image of a paused node under its address, and wakes the original with one
// peer while the clone has the other. The cut falls before the clone starts, as it is confirmed, and well after.
func clonePausedNode(t *turn) {
	t.wakeBesideClone(0)
	for _, within := range []time.Duration{time.Second, 4 * time.Second} {
		t.awaitWhole()
		t.wakeBesideClone(t.between(within/8, within))
	}
}

func (t *turn) wakeBesideClone(cutAfter time.Duration) {
	clone, others := t.Cluster.Spare, t.others()
	cloneSide, originalSide := []*cluster.Node{clone, others[0]}, append([]*cluster.Node{t.victim}, others[1:]...)
	t.note(doubtful(t.victim), "pausing %v", t.victim)
	t.victim.Pause()
	time.Sleep(t.between(time.Second, 2*time.Second))
	t.must(clone.RollBack(t.victim.Disk.AfterPowerCut()))
	clone.Join, clone.Advertise = cluster.Addrs(t.Cluster.Members), t.victim.Addr
	clone.MayExit(true)

	// Either side may serve, whichever the peers have chosen. The answers show if both do.
	harm := doubtful(t.victim, others[0])
	if cutAfter > 0 {
		t.note(doubtful(t.victim), "%v starts as %v, %v before the cut", clone, t.victim, cutAfter)
		t.must(clone.Start())
		time.Sleep(cutAfter)
	}
	t.note(harm, "cutting %v from %v", cloneSide, originalSide)
	lift := t.apply(bothWays(cloneSide, originalSide), network.Rule{LossPercent: 100})
	if cutAfter == 0 { // The clone has met one peer at most, so it is the original that must serve.
		t.must(clone.Start())
		time.Sleep(3 * time.Second)
		harm = doubtful(others[0])
	}
	t.victim.Signal(syscall.SIGCONT)
	t.note(harm, "%v is awake", t.victim)
	time.Sleep(3 * time.Second)
	t.hold()

	clone.Kill()
	clone.MayExit(false)
	clone.Advertise = ""
	clone.NewSuspicion() // It had cause.
	t.wipe(clone)
	lift()
	t.note(doubtful(t.victim), "the clone has gone, and the cut is mended")
	t.hold()
	t.awaitWhole()
	t.note(history.Harm{}, "every shard is whole")
}
