package nemesis

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"flotilla/faults/api"
	"flotilla/faults/client"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/load"
)

// restoreAll puts every node, or all but one, back to snapshots of different moments, and then does as
// docs/operating/snapshots.md tells an operator to. Only what was acknowledged before the first snapshot must be kept,
// so the recorded clients stop at that instant, and others that nobody records carry on.
func restoreAll(t *turn) {
	members := t.Cluster.Members
	harm := doubtful(members...)
	unrecorded, err := client.Connect(history.NewRecorder(0), cluster.Addrs(members))
	t.must(err)
	defer unrecorded.Close()
	others := load.Start(unrecorded, load.Options{Rooms: 16, Rate: 4000, ProbeInterval: time.Second, LetShardsIdle: true, Basic: true})
	time.Sleep(time.Second)

	t.note(harm, "suspending the clients")
	resume := sync.OnceFunc(t.Load.Suspend())
	defer resume()
	var restores []func()
	mayWait := map[*cluster.Node]bool{}
	byBlocks, apart := t.coin(), oneOf(t, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second)
	for _, node := range shuffled(t.dice, members)[oneOf(t, 0, 0, 1):] {
		restores = append(restores, t.snapshot(node, byBlocks, harm, mayWait))
		time.Sleep(t.between(0, apart))
	}
	others.Stop(0)
	t.kill(members...)
	for _, restore := range restores {
		restore()
	}
	for _, node := range shuffled(t.dice, members) {
		t.startLeaving(harm, node)
		time.Sleep(t.between(0, oneOf(t, time.Millisecond, 2*time.Second)))
	}
	t.recoverShards(harm, mayWait)
	resume()
	t.excuseAll()
	t.expectNoVersionAgain(unrecorded)
}

// expectNoVersionAgain requires each shard to go on above all that it gave the clients whose writes were lost.
// Then no guard of theirs can pass, and no cursor or trim of theirs can go past a new record.
func (t *turn) expectNoVersionAgain(lost *client.Client) {
	highest, rooms := map[uint32]uint64{}, map[uint32]string{}
	lost.Edit(func(record *history.Record) {
		for _, op := range record.Operations {
			for i, m := range op.Mutations {
				if success := op.Success(); success != nil && m.TakesVersion() {
					highest[op.Shard], rooms[op.Shard] = max(highest[op.Shard], success.Effects[i].Version), op.Room
				}
			}
		}
	})
	for shard, room := range rooms {
		said, err := t.Cluster.Command("put", room, "after", "recovery", "--json", "--timeout", "60s")
		var put struct{ Version uint64 }
		if err := errors.Join(err, json.Unmarshal([]byte(said), &put)); err != nil || put.Version <= highest[shard] {
			t.Load.Lapse(fmt.Sprintf("shard %d had given %d, and after recover gave %q (error: %v)", shard, highest[shard], said, err))
		}
	}
}

func (t *turn) snapshot(node *cluster.Node, byBlocks bool, harm history.Harm, mayWait map[*cluster.Node]bool) (restore func()) {
	if !byBlocks {
		backup := t.copyData(node)
		return func() { mayWait[node] = t.restore(backup, node, harm) }
	}
	image := node.Disk.AfterPowerCut()
	t.note(harm, "took an image of %v", node)
	return func() { t.rollBack(node, image) }
}

// giveUpOnMissingFolders does as docs/operating/disks.md says for a node whose restore has mixed two moments.
// Any other must come up unaided.
func (t *turn) giveUpOnMissingFolders(harm history.Harm, mayWait map[*cluster.Node]bool) {
	for _, node := range t.Cluster.Members {
		if mayWait[node] && node.WaitsForAFolder() {
			mayWait[node] = false
			t.note(harm, "%v waits for a folder, so its identity is deleted", node)
			node.Kill()
			t.must(os.RemoveAll(filepath.Join(node.DataDir, "identity")))
			t.startLeaving(harm, node)
		}
	}
}

// recoverShards runs `recover` once all the nodes are up, and again while any shard stays leaderless.
func (t *turn) recoverShards(harm history.Harm, mayWait map[*cluster.Node]bool, flags ...string) {
	var ran time.Time
	t.await("recover to give every shard a leader", func() string {
		if ran.IsZero() {
			t.giveUpOnMissingFolders(harm, mayWait)
		}
		status, err := t.status(t.victim.Addr)
		if err != nil || slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return !n.Up }) {
			return fmt.Sprintf("not all are up: %v (error: %v)", status, err)
		}
		if !ran.IsZero() && status.Leaderless == 0 && status.DirectoryLeader != nil && time.Since(ran) > 2*time.Second {
			t.useName(status.Name)
			return ""
		}
		if time.Since(ran) > 5*time.Second {
			said, err := t.Cluster.Command(append([]string{"recover", "--accept-data-loss", "--save-to", t.Cluster.Dir()}, flags...)...)
			t.note(harm, "recover said %.600q (error: %v)", strings.TrimSpace(said), err)
			if ran.IsZero() && t.coin() { // While the chosen copies are the only ones.
				node := oneOf(t, t.Cluster.Members...)
				t.powerCycleAside(node)
				t.must(node.Start())
			}
			ran = time.Now()
		}
		return fmt.Sprint("the status is ", status)
	})
}
