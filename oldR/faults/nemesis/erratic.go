package nemesis

// Faults that come and go for a long time. Each is one condition in the record, so a shard must not go 5 s
// without a write at any point, however often the fault changes.

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
	"flotilla/faults/network"
)

const erraticFor = 12 * time.Second

// An ailment begins when it is called.
type ailment struct {
	name  string
	begin func() (end func())
}

// erraticNode leaves the other nodes sound, and gives the victim one or two ailments, steadily or on and off.
func erraticNode(t *turn) {
	t.awaitWhole()
	t.beErratic(t.victim, t.others())
	t.hold()
}

func (t *turn) beErratic(node *cluster.Node, others []*cluster.Node) {
	ofLinks, ofNode := t.linkAilment([]*cluster.Node{node}, oneOf(t, others, others, others[:1])), t.nodeAilment(node)
	t.comeAndGo(doubtful(node), oneOf(t, []ailment{ofLinks}, []ailment{ofNode}, []ailment{ofLinks, ofNode}))
}

// erraticPair harms two nodes. Shards that have only one of them must serve, so it needs five nodes to judge much.
func erraticPair(t *turn) {
	t.awaitWhole()
	others := t.others()
	second := others[0]
	ailments := []ailment{oneOf(t, t.linkAilment(t.alone(), others), t.nodeAilment(t.victim))}
	if t.coin() {
		t.note(doubtful(second), "%v is gone", second)
		defer t.sendAway(second, t.Cluster.Members)()
		second.Settings = ""
	} else {
		ailments = append(ailments, t.nodeAilment(second))
	}
	t.comeAndGo(doubtful(t.victim, second), ailments)
}

// erraticUnderBallast has large values written meanwhile, so that queues and budgets fill behind the victim.
func erraticUnderBallast(t *turn) {
	t.awaitWhole()
	others := t.others()
	var writing sync.WaitGroup
	until := time.Now().Add(erraticFor)
	for _, through := range others[:2] {
		writing.Go(func() {
			for time.Now().Before(until) {
				_ = client.Flood{Values: 24, ValueBytes: 256 << 10}.Fill(through.Addr, time.Second) // It may fail.
				time.Sleep(time.Second)
			}
		})
	}
	t.beErratic(t.victim, others)
	writing.Wait()
	t.hold()
}

// erraticLink spoils a single link, so that both of its ends still have a majority.
func erraticLink(t *turn) {
	t.awaitWhole()
	peer := t.others()[:1]
	t.comeAndGo(history.Harm{Poor: from(t.alone(), peer).pairs()}, []ailment{t.linkAilment(t.alone(), peer)})
	t.hold()
}

// sluggishMajority kills a node, when the rest are slow but well within every limit.
func sluggishMajority(t *turn) {
	t.awaitWhole()
	others := t.others()
	slow := others[:oneOf(t, 1, len(others))]
	flush, latency, loss := t.between(0, 150*time.Millisecond), t.between(0, 120*time.Millisecond), oneOf(t, 0, 0, 1, 2)
	t.note(history.Harm{}, "%v take %v to flush, and their links add %v and lose %d%%", slow, flush, latency, loss)
	t.Network.SetDelay(latency)
	lift := t.apply(bothWays(slow, others), network.Rule{Delayed: true, LossPercent: loss})
	for _, node := range slow {
		node.Disk.SetHealth(disk.Health{FlushDelay: flush})
	}
	time.Sleep(t.between(0, 6*time.Second))
	t.must(t.newTurn(t.name, t.victim).play(oneOf(t, kill, pause, isolate, terminate, cutPower)))
	t.outlastPromise()
	lift()
	for _, node := range slow {
		node.Disk.SetHealth(disk.Health{})
	}
	t.note(history.Harm{}, "ended")
}

func (t *turn) comeAndGo(harm history.Harm, ailments []ailment) {
	on := oneOf(t, 200*time.Millisecond, 600*time.Millisecond, time.Second, 2*time.Second, 4*time.Second, erraticFor)
	off := oneOf(t, 10*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond, 1500*time.Millisecond)
	var names []string
	for _, a := range ailments {
		names = append(names, a.name)
	}
	t.note(harm, "%v, for about %v at a time and %v apart", names, on, off)
	for until := time.Now().Add(erraticFor); time.Now().Before(until); time.Sleep(t.between(off/2, off)) {
		var ends []func()
		for _, a := range ailments {
			ends = append(ends, a.begin())
		}
		t.mention("on")
		time.Sleep(t.between(on*3/4, on))
		for _, end := range ends {
			end()
		}
		t.mention("off")
	}
	t.note(history.Harm{}, "ended")
}

func (t *turn) linkAilment(a, b []*cluster.Node) ailment {
	spoiled := oneOf(t, bothWays(a, b), from(a, b), from(b, a))
	switch oneOf(t, "loss", "loss", "delay", "rate") {
	case "loss":
		rule := network.Rule{LossPercent: oneOf(t, 5, 25, 50, 80, 100, 100), Reset: t.dice.IntN(4) == 0}
		name := fmt.Sprintf("%d%% lost on %v, resetting connections: %t", rule.LossPercent, spoiled, rule.Reset)
		return ailment{name, func() func() { return t.apply(spoiled, rule) }}
	case "delay":
		latency := t.between(150*time.Millisecond, oneOf(t, 600*time.Millisecond, 2*time.Second))
		return ailment{fmt.Sprintf("%v more on %v", latency, spoiled), func() func() {
			t.Network.SetDelay(latency)
			return t.apply(spoiled, network.Rule{Delayed: true})
		}}
	default:
		kbit := oneOf(t, 100, 500, 2000, 8000)
		return ailment{fmt.Sprintf("%d kbit/s on %v", kbit, spoiled), func() func() {
			lift, err := t.Network.Limit(spoiled.addresses(), kbit)
			t.must(err)
			return func() { t.must(lift()) }
		}}
	}
}

func (t *turn) nodeAilment(node *cluster.Node) ailment {
	switch oneOf(t, "pause", "kill", "disk", "disk") {
	case "pause":
		return ailment{node.Name + " is paused", func() func() {
			node.Signal(syscall.SIGSTOP)
			return func() { node.Signal(syscall.SIGCONT) }
		}}
	case "kill":
		return ailment{node.Name + " is killed", func() func() {
			node.Kill()
			return func() { t.must(node.Start()) }
		}}
	default:
		slow := t.between(300*time.Millisecond, 2500*time.Millisecond)
		health := oneOf(t, disk.Health{Hung: true}, disk.Health{FlushDelay: slow}, disk.Health{ReadDelay: slow})
		return ailment{fmt.Sprintf("%v's disk is %+v", node, health), func() func() {
			node.Disk.SetHealth(health)
			return func() { node.Disk.SetHealth(disk.Health{}) }
		}}
	}
}
