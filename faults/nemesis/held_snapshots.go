package nemesis

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

// restoreHeldSnapshots takes a set of snapshots as docs/operating/snapshots.md says, while a node is eager to join and
// others crash. No replica may move until the release. The cluster then grows, is purged, and goes back to the set,
// which `recover --snapshots` must accept. As in restoreAll, the recorded clients stop at the first snapshot.
func restoreHeldSnapshots(t *turn) {
	t.awaitWhole()
	members, joiner := t.Cluster.Members, t.Cluster.Spare
	ticket := t.holdMoves()
	joiner.Join = cluster.Addrs(members)
	t.must(joiner.Start())
	t.maybeCrashSomeone()
	t.awaitWhole()

	harm := doubtful(append([]*cluster.Node{joiner}, members...)...)
	t.note(harm, "suspending the clients")
	resume := sync.OnceFunc(t.Load.Suspend())
	defer resume()
	var restores []func()
	for _, node := range shuffled(t.dice, members) {
		restores = append(restores, t.snapshot(node, true, harm, nil))
		time.Sleep(t.between(500*time.Millisecond, 2*time.Second))
	}
	if status, err := t.status(t.victim.Addr); err == nil && len(status.Nodes) > len(members) {
		t.Load.Lapse(fmt.Sprint("a node was given replicas during a hold: ", status))
	}
	if said, err := t.Cluster.Command("release", ticket, "--timeout", "30s"); err != nil {
		t.Load.Lapse(fmt.Sprintf("release failed, though no node had died: %q (error: %v)", said, err))
	}

	t.await("the node that waited to get its replicas", func() string {
		status, err := t.status(t.victim.Addr)
		if err != nil || len(status.Nodes) == len(members) || status.Moving > 0 {
			return fmt.Sprintf("the status is %v (error: %v)", status, err)
		}
		return ""
	})
	_, err := t.Cluster.Command("purge", "--wait")
	t.must(err)
	joiner.Kill()
	t.recycle(joiner)
	t.kill(members...)
	for _, restore := range restores {
		restore()
	}
	for _, node := range members {
		t.startLeaving(harm, node)
	}
	t.recoverShards(harm, nil, "--snapshots")
	resume()
	t.excuseAll()
}

// holdMoves returns the ticket.
func (t *turn) holdMoves() string {
	t.note(history.Harm{}, "holding moves")
	said, err := t.Cluster.Command("hold", "--timeout", "30s")
	t.must(err)
	return strings.TrimSpace(said)
}
