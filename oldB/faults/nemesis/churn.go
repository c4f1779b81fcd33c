package nemesis

import (
	"syscall"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
	"flotilla/faults/network"
)

// churn harms one node after another and never waits for the cluster, while links are slow and each disk
// syncs at its own pace. So leaders fall with entries half replicated, and followers while they catch up.
func churn(t *turn) {
	members := t.Cluster.Members
	harm := doubtful(members...)
	t.note(harm, "begins")
	t.Network.SetDelay(t.between(time.Millisecond, 20*time.Millisecond))
	liftDelay := t.apply(from(shuffled(t.dice, members)[:2], members), network.Rule{Delayed: true})
	undoLast := func() {}
	for range 12 {
		nodes := shuffled(t.dice, members)
		nodes[1].Disk.SetHealth(disk.Health{FlushDelay: t.between(0, oneOf(t, time.Millisecond, 150*time.Millisecond))})
		undo := t.harmBriefly(harm, nodes[0], nodes[1:])
		time.Sleep(t.between(0, 100*time.Millisecond))
		undoLast()
		undoLast = undo
		time.Sleep(t.between(0, oneOf(t, 200*time.Millisecond, 1500*time.Millisecond)))
	}
	undoLast()
	liftDelay()
	for _, node := range members {
		node.Disk.SetHealth(disk.Health{})
	}
	t.note(history.Harm{}, "ended")
	t.hold()
}

func (t *turn) harmBriefly(harm history.Harm, node *cluster.Node, others []*cluster.Node) (undo func()) {
	alone, restart := []*cluster.Node{node}, func() { t.must(node.Start()) }
	switch how := oneOf(t, "kill", "power", "pause", "cut", "reset"); how {
	case "kill":
		t.note(harm, "killing %v", node)
		node.Kill()
		return restart
	case "power":
		t.powerCycleAside(node)
		return restart
	case "pause":
		t.note(harm, "pausing %v", node)
		node.Signal(syscall.SIGSTOP)
		return func() { node.Signal(syscall.SIGCONT) }
	default:
		cut := oneOf(t, bothWays(alone, others), from(alone, others), from(others, alone), bothWays(alone, others[:1]))
		t.note(harm, "%s on %v", how, cut)
		return t.apply(cut, network.Rule{LossPercent: 100, Reset: how == "reset"})
	}
}

// powerCycleAside takes a turn of its own, so as not to replace this turn's harm in the record.
func (t *turn) powerCycleAside(node *cluster.Node) {
	cutting := t.newTurn(t.name, node)
	t.must(cutting.play(func(t *turn) {
		t.powerCycle(node)
		t.note(history.Harm{}, "%v may start", node)
	}))
}
