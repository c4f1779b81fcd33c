package nemesis

// A node that has lost its disk, or given it up, confirms nobody. So a rebooted peer waits for `vouch`.

import (
	"slices"
	"time"

	"flotilla/faults/api"
	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
)

// rebootBesideEmptied reboots the victim while another node is emptied. The shards that they share must refuse and
// say why, until the victim is vouched for. With a `stamp_dir`, or after a mere kill, they must serve at once.
func rebootBesideEmptied(t *turn) {
	for _, reboots := range []bool{true, false} {
		others := t.others()
		emptied := others[0]
		t.kill(emptied)
		t.hold()
		t.wipe(emptied)
		t.note(doubtful(emptied, t.victim), "stopping %v too", t.victim)
		if t.victim.Kill(); reboots {
			t.losePower(t.victim)
		}
		if !reboots || t.victim.HasStampDir() {
			t.startLeaving(doubtful(emptied), emptied, t.victim)
		} else {
			waiting := down(emptied)
			for _, peer := range others[1:] { // These links work, but must be of no use.
				waiting.Cut = append(waiting.Cut, history.Pair{t.victim.Addr, peer.Addr})
			}
			t.startLeaving(waiting, emptied, t.victim)
			t.expectRefusalNaming(emptied, t.victim)
			t.hold()
			t.vouchFor(t.alone(), doubtful(emptied))
		}
		t.hold()
		t.awaitWhole()
		emptied.NewSuspicion() // It had cause.
	}
}

// oldImageAfterMove leaves a shard's three former nodes alone with their old map, after it has moved to the spare:
// one missed the move, one is emptied, and one boots an image from before. Nothing may be answered, even once the
// honest one is vouched for. No unaided cluster gets over two such disks, so the true ones are then put back.
func oldImageAfterMove(t *turn) {
	missed, forgetful, joiner := t.victim, t.others(), t.Cluster.Spare
	former := t.Cluster.Members
	t.kill(missed)
	t.hold()
	old := map[*cluster.Node]disk.Image{}
	for _, node := range forgetful {
		old[node] = node.Disk.AfterPowerCut()
	}
	joiner.Join = cluster.Addrs(former)
	t.Cluster.Members = append(slices.Clip(former), joiner)
	t.startLeaving(doubtful(missed, joiner), joiner)
	time.Sleep(6 * time.Second)
	t.mention("%v holds %d replicas", joiner, t.replicasOn(joiner, forgetful[0]))

	t.kill(t.Cluster.Members...)
	putBack := t.imageAllDisks()
	for i, rolledBack := range forgetful[:2] {
		t.rollBack(rolledBack, old[rolledBack])
		t.wipe(forgetful[1-i])
		t.must(forgetful[1-i].Replace())
		t.startLeaving(down(t.Cluster.Members...), missed, forgetful[0], forgetful[1])
		time.Sleep(2 * time.Second)
		said, err := t.vouch(missed)
		t.mention("vouch said %.300q (error: %v)", said, err)
		time.Sleep(4 * time.Second)
		t.kill(t.Cluster.Members...)
		putBack()
	}
	t.start(t.Cluster.Members...)
	t.hold()
	t.excuseAll()
	t.decommissionVictim(func() {})
}

func (t *turn) replicasOn(node, asked *cluster.Node) uint32 {
	status, _ := t.status(asked.Addr)
	for _, n := range status.GetNodes() {
		if n.Addr == node.Addr {
			return n.Replicas
		}
	}
	return 0
}

// imageAllDisks returns what makes it as if the stopped members had lost power now, and not run since.
func (t *turn) imageAllDisks() (putBack func()) {
	images := map[*disk.Volume]disk.Image{}
	for _, node := range t.Cluster.Members {
		for _, volume := range node.Disks() {
			images[volume] = volume.AfterPowerCut()
		}
	}
	return func() {
		for volume, image := range images {
			t.must(volume.Boot(image))
		}
		for _, node := range t.Cluster.Members {
			t.must(node.Replace())
			t.rebooted(node)
		}
	}
}

// vouchBesideVictim is the operator of a cluster whose only bad disk is the victim's. It vouches for another
// node only while that has truly rebooted, and `status` says that it waits for the emptied victim.
func (t *turn) vouchBesideVictim(status *api.ClusterStatus) {
	for node := range t.unprovedNodes() {
		waits := func(n *api.NodeStatus) bool {
			return n.Addr == node.Addr && slices.Contains(n.WaitsForEmptied, t.Load.NodeID(t.victim.Addr))
		}
		if slices.ContainsFunc(status.GetNodes(), waits) {
			said, err := t.vouch(node)
			t.mention("%v waits for the emptied %v, and vouch said %.300q (error: %v)", node, t.victim, said, err)
		}
	}
}
