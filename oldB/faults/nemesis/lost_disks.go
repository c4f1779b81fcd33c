package nemesis

// Disks that come back empty or old. The node gets its usual command line and no help.

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/network"
	"flotilla/faults/shell"
)

// Ways to put the copy $1 back as the data directory $2. The last keeps inodes and birth times.
var restores = []string{
	`rm -rf "$2" && cp -a "$1" "$2"`,
	`rm -rf "$2" && mkdir "$2" && tar -C "$1" -c . | tar -C "$2" -x`,
	`rsync -a --delete "$1/" "$2/"`,
	`rsync -a --delete --inplace "$1/" "$2/"`,
}

func emptyDisk(t *turn) {
	t.kill(t.victim)
	t.wipe(t.victim)
	t.startLeaving(doubtful(t.victim), t.victim)
	t.maybeInterruptRefill()
}

// emptyEveryDisk empties one node after another, each the moment that it says it can be spared.
func emptyEveryDisk(t *turn) {
	harm := doubtful(t.Cluster.Members...)
	for _, node := range shuffled(t.dice, t.Cluster.Members) {
		t.await(node.Name+beStoppable, node.WhyNotStoppable)
		t.note(harm, "emptying %v", node)
		node.Kill()
		t.wipe(node)
		t.must(node.Start())
	}
	t.excuseAll()
}

// initOnEmptiedSeed runs `init` on a node that is its own only seed, and has lost its disk while the rest are down.
func initOnEmptiedSeed(t *turn) {
	others, seeds := t.others(), t.victim.Join
	t.kill(t.Cluster.Members...)
	t.wipe(t.victim)
	t.victim.Join = []string{t.victim.Addr}
	t.startLeaving(down(others...), t.victim)
	said, err := t.Cluster.CommandAt(t.victim.Join, "init", "--shards", "4", "--timeout", "4s")
	if !strings.Contains(fmt.Sprint(err), "--abandon") {
		t.Load.Lapse(fmt.Sprintf("init on an emptied seed was not refused for its old cluster: %q (error: %v)", said, err))
		t.must(errLapsed)
	}
	t.victim.Join = seeds
	t.startLeaving(doubtful(t.victim), others...)
	t.hold()
}

func restoreOldFiles(t *turn) {
	backup := t.copyData(t.victim)
	t.hold()
	t.kill(t.victim)
	t.restore(backup, t.victim, down(t.victim))
	t.startLeaving(doubtful(t.victim), t.victim)
	t.maybeInterruptRefill()
}

// restoreOldBlocks leaves no trace on the disk. Only the neighbours can tell, so they all stay up.
func restoreOldBlocks(t *turn) {
	snapshot := t.victim.Disk.AfterPowerCut()
	time.Sleep(t.between(time.Second, 4*time.Second))
	t.kill(t.victim)
	t.rollBack(t.victim, snapshot)
	t.startLeaving(doubtful(t.victim), t.victim)
	t.await("a rollback to be noticed", func() string {
		if t.victim.NewSuspicion() == "" {
			return t.victim.Name + " has said nothing"
		}
		return ""
	})
	t.maybeInterruptRefill()
}

func (t *turn) maybeInterruptRefill() {
	crash := t.kill
	if t.victim.Disk != nil {
		crash = oneOf(t, t.kill, t.powerCycle)
	}
	for t.coin() {
		time.Sleep(t.between(0, time.Second))
		crash(t.victim)
		t.startLeaving(doubtful(t.victim), t.victim)
	}
	t.hold()
}

// cloneNode starts a copy of a running node's data on the spare machine. It must not get in.
func cloneNode(t *turn) {
	clone := t.Cluster.Spare
	t.restore(t.copyData(t.victim), clone, history.Harm{})
	clone.Join = cluster.Addrs(t.Cluster.Members)
	clone.MayExit(true)
	t.must(clone.Start())
	t.note(history.Harm{}, "%v runs on a copy of %v", clone, t.victim)
	time.Sleep(time.Second)
	t.hold()
	if status := t.statusOf(clone); status != nil {
		t.Load.Lapse(fmt.Sprintf("a clone of %v got into the cluster: %v", t.victim, status))
		t.must(errLapsed)
	}
	clone.Kill()
	clone.MayExit(false)
	t.wipe(clone)
	clone.NewSuspicion() // It had cause.
	if suspicion := t.victim.NewSuspicion(); suspicion != "" {
		t.Load.Lapse(fmt.Sprintf("its clone made %v suspect an honest disk: %s", t.victim, suspicion))
	}
}

// cloneAcrossACut cuts the victim off from one peer, and starts an image of the victim's drive, under
// the victim's address, where only that peer can reach it. The peer must not make a majority with it.
func cloneAcrossACut(t *turn) {
	clone, others := t.Cluster.Spare, t.others()
	cutOff, rest := others[:1], append(others[1:len(others):len(others)], t.victim)
	t.partition(bothWays(t.alone(), cutOff), func() {
		time.Sleep(3 * time.Second) // Any sooner, and the peer could expose the image by itself.
		image := t.victim.Disk.AfterPowerCut()
		t.hold()
		lift := t.apply(bothWays([]*cluster.Node{clone}, rest), network.Rule{LossPercent: 100})
		t.must(clone.RollBack(image))
		clone.Join, clone.Advertise = cluster.Addrs(t.Cluster.Members), t.victim.Addr
		clone.MayExit(true)
		t.must(clone.Start())
		time.Sleep(6 * time.Second)
		t.hold()
		clone.Kill()
		clone.MayExit(false)
		clone.Advertise = ""
		clone.NewSuspicion() // It had cause.
		t.wipe(clone)
		lift()
	})
	t.hold()
	if suspicion := t.victim.NewSuspicion(); suspicion != "" {
		t.Load.Lapse(fmt.Sprintf("its clone made %v suspect an honest disk: %s", t.victim, suspicion))
	}
}

// copyData copies a node's directory as of one moment. The pause counts as harm of its own.
func (t *turn) copyData(node *cluster.Node) (backup string) {
	backup = filepath.Join(t.Dir, node.Name+".backup")
	copying := t.newTurn(t.name, node)
	copying.note(doubtful(node), "pausing %v to copy its files", node)
	node.Pause()
	t.must(shell.Script([]string{"rm", "-rf", backup}, []string{"cp", "-a", node.DataDir, backup}))
	node.Signal(syscall.SIGCONT)
	copying.note(history.Harm{}, "copied")
	return backup
}

// restore says whether it may have mixed two moments. rsync does that, by skipping a file that was
// last written in the same second as its copy.
func (t *turn) restore(backup string, node *cluster.Node, harm history.Harm) (mayMix bool) {
	script := oneOf(t, restores...)
	t.note(harm, "restoring %v by %s", node, script)
	t.must(node.Replace())
	t.rebooted(node)
	t.must(shell.Run("sh", "-c", script+` && sync -f "$2"`, "sh", backup, node.DataDir))
	return strings.HasPrefix(script, "rsync")
}

func (t *turn) wipe(node *cluster.Node) {
	t.must(shell.Script([]string{"rm", "-rf", node.DataDir}, []string{"sync", filepath.Dir(node.DataDir)}))
}
