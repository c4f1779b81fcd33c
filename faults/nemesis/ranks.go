package nemesis

// Ranked racks and weights, by docs/operating/placement.md.

import (
	"fmt"

	"flotilla/faults/cluster"
)

// ranksAndWeights keeps all leaders on the victim, and then has it fail in turn. Only the second rack may stand in, and
// it must give every shard back. A node that weighs far less than the others then joins and leaves.
func ranksAndWeights(t *turn) {
	t.needRacks()
	if len(t.Cluster.Members) != 3 {
		return // Only with three nodes has every rack a replica of every shard.
	}
	second := t.others()[0]
	t.setRacks("--lead", racksOf(t.victim), "--then", racksOf(second))
	t.awaitOnlyLeader(t.victim)
	t.kill(t.victim)
	t.hold()
	t.awaitOnlyLeader(second)
	t.start(t.victim)
	for _, fault := range []func(*turn){pause, isolate, terminate} {
		t.awaitOnlyLeader(t.victim)
		fault(t)
	}
	t.awaitOnlyLeader(t.victim)
	t.setRacks("--no-ranks")

	light := t.Cluster.Spare
	light.Flags = []string{"--weight", "0.5"}
	t.admitSpare(t.maybeCrashSomeone)
	// Of the three replicas of each shard it should have a seventh, where an even share is a quarter.
	if held, shards := t.statusOf(light).GetReplicas(), t.Load.Shards(); held == 0 || held > 3*shards/7+1 {
		t.Load.Lapse(fmt.Sprintf("%v has half the weight of the other three, and %d replicas of %d shards", light, held, shards))
	}
	t.victim, light.Flags = light, nil
	t.decommissionVictim(t.cutSomeoneOff)
}

func (t *turn) awaitOnlyLeader(node *cluster.Node) {
	t.await(fmt.Sprint(node, " to lead every shard"), func() string {
		status, err := t.status(node.Addr)
		for _, n := range status.GetNodes() {
			if n.Addr == node.Addr && n.Leaders == status.Shards {
				return ""
			}
		}
		return fmt.Sprintf("the status is %v (error: %v)", status, err)
	})
}
