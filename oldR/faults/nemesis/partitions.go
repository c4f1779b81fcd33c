package nemesis

// Only links between nodes are harmed. Clients reach every node throughout, cut off or not.

import (
	"fmt"
	"slices"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/network"
)

// links are directions between nodes.
type links [][2]*cluster.Node

func from(senders, receivers []*cluster.Node) (all links) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				all = append(all, [2]*cluster.Node{sender, receiver})
			}
		}
	}
	return all
}

func bothWays(a, b []*cluster.Node) links { return append(from(a, b), from(b, a)...) }

func (l links) pairs() (pairs []history.Pair) {
	for _, link := range l {
		pairs = append(pairs, history.Pair{link[0].Addr, link[1].Addr})
	}
	return pairs
}

func (l links) addresses() (all []network.Link) {
	for _, link := range l {
		all = append(all, network.Link{From: link[0].IP, To: link[1].IP})
	}
	return all
}

func (t *turn) alone() []*cluster.Node { return []*cluster.Node{t.victim} }

func isolate(t *turn) { t.partition(bothWays(t.alone(), t.others()), t.hold) }

// isolateAndSurvey checks the partitions themselves: no node's status may see across one.
func isolateAndSurvey(t *turn) {
	t.awaitWhole()
	others := t.others()
	t.partition(bothWays(t.alone(), others), func() {
		for _, asked := range []*cluster.Node{t.victim, others[0]} {
			status, err := t.status(asked.Addr)
			t.must(err)
			for _, node := range status.Nodes {
				if node.Up && (node.Addr == t.victim.Addr) != (asked == t.victim) {
					t.must(fmt.Errorf("%v heard from %s across the cut", asked, node.Addr))
				}
			}
		}
	})
}

// split makes two sides, or leaves every node alone.
func split(t *turn) {
	nodes := append(t.others(), t.victim)
	half := len(nodes) / 2
	t.partition(oneOf(t, bothWays(nodes[:half], nodes[half:]), from(nodes, nodes)), t.hold)
}

// partitionPartly cuts one link, or all of the victim's but one, or all but the victim's.
func partitionPartly(t *turn) {
	others := t.others()
	t.partition(oneOf(t, bothWays(t.alone(), others[:1]), bothWays(t.alone(), others[1:]), from(others, others)), t.hold)
}

func partitionOneWay(t *turn) {
	others := t.others()
	others = others[:oneOf(t, 1, len(others), len(others))]
	t.partition(oneOf(t, from(t.alone(), others), from(others, t.alone())), t.hold)
}

// flap cuts the victim off again and again, for about as long as it takes to be suspected.
// That is one failure, and it goes on until each shard with a majority has served, or has clearly broken its promise to.
func flap(t *turn) {
	poor := bothWays(t.alone(), t.Cluster.Members).pairs()
	t.note(history.Harm{Poor: poor}, "%v comes and goes", t.victim)
	t.continues = true
	defer func() { t.continues = false }()
	cutBriefly := func() {
		t.partition(bothWays(t.alone(), t.others()), func() { time.Sleep(t.between(0, 1200*time.Millisecond)) })
		time.Sleep(t.between(0, 400*time.Millisecond))
	}
	began := t.Load.Now()
	for range 3 + t.dice.IntN(3) {
		cutBriefly()
	}
	for since := max(began, t.Load.Now()-time.Second); t.Load.Now() < since+check.ResumeWithin+time.Second; cutBriefly() {
		harm := t.currentCondition().Harm
		harm.Poor = slices.Concat(harm.Poor, poor)
		if len(t.waitingShards(harm, since)) == 0 {
			return
		}
	}
}

// delay counts as no harm: the links are slow, but connected.
func delay(t *turn) {
	latency := t.between(5*time.Millisecond, 80*time.Millisecond)
	slow := oneOf(t, bothWays(t.alone(), t.others()), from(t.Cluster.Members, t.Cluster.Members))
	t.Network.SetDelay(latency)
	t.note(history.Harm{}, "%v more on %v", latency, slow)
	lift := t.apply(slow, network.Rule{Delayed: true})
	t.hold()
	lift()
	t.note(history.Harm{}, "ended")
}

func losePackets(t *turn) {
	lossy := bothWays(t.alone(), t.others())
	rule := network.Rule{LossPercent: oneOf(t, 2, 10, 30), Reset: t.coin()}
	t.note(history.Harm{Poor: lossy.pairs()}, "%d%% on %v, resetting connections: %t", rule.LossPercent, lossy, rule.Reset)
	lift := t.apply(lossy, rule)
	t.hold()
	lift()
	t.note(history.Harm{}, "ended")
}

// partition cuts links for a while. A link that is cut one way is of no use to a quorum either.
func (t *turn) partition(cut links, meanwhile func()) {
	t.note(history.Harm{Poor: cut.pairs()}, "cutting %v", cut)
	lift := t.apply(cut, network.Rule{LossPercent: 100})
	t.note(history.Harm{Cut: cut.pairs()}, "cut %v", cut)
	meanwhile()
	t.note(history.Harm{Poor: cut.pairs()}, "mending")
	lift()
	t.note(history.Harm{}, "mended")
}

func (t *turn) apply(spoiled links, rule network.Rule) (lift func()) {
	rule.Links = spoiled.addresses()
	undo, err := t.Network.Apply(rule)
	t.must(err)
	return func() { t.must(undo()) }
}
