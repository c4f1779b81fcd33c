package nemesis

// Nodes that answer their neighbours, and do little else.

import (
	"fmt"
	"time"

	"flotilla/faults/check"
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

// slowVoter makes every election and every write depend on syncs of over a second. The two nodes that
// are left owe the 5 s. Even where a known issue excuses that, their elections must end.
func slowVoter(t *turn) {
	t.awaitWhole()
	dead := t.others()[0]
	t.note(history.Harm{}, "%v takes 1.2 s to flush", t.victim)
	t.victim.Disk.SetHealth(disk.Health{FlushDelay: 1200 * time.Millisecond})
	defer t.victim.Disk.SetHealth(disk.Health{})
	t.kill(dead)
	t.outlastPromise()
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
	t.kill(dead)
	t.outlastPromise()
	t.victim.Disk.SetHealth(disk.Health{})
	t.start(dead)
}

// rollingRestart follows the advice in deploy/README.md.
func rollingRestart(t *turn) {
	for _, t.victim = range append(t.others(), t.victim) {
		t.await(t.victim.Name+" to be stoppable", t.victim.WhyNotStoppable)
		terminate(t)
		t.awaitAnswer(t.victim)
	}
}
