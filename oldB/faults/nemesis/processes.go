package nemesis

import (
	"fmt"
	"syscall"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

func kill(t *turn) {
	t.kill(t.victim)
	t.hold()
	t.start(t.victim)
}

func killAll(t *turn) {
	t.kill(t.Cluster.Members...)
	t.startAllButVictimFirst()
}

func terminate(t *turn) {
	t.stopCleanly()
	t.hold()
	t.start(t.victim)
}

func (t *turn) stopCleanly() {
	t.awaitAnswer(t.victim) // A process that has only just started cannot have set up its signals.
	t.note(doubtful(t.victim), "SIGTERM to %v", t.victim)
	if !t.victim.Terminate(patience) {
		t.Load.Lapse(fmt.Sprintf("%v did not end with status 0 on SIGTERM", t.victim))
	}
	t.note(down(t.victim), "%v has ended", t.victim)
}

func pause(t *turn) {
	t.note(doubtful(t.victim), "pausing %v", t.victim)
	t.victim.Pause()
	t.note(down(t.victim), "%v is paused", t.victim)
	t.hold()
	t.note(doubtful(t.victim), "waking %v", t.victim)
	t.victim.Signal(syscall.SIGCONT)
	t.note(history.Harm{}, "%v is awake", t.victim)
}

// stepClock counts as no harm at all: one wrong clock may not even cost time.
func stepClock(t *turn) {
	offset := oneOf(t, 5*time.Second, 2*time.Minute, time.Hour, 400*24*time.Hour) * oneOf[time.Duration](t, 1, -1)
	t.note(history.Harm{}, "%v's clock is off by %v", t.victim, offset)
	t.must(t.victim.StepClock(offset))
	time.Sleep(2 * time.Second)
	t.hold()
	t.must(t.victim.StepClock(0))
	time.Sleep(2 * time.Second) // Until the node has noticed, no other clock may go wrong.
	t.note(history.Harm{}, "%v's clock is right", t.victim)
}

// stepMostClocks leaves one clock right, so that every shard has a majority of wrong ones.
func stepMostClocks(t *turn) { t.stepClocksTogether(t.others()) }

func stepAllClocks(t *turn) { t.stepClocksTogether(t.Cluster.Members) }

// stepClocksTogether is a bad time server. Clocks that are ahead may not even cost time. Those that
// are behind may refuse the clients' ids, but only until they are right again.
func (t *turn) stepClocksTogether(nodes []*cluster.Node) {
	size := oneOf(t, 11*time.Minute, 24*time.Hour, 400*24*time.Hour, 9000*24*time.Hour)
	for _, offset := range shuffled(t.dice, []time.Duration{size, -size}) {
		harm := history.Harm{}
		if offset < 0 {
			harm = doubtful(nodes...)
			harm.ClocksBehind = true
		}
		t.note(harm, "the clocks of %v are off by %v", nodes, offset)
		t.stepClocks(nodes, offset)
		t.hold()
		t.stepClocks(nodes, 0)
		t.note(history.Harm{}, "the clocks of %v are right", nodes)
		t.hold()
	}
}

// scatterClocks gives each node a wrong clock of its own, and crashes nodes meanwhile, so that they
// start and take over with it. As long as none is behind, that may cost no more time than the crashes.
func scatterClocks(t *turn) {
	members, signs, harm := t.Cluster.Members, []time.Duration{1}, history.Harm{}
	if t.coin() {
		signs, harm = append(signs, -1), doubtful(members...)
		harm.ClocksBehind = true
	}
	crashing := t.newTurn(t.name, t.victim)
	for range 2 {
		t.note(harm, "scattering the clocks")
		for _, node := range members {
			offset := oneOf(t, 0, 45*time.Second, 11*time.Minute, 13*time.Hour, 400*24*time.Hour) * oneOf(t, signs...)
			t.note(harm, "%v's clock is off by %v", node, offset)
			t.must(node.StepClock(offset))
		}
		time.Sleep(2 * time.Second)
		crashing.victim = oneOf(t, members...)
		t.must(crashing.play(oneOf(t, kill, killAll, cutAllPower)))
		t.hold()
	}
	t.stepClocks(members, 0)
	t.note(history.Harm{}, "the clocks are right")
	t.hold()
}

// stepClocks returns once the nodes have noticed.
func (t *turn) stepClocks(nodes []*cluster.Node, offset time.Duration) {
	for _, node := range nodes {
		t.must(node.StepClock(offset))
	}
	time.Sleep(2 * time.Second)
}

func (t *turn) kill(nodes ...*cluster.Node) {
	t.note(doubtful(nodes...), "killing %v", nodes)
	for _, node := range nodes {
		node.Signal(syscall.SIGKILL)
	}
	for _, node := range nodes {
		node.Kill()
	}
	t.note(down(nodes...), "killed %v", nodes)
}

// start ends this turn's harm: from now on the nodes count toward a majority.
func (t *turn) start(nodes ...*cluster.Node) { t.startLeaving(history.Harm{}, nodes...) }

func (t *turn) startLeaving(remaining history.Harm, nodes ...*cluster.Node) {
	meanwhile := remaining
	meanwhile.Doubtful = append(cluster.Addrs(nodes), remaining.Doubtful...)
	t.note(meanwhile, "starting %v", nodes)
	for _, node := range nodes {
		t.must(node.Start())
	}
	t.note(remaining, "started %v", nodes)
}

// startAllButVictimFirst shows that any two replicas resume a shard, with all its writes, without the third.
func (t *turn) startAllButVictimFirst() {
	t.startLeaving(down(t.victim), t.others()...)
	t.hold()
	t.start(t.victim)
}

func (t *turn) awaitAnswer(node *cluster.Node) {
	t.await(node.Name+" to answer", func() string {
		t.must(node.Start())
		if err := t.Load.Refresh(node.Addr); err != nil {
			return err.Error()
		}
		return ""
	})
}
