package nemesis

import (
	"slices"
	"syscall"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/network"
)

// cutPower is silent: the neighbours' connections are not closed, and their packets just vanish.
func cutPower(t *turn) {
	t.note(doubtful(t.victim), "%v is about to lose power", t.victim)
	t.widenUnsyncedWindow(t.victim)
	lift := t.apply(bothWays(t.alone(), t.others()), network.Rule{LossPercent: 100})
	t.powerCycle(t.victim)
	t.hold()
	lift()
	t.start(t.victim)
}

// cutAllPower keeps the victim off at first. With `stamp_dir`, the others must resume without it. Otherwise
// its shards must wait, and the power is cut twice: once they wait for the victim, and once for `vouch`.
func cutAllPower(t *turn) {
	members := t.Cluster.Members
	t.widenUnsyncedWindow(members...)
	t.powerCycle(members...)
	if !slices.ContainsFunc(members, func(node *cluster.Node) bool { return !node.HasStampDir() }) {
		t.startAllButVictimFirst()
		return
	}
	t.waitWithoutVictim()
	t.start(t.victim)
	t.hold()

	t.widenUnsyncedWindow(members...)
	t.powerCycle(members...)
	t.waitWithoutVictim()
	t.vouchFor(t.others(), down(t.victim))
	t.hold()
	t.start(t.victim)
}

// cutPowerInRecovery may begin with a plain crash, after which recovery reads bytes that only the
// page cache holds, and must not rely on them.
func cutPowerInRecovery(t *turn) {
	nodes := oneOf(t, t.alone(), t.Cluster.Members, t.Cluster.Members)
	t.widenUnsyncedWindow(nodes...)
	oneOf(t, t.kill, t.powerCycle)(nodes...)
	for range 1 + t.dice.IntN(3) {
		for _, node := range nodes {
			node.Disk.SetHealth(disk.Health{FlushDelay: t.between(0, 10*time.Millisecond)})
		}
		t.startLeaving(doubtful(nodes...), nodes...)
		time.Sleep(t.between(0, oneOf(t, 100*time.Millisecond, 400*time.Millisecond, 1500*time.Millisecond)))
		t.powerCycle(nodes...)
	}
	t.start(nodes...)
}

// widenUnsyncedWindow slows the disks, so that the next cut is likely to fall inside a sync.
func (t *turn) widenUnsyncedWindow(nodes ...*cluster.Node) {
	for _, node := range nodes {
		node.Disk.SetHealth(disk.Health{FlushDelay: t.between(0, 40*time.Millisecond)})
	}
	time.Sleep(t.between(100*time.Millisecond, 300*time.Millisecond))
}

// powerCycle stops the nodes at one instant, and leaves them with only what their drives had made safe.
func (t *turn) powerCycle(nodes ...*cluster.Node) {
	t.note(doubtful(nodes...), "cutting the power of %v", nodes)
	t.losePower(nodes...)
	t.note(down(nodes...), "%v lost power", nodes)
}

// losePower leaves it to the caller to note the harm.
func (t *turn) losePower(nodes ...*cluster.Node) {
	var disks []*disk.Volume
	for _, node := range nodes {
		disks = append(disks, node.Disks()...)
	}
	for _, volume := range disks {
		volume.SetHealth(disk.Health{Hung: true})
	}
	for _, node := range nodes {
		node.Signal(syscall.SIGKILL)
	}
	// Every drive must run again before anything is waited for. A process cannot die while it waits
	// for its own, and if anyone on the machine calls sync(), no mount ends while any drive hangs.
	images := make([]disk.Image, len(disks))
	for i, volume := range disks {
		images[i] = volume.AfterPowerCut()
		volume.SetHealth(disk.Health{})
	}
	for _, node := range nodes {
		node.Kill()
		t.must(node.LoseMemory())
		t.rebooted(node)
	}
	for i, volume := range disks {
		t.must(volume.Boot(images[i]))
	}
}
