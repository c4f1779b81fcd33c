package nemesis

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
)

// restoreAndCutPower restores one backup into new clusters of three, whose nodes fail meanwhile, and all lose power
// the moment that the command succeeds. Secrets that are in the base, and were then removed, must reach no node's files.
func restoreAndCutPower(t *turn) {
	chain := filepath.Join(t.Dir, "chain")
	defer os.RemoveAll(chain)
	secrets, remove := t.storeSecrets()
	t.writeBallast(nil, t.Cluster.Members)
	t.backUpThroughFaults(chain, 1)
	remove()
	taken := t.backUpThroughFaults(chain, 1)
	for _, trouble := range shuffled(t.dice, []string{"slow disks", "an absent node", "power cuts"}) {
		t.restoreThrough(trouble, chain, taken, secrets)
	}
}

func (t *turn) restoreThrough(trouble, chain string, taken history.Span, secrets []string) {
	twin, err := t.Cluster.FoundTwin()
	defer twin.Close()
	t.must(err)
	nodes := shuffled(t.dice, twin.Members)
	start := func(nodes ...*cluster.Node) {
		for _, node := range nodes {
			t.must(node.Start())
		}
	}
	cutPower := func(nodes ...*cluster.Node) { t.pullPlugs(nodes, func(*cluster.Node) {}) }
	args := []string{"restore", chain, "--timeout", "60s"}

	t.mention("restoring into %v, with %s", nodes, trouble)
	switch trouble {
	case "an absent node":
		nodes[2].Kill()
	case "power cuts":
		for range 3 {
			command := twin.Prepare(append(args, "--rate", "8MiB")...)
			t.must(command.Start())
			defer command.Process.Kill()
			time.Sleep(t.between(0, 1500*time.Millisecond))
			struck := shuffled(t.dice, nodes)[:1+t.dice.IntN(3)]
			cutPower(struck...)
			start(struck...)
			_ = command.Process.Kill() // It may have ended.
			t.mention("%v lost power, and the command was killed (error: %v)", struck, command.Wait())
		}
	}
	// The first node is the quickest to sync, and is then the one that stays off.
	for _, node := range nodes[1:] {
		node.Disk.SetHealth(disk.Health{FlushDelay: t.between(30*time.Millisecond, 120*time.Millisecond)})
	}
	_, err = twin.Command(args...)
	t.must(err)
	cutPower(nodes...)
	t.mention("the restore is done, and all lost power")

	start(nodes[1:]...)
	t.must(t.Load.AuditCopy(cluster.Addrs(nodes[1:]), taken, patience))
	start(nodes[0])
	t.await("the third restored node to make one of the others needless", nodes[1].WhyNotStoppable)
	nodes[1].Kill()
	t.must(t.Load.AuditCopy([]string{nodes[0].Addr}, taken, patience))
	for _, node := range nodes {
		if found := t.filesWith(secrets, node); found != "" {
			t.Load.Lapse(fmt.Sprintf("a restore gave %v what had been removed: %.600s", node, found))
		}
	}
}
