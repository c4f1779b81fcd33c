package nemesis

// A machine that has rebooted cannot tell itself from an old image, unless it has a `stamp_dir`. It is
// *unproved* until its peers have confirmed it, and meanwhile its shards need all three replicas.

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
)

// rollingReboot follows the advice in deploy/README.md. A node that says it can be spared has peers
// that can carry on without it, so from then on the 5 s are owed whoever has just rebooted.
func rollingReboot(t *turn) {
	for _, t.victim = range append(t.others(), t.victim) {
		t.await(t.victim.Name+beStoppable, t.victim.WhyNotStoppable)
		t.countAsProved(t.Cluster.Members...)
		t.stopCleanly()
		t.losePower(t.victim)
		t.hold()
		t.start(t.victim)
		t.awaitAnswer(t.victim)
	}
}

// rebootThenKill gives a node that has missed next to nothing the usual 5 s to be confirmed. It must then stand in.
func rebootThenKill(t *turn) {
	t.awaitWhole()
	t.powerCycle(t.victim)
	t.start(t.victim)
	time.Sleep(check.ResumeWithin)
	t.countAsProved(t.victim)
	t.victim = t.others()[0]
	kill(t)
}

// waitWithoutVictim starts the others after all have lost power. The victim's shards must refuse and
// say why, and all the rest must serve.
func (t *turn) waitWithoutVictim() {
	waiting := down(t.victim)
	waiting.Awaited = waiting.Down
	t.startLeaving(waiting, t.others()...)
	t.expectRefusalNaming(t.victim, t.victim)
	t.hold()
}

// vouchFor is the operator's word that the nodes' disks are current. The 5 s run from before the command.
func (t *turn) vouchFor(nodes []*cluster.Node, remaining history.Harm) {
	t.note(remaining, "vouching for %v", nodes)
	t.countAsProved(nodes...)
	if said, err := t.vouch(nodes...); err != nil {
		t.Load.Lapse(fmt.Sprintf("vouch for the honest disks of %v failed: %v %s", nodes, err, said))
	}
}

func (t *turn) vouch(nodes ...*cluster.Node) (string, error) {
	return t.Cluster.Command(slices.Concat([]string{"vouch", "--yes"}, cluster.Addrs(nodes))...)
}

// expectRefusalNaming takes 5 s. By then the command line, a plain stub and `status` must each name the absent
// node and the way out, for a shard that has replicas on it and on `beside`.
func (t *turn) expectRefusalNaming(absent, beside *cluster.Node) {
	due := time.Now().Add(check.ResumeWithin)
	defer func() { time.Sleep(time.Until(due)) }()
	room := t.roomOn(absent, beside)
	if room == "" {
		return
	}
	id := t.Load.NodeID(absent.Addr)
	asked := slices.DeleteFunc(t.Load.Replicas(t.Load.ShardOf(room)), func(addr string) bool { return addr == absent.Addr })
	namesIt := regexp.MustCompile(fmt.Sprintf(`(?i)\bnode %d\b|%s`, id, regexp.QuoteMeta(absent.Addr)))
	tells := func(said string) bool { return namesIt.MatchString(said) && strings.Contains(said, "vouch") }
	inquiries := map[string]func() (said string, enough bool){
		"a plain stub": func() (string, bool) {
			said := t.Load.WhyNoAnswer(asked[0], room, 2*time.Second)
			return said, tells(said)
		},
		"the command line": func() (string, bool) {
			_, err := t.Cluster.CommandAt(asked, "get", room, "k", "--timeout", "2s")
			_, said, _ := strings.Cut(fmt.Sprint(err), "exit status")
			return said, tells(said)
		},
		"status": func() (string, bool) {
			said, _ := t.Cluster.CommandAt(asked, "status", "--timeout", "2s")
			return said, tells(said)
		},
		"status --json": func() (string, bool) {
			said, _ := t.Cluster.CommandAt(asked, "status", "--json", "--timeout", "2s")
			return said, someoneWaitsFor(id, said)
		},
	}
	done := make(chan struct{})
	for who, inquire := range inquiries {
		go func() {
			defer func() { done <- struct{}{} }()
			for said, enough := inquire(); !enough; said, enough = inquire() {
				if time.Now().After(due) {
					t.Load.Lapse(fmt.Sprintf("%s: %s does not name node %d and `vouch`: %.600q", t.name, who, id, said))
					return
				}
				time.Sleep(200 * time.Millisecond)
			}
		}()
	}
	for range inquiries {
		<-done
	}
}

func someoneWaitsFor(id uint32, printed string) bool {
	type node struct {
		WaitsFor []uint32 `json:"waits_for"`
	}
	var status struct{ Nodes []node }
	return json.Unmarshal([]byte(printed), &status) == nil &&
		slices.ContainsFunc(status.Nodes, func(n node) bool { return slices.Contains(n.WaitsFor, id) })
}

// roomOn returns a room whose shard is on both nodes, or "" if there seems to be none.
func (t *turn) roomOn(a, b *cluster.Node) string {
	for range 1000 {
		room := "waiting-" + rand.Text()
		if replicas := t.Load.Replicas(t.Load.ShardOf(room)); slices.Contains(replicas, a.Addr) && slices.Contains(replicas, b.Addr) {
			return room
		}
	}
	return ""
}

// rollBack boots a stopped node's machine from an old image.
func (t *turn) rollBack(node *cluster.Node, image disk.Image) {
	t.must(node.RollBack(image))
	t.rebooted(node)
}

// rebooted must be told of each node that has lost its memory, before that starts again.
func (n *Nemesis) rebooted(node *cluster.Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !node.HasStampDir() {
		n.reboots++
		n.unproved[node] = n.reboots
	}
}

// countAsProved does not start the time that the shards are allowed again.
func (n *Nemesis) countAsProved(nodes ...*cluster.Node) {
	for node, reboot := range n.unprovedNodes() {
		if slices.Contains(nodes, node) {
			n.prove(node, reboot)
		}
	}
}

func (n *Nemesis) prove(node *cluster.Node, reboot int) {
	n.mu.Lock()
	isLatest := n.unproved[node] == reboot
	if isLatest {
		delete(n.unproved, node)
	}
	n.mu.Unlock()
	if isLatest {
		n.declare(&turn{continues: true}, node.Name+" counts again after its reboot", history.Harm{})
	}
}

// watchUnproved takes a node's word that it has been confirmed, which only adds to what is demanded of it.
// One that never says so fails `awaitWhole`, and one that is slow to fails `reboot-then-kill`.
func (n *Nemesis) watchUnproved(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-time.After(100 * time.Millisecond):
		}
		for node, reboot := range n.unprovedNodes() {
			if node.SaysItIsProved() {
				n.prove(node, reboot)
			}
		}
	}
}

func (n *Nemesis) unprovedNodes() map[*cluster.Node]int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.unproved)
}
