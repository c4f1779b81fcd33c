package nemesis

// Nodes that answer their neighbours, and do little else.

import (
	"fmt"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
	"flotilla/faults/network"
)

// outlastPromise holds a fault for long enough that a shard which it stalls has broken its promise.
func (t *turn) outlastPromise() {
	time.Sleep(check.ResumeWithin)
	t.hold()
}

// crawlingLink leaves the other nodes a sound majority, which must take over the victim's shards.
func crawlingLink(t *turn) {
	slow := from(t.alone(), t.others())
	kbit := oneOf(t, 500, 1000, 2000)
	t.note(history.Harm{Poor: slow.pairs()}, "%v sends %d kbit/s to its peers", t.victim, kbit)
	lift, err := t.Network.Limit(slow.addresses(), kbit)
	t.must(err)
	defer func() {
		t.must(lift())
		t.note(history.Harm{}, "ended")
	}()
	t.outlastPromise()
}

func lossyLink(t *turn) {
	lossy := bothWays(t.alone(), t.others())
	t.note(history.Harm{Poor: lossy.pairs()}, "15%% on %v", lossy)
	lift := t.apply(lossy, network.Rule{LossPercent: 15})
	t.outlastPromise()
	lift()
	t.note(history.Harm{}, "ended")
}

// slowVoter makes every election depend on syncs of over a second. They must end all the same.
func slowVoter(t *turn) {
	t.awaitWhole()
	dead := t.others()[0]
	t.note(doubtful(t.victim, dead), "%v takes 1.2 s to flush, and %v is killed", t.victim, dead)
	t.victim.Disk.SetHealth(disk.Health{FlushDelay: 1200 * time.Millisecond})
	defer t.victim.Disk.SetHealth(disk.Health{})
	dead.Kill()
	t.await("every shard to have a leader that has committed", func() string {
		status, err := t.status(t.victim.Addr)
		if err != nil || status.Leaderless > 0 {
			return fmt.Sprintf("%d have none (%v)", status.GetLeaderless(), err)
		}
		return ""
	})
	t.victim.Disk.SetHealth(disk.Health{})
	t.start(dead)
}

// slowApplier lets a follower's unapplied entries pile up, and then kills another node.
func slowApplier(t *turn) {
	t.awaitWhole()
	t.note(doubtful(t.victim), "%v takes 50 ms to read", t.victim)
	t.victim.Disk.SetHealth(disk.Health{ReadDelay: 50 * time.Millisecond})
	defer t.victim.Disk.SetHealth(disk.Health{})
	time.Sleep(3 * time.Second)
	dead := t.others()[0]
	t.note(doubtful(t.victim, dead), "killing %v", dead)
	dead.Kill()
	for until := t.Load.Now() + check.ResumeWithin; t.Load.Now() < until; {
		t.expectWritesDespite(dead)
	}
	t.victim.Disk.SetHealth(disk.Health{})
	t.start(dead)
}

// expectWritesDespite requires every shard to take a write within 5 s, or within five of the victim's
// syncs if that is longer. Its drive does one thing at a time, so slow reads delay syncs too.
func (t *turn) expectWritesDespite(dead *cluster.Node) {
	since, served := t.Load.Now(), make(chan struct{})
	longest := make(chan time.Duration, 1)
	go func() {
		for most := time.Duration(0); ; {
			if took, err := t.victim.Disk.TimeSync(); err == nil {
				most = max(most, took)
			}
			select {
			case <-served:
				longest <- most
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	for len(t.waitingShards(down(dead), since)) > 0 && t.Load.Now() < since+patience {
		time.Sleep(20 * time.Millisecond)
	}
	waited := t.Load.Now() - since
	close(served)
	sync := <-longest
	t.note(doubtful(t.victim, dead), "a shard waited %v, and a sync took up to %v", waited, sync)
	if waited > max(check.ResumeWithin, 5*sync) {
		t.Load.Lapse(fmt.Sprintf("%s: a shard took no write for %v, with syncs of %v", t.name, waited, sync))
	}
}

// rollingRestart follows the advice in deploy/README.md.
func rollingRestart(t *turn) {
	for _, t.victim = range append(t.others(), t.victim) {
		t.await(t.victim.Name+" to be stoppable", t.victim.WhyNotStoppable)
		terminate(t)
		t.awaitAnswer(t.victim)
	}
}
