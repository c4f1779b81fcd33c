package nemesis

import (
	"fmt"
	"time"

	"flotilla/faults/history"
	"flotilla/faults/network"
)

const (
	slowFor = 10 * time.Second
	// With fewer, a node's count of leaders says little, and it may have too few writes to find itself slow.
	shardsToCount = 32
)

// slowNode delays all of one node's links for long enough that it gives leadership away.
// Half the time another node then dies, which leaves the slow one in some shards' only majority.
func slowNode(t *turn) {
	t.awaitShare("to lead its share", true)
	latency := t.between(40*time.Millisecond, 100*time.Millisecond)
	t.Network.SetDelay(latency)
	t.note(history.Harm{}, "%v more to and from %v, which leads %d", latency, t.victim, t.leaders())
	lift := t.apply(bothWays(t.alone(), t.others()), network.Rule{Delayed: true})
	time.Sleep(slowFor)
	t.awaitShare("to give leadership away", false)
	t.note(history.Harm{}, "%v leads %d", t.victim, t.leaders())
	if other := t.others()[0]; t.coin() {
		t.kill(other)
		t.hold()
		t.start(other)
	}
	t.hold()
	lift()
	t.note(history.Harm{}, "ended")
	t.awaitShare("to take leadership back", true)
}

// awaitShare waits until the victim leads three quarters of an even share of the shards, or until it does not.
func (t *turn) awaitShare(goal string, wanted bool) {
	shards, nodes := int(t.Load.Shards()), len(t.Cluster.Members)
	if shards < shardsToCount {
		return
	}
	t.await(t.victim.Name+" "+goal, func() string {
		status := t.statusOf(t.victim)
		if hasShare := 4*nodes*int(status.GetLeaders()) >= 3*shards; !status.GetUp() || hasShare != wanted {
			return fmt.Sprintf("of %d shards on %d nodes, it has %v", shards, nodes, status)
		}
		return ""
	})
}

func (t *turn) leaders() uint32 { return t.statusOf(t.victim).GetLeaders() }
