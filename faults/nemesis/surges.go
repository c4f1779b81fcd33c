package nemesis

// Faults that strike in the middle of something large. They are judged on their answers, and on what follows them.

import (
	"syscall"
	"time"

	"flotilla/faults/history"
)

// writeStorm has the nodes stutter in turn, so that each meets a backlog of calls whose time is nearly up. Then one crashes.
func writeStorm(t *turn) {
	t.note(doubtful(t.Cluster.Members...), "begins")
	t.must(t.play(func(t *turn) {
		defer t.Load.Storm(600)()
		for range 20 {
			node := oneOf(t, t.Cluster.Members...)
			node.Pause()
			time.Sleep(t.between(20*time.Millisecond, 300*time.Millisecond))
			node.Signal(syscall.SIGCONT)
			time.Sleep(t.between(0, 200*time.Millisecond))
		}
		t.victim.Kill()
		t.must(t.victim.Start())
		time.Sleep(time.Second)
	}))
	t.note(history.Harm{}, "ended")
	t.hold()
}

// crowdedIDs crashes every node soon after the writes, so that their late retries must be answered from the disks.
func crowdedIDs(t *turn) {
	t.note(doubtful(t.Cluster.Members...), "begins")
	stop := t.Load.WriteByCoarseClock(100)
	time.Sleep(5 * time.Second)
	stop()
	t.note(history.Harm{}, "ended")
	t.hold()
	killAll(t)
}

// largeInChurn narrows the links, so that several large values are always half sent when a fault of `churn` strikes.
func largeInChurn(t *turn) {
	members, mbit := t.Cluster.Members, oneOf(t, 40, 80, 160)
	t.note(doubtful(members...), "the links share %d Mbit/s", mbit)
	lift, err := t.Network.Limit(from(members, members).addresses(), 1000*mbit)
	t.must(err)
	stop := t.Load.WriteLargeValues(4)
	time.Sleep(2 * time.Second)
	err = t.newTurn(t.name, nil).play(churn)
	stop()
	t.must(lift())
	t.must(err)
	t.note(history.Harm{}, "the links are wide again")
	t.hold()
}

// refillInChurn refills each disk in turn, slowly, while its node and the senders crash, pause and are cut off.
// All that is read back in the end has thus been through such a copy.
func refillInChurn(t *turn) {
	members := t.Cluster.Members
	harm := doubtful(members...)
	t.note(harm, "begins")
	stop := t.Load.WriteLargeValues(8)
	time.Sleep(2 * time.Second)
	stop()
	t.mayVouch = true
	for _, t.victim = range shuffled(t.dice, members) {
		t.note(harm, "emptying %v", t.victim)
		t.victim.Kill()
		t.wipe(t.victim)
		t.victim.Settings = oneOf(t, "catch_up_rate = \"4 MiB\"\n", "catch_up_rate = \"16 MiB\"\n")
		t.must(t.victim.Start())
		for range 6 {
			time.Sleep(t.between(300*time.Millisecond, 2*time.Second))
			nodes := shuffled(t.dice, members)
			undo := t.harmBriefly(harm, nodes[0], nodes[1:])
			time.Sleep(t.between(0, time.Second))
			undo()
		}
		t.victim.Kill()
		t.victim.Settings = ""
		t.must(t.victim.Start())
		t.awaitWhole()
		t.victim.NewSuspicion() // It had cause.
	}
}
