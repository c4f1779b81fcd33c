package nemesis

// A standby region, by docs/operating/regions.md. Each fault sets one up on three further machines, and gives it up again.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"flotilla/faults/api"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

// standbyRegion harms the far region and its link, for which nothing at home may wait. The regions then change places
// and change back, with crashes while the shards move.
func standbyRegion(t *turn) {
	home, far := t.addStandbyRegion()
	t.partition(bothWays(home, far), func() {
		t.hold()
		harm, node := t.currentCondition().Harm, oneOf(t, home...)
		harm.Doubtful = []string{node.Addr}
		t.note(harm, "killing %v", node)
		node.Kill()
		harm.Doubtful, harm.Down = nil, harm.Doubtful
		t.note(harm, "killed %v", node)
		t.hold()
		harm.Down = nil
		t.startLeaving(harm, node)
	})
	t.awaitFarCopies()
	for _, fault := range shuffled(t.dice, []func(*turn){pause, cutPower, emptyDisk}) {
		t.victim = oneOf(t, far...)
		fault(t)
		t.awaitFarCopies()
	}
	t.excuseAll()
	t.changePlaces(home, t.maybeCrashSomeone)
	t.changePlaces(far, t.cutSomeoneOff)
	t.giveUpStandbyRegion(home, far)
}

// promoteAndFailBack loses the home region, and gives its machines back empty. The recorded clients pause from before
// the loss until the promotion, so the far region must hold all that they were told.
func promoteAndFailBack(t *turn) {
	home, far := t.addStandbyRegion()
	harm := doubtful(t.Cluster.Members...)
	t.maybeCrashSomeone()
	t.note(harm, "suspending the clients")
	resume := sync.OnceFunc(t.Load.Suspend())
	defer resume()
	t.awaitFarCopies()
	if _, err := t.Cluster.CommandAt(cluster.Addrs(far), "promote", "--accept-data-loss"); err == nil {
		t.Load.Lapse("promote went ahead while the home region was alive")
		t.must(errLapsed)
	}
	t.kill(home...)
	t.Cluster.Members = far
	t.note(harm, "promoting %v", far)
	t.promote(far)
	resume()
	t.failBack(home, far)
}

func (t *turn) promote(far []*cluster.Node) {
	t.await("promote to succeed", func() string { return complaint(t.Cluster.Promote()) })
	t.useName(t.Cluster.Name())
	t.must(t.Load.Refresh(far[0].Addr))
}

func (t *turn) failBack(home, far []*cluster.Node) {
	t.excuseAll()
	t.maybeCrashSomeone()

	for _, node := range home {
		t.recycle(node)
	}
	t.joinAsStandby(home)
	t.changePlaces(far, t.maybeCrashSomeone)
	t.giveUpStandbyRegion(home, far)
}

func (t *turn) addStandbyRegion() (home, far []*cluster.Node) {
	t.needRacks()
	home = slices.Clone(t.Cluster.Members)
	far, err := t.Cluster.FarMachines()
	t.must(err)
	t.joinAsStandby(far)
	return home, far
}

func (t *turn) needRacks() {
	if t.Cluster.Members[0].Rack() == "" {
		t.must(errors.New("it needs -rack-size 1"))
	}
}

func (t *turn) joinAsStandby(nodes []*cluster.Node) {
	t.setRacks("--standby", racksOf(nodes...))
	for _, node := range nodes {
		node.Join = cluster.Addrs(t.Cluster.Members)
	}
	t.Cluster.Members = slices.Concat(t.Cluster.Members, nodes)
	t.start(nodes...)
	t.awaitFarCopies()
}

// changePlaces makes a standby region of the nodes that have the voters now.
func (t *turn) changePlaces(standby []*cluster.Node, meanwhile func()) {
	t.setRacks("--standby", racksOf(standby...))
	meanwhile()
	t.awaitFarCopies()
	for shard := range t.Load.Shards() {
		if voters := t.Load.Replicas(shard); slices.ContainsFunc(standby, func(n *cluster.Node) bool { return slices.Contains(voters, n.Addr) }) {
			t.Load.Lapse(fmt.Sprintf("shard %d votes on %v, though the standby region is %v", shard, voters, standby))
		}
	}
}

func (t *turn) giveUpStandbyRegion(home, far []*cluster.Node) {
	for _, node := range far {
		node.MayExit(true)
		t.change(api.ChangeNodesRequest_DECOMMISSION, node)
	}
	t.Cluster.Members, t.victim = home, home[0]
	t.excuseAll()
	for _, node := range far {
		node.Kill()
		node.MayExit(false)
		t.recycle(node)
	}
	for _, node := range home {
		node.Join = cluster.Addrs(home)
	}
	t.setRacks("--no-standby")
}

// awaitFarCopies waits until the cluster is whole, and every far copy has been within a second of its leader for two.
func (t *turn) awaitFarCopies() {
	t.awaitWhole()
	lastAmiss := time.Now()
	t.await("no far copy to be behind", func() string {
		status, err := t.status(t.Cluster.Members[0].Addr)
		if standby := status.GetStandby(); standby == nil || standby.LagMs == nil || standby.ShardsBehind > 0 || standby.GetLagMs() > 1000 || !t.isWhole(status) {
			lastAmiss = time.Now()
		}
		if time.Since(lastAmiss) < 2*time.Second {
			return fmt.Sprintf("the status is %v (error: %v)", status, err)
		}
		return ""
	})
}

func (t *turn) setRacks(flags ...string) {
	t.note(history.Harm{}, "racks %v", flags)
	t.await(fmt.Sprint("racks ", flags), func() string {
		_, err := t.Cluster.Command(append([]string{"racks"}, flags...)...)
		return complaint(err)
	})
}

func racksOf(nodes ...*cluster.Node) string {
	racks := make([]string, len(nodes))
	for i, node := range nodes {
		racks[i] = node.Rack()
	}
	return strings.Join(racks, ",")
}

func complaint(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
