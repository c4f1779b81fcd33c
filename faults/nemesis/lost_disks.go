package nemesis

// Disks that come back empty, old or damaged. The node gets its usual command line and no help.

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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
	t.must(t.victim.Disk.Boot(snapshot))
	t.startLeaving(doubtful(t.victim), t.victim)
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

// forgetfulMajority leaves a majority of which one member missed some writes and the other has
// forgotten them. It must refuse until the third returns.
func forgetfulMajority(t *turn) {
	others := t.others()
	forgets, cutOff, remembers := t.victim, others[0], others[1]
	backup, when := "", oneOf(t, "never", "before the cut", "after the cut")
	if when == "before the cut" {
		backup = t.copyData(forgets)
	}
	t.note(doubtful(cutOff), "cutting off %v; %v is copied %s", cutOff, forgets, when)
	lift := t.apply(bothWays([]*cluster.Node{cutOff}, t.Cluster.Members), network.Rule{LossPercent: 100})
	if when == "after the cut" {
		backup = t.copyData(forgets)
	}
	time.Sleep(time.Second)
	t.hold()

	t.note(doubtful(cutOff, forgets, remembers), "killing %v and %v", remembers, forgets)
	remembers.Kill()
	forgets.Kill()
	t.note(down(remembers, forgets, cutOff), "killed both")
	if backup == "" {
		t.wipe(forgets)
	} else {
		t.restore(backup, forgets, down(remembers, forgets, cutOff))
	}
	// The two must not make a majority, so the record has their link as cut although it works.
	harm := doubtful(forgets)
	harm.Down, harm.Cut = []string{remembers.Addr}, []history.Pair{{forgets.Addr, cutOff.Addr}}
	t.note(harm, "%v is reconnected, and %v starts", cutOff, forgets)
	lift()
	t.must(forgets.Start())
	time.Sleep(t.between(3*time.Second, 5*time.Second))
	t.startLeaving(doubtful(forgets), remembers)
	t.hold()
}

// damageDisk spoils one file. If the node never comes across the damage, it could lie in wait until
// another disk is lost too, which no promise covers. So the disk is replaced in the end.
func damageDisk(t *turn) {
	t.kill(t.victim)
	path, size := t.pickFile(t.victim.DataDir)
	if t.dice.IntN(3) == 0 {
		length := t.dice.Int64N(size)
		t.note(down(t.victim), "cutting %s from %d to %d bytes", path, size, length)
		t.must(shell.Run("truncate", "-s", strconv.FormatInt(length, 10), path))
	} else {
		for range oneOf(t, 1, 8) {
			t.flipBit(path, t.dice.Int64N(size))
		}
	}
	t.startLeaving(doubtful(t.victim), t.victim)
	t.hold()
	t.awaitWhole()
	t.note(doubtful(t.victim), "%v has had time to spread the damage", t.victim)
	emptyDisk(t)
}

var digits = regexp.MustCompile(`[0-9]+`)

// pickFile gives each kind of file the same chance, however many there are of it.
func (t *turn) pickFile(dir string) (path string, size int64) {
	listing, err := shell.Pipe("", "find", dir, "-type", "f", "-size", "+0c", "-printf", `%s %p\n`)
	t.must(err)
	kinds := map[string][]string{}
	for line := range strings.Lines(listing) {
		kind := digits.ReplaceAllString(filepath.Base(line), "")
		kinds[kind] = append(kinds[kind], line)
	}
	lines := kinds[oneOf(t, slices.Sorted(maps.Keys(kinds))...)]
	length, path, _ := strings.Cut(strings.TrimSpace(oneOf(t, lines...)), " ")
	size, err = strconv.ParseInt(length, 10, 64)
	t.must(err)
	return path, size
}

func (t *turn) flipBit(path string, offset int64) {
	t.note(down(t.victim), "flipping a bit of byte %d in %s", offset, path)
	old, err := shell.Pipe("", "dd", "if="+path, "bs=1", "count=1", fmt.Sprint("skip=", offset))
	t.must(err)
	flipped := []byte{old[0] ^ 1<<t.dice.IntN(8)}
	_, err = shell.Pipe(string(flipped), "dd", "of="+path, "bs=1", "conv=notrunc,fsync", fmt.Sprint("seek=", offset))
	t.must(err)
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
}

// copyData copies a node's directory as of one moment. The pause counts as harm of its own.
func (t *turn) copyData(node *cluster.Node) (backup string) {
	backup = filepath.Join(t.Dir, "backup")
	copying := t.newTurn(t.name, node)
	copying.note(doubtful(node), "pausing %v to copy its files", node)
	node.Pause()
	t.must(shell.Run("rm", "-rf", backup))
	// A thread may finish one last rename or delete after the rest have stopped.
	if shell.Run("cp", "-a", node.DataDir, backup) != nil {
		t.must(shell.Script([]string{"rm", "-rf", backup}, []string{"cp", "-a", node.DataDir, backup}))
	}
	node.Signal(syscall.SIGCONT)
	copying.note(history.Harm{}, "copied")
	return backup
}

func (t *turn) restore(backup string, node *cluster.Node, harm history.Harm) {
	script := oneOf(t, restores...)
	t.note(harm, "restoring %v by %s", node, script)
	t.must(shell.Run("sh", "-c", script+` && sync -f "$2"`, "sh", backup, node.DataDir))
}

func (t *turn) wipe(node *cluster.Node) {
	t.must(shell.Script([]string{"rm", "-rf", node.DataDir}, []string{"sync", filepath.Dir(node.DataDir)}))
}
