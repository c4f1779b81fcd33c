package nemesis

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"flotilla/faults/history"
	"flotilla/faults/shell"
)

// damageDisk spoils one file, of a stopped node or under a running one.
func damageDisk(t *turn) {
	damage := oneOf(t, t.flipBits, t.flipBits, t.cutFile)
	if t.coin() {
		t.note(doubtful(t.victim), "pausing %v", t.victim)
		t.victim.Pause()
		damage(doubtful(t.victim))
		t.victim.Signal(syscall.SIGCONT)
		t.victim.MayExit(true) // A file that shrinks may be taken for a failing disk.
		t.hold()
		t.kill(t.victim)
		t.victim.MayExit(false)
	} else {
		t.kill(t.victim)
		damage(down(t.victim))
	}
	t.startLeaving(doubtful(t.victim), t.victim)
	t.hold()
	t.replaceDamagedDisk()
}

// damageDuringRefill gives a neighbour an empty disk, whose refill reads the victim's bad blocks.
// The neighbour is down first, or the victim might rightly give up its own data just before.
func damageDuringRefill(t *turn) {
	neighbour := t.others()[0]
	harm := doubtful(t.victim, neighbour)
	t.kill(neighbour)
	t.note(harm, "pausing %v", t.victim)
	t.victim.Pause()
	path, size := t.largestFile(filepath.Join(t.victim.DataDir, "state"), "*.sst")
	for range 8 {
		t.flipBit(harm, path, size/4+t.dice.Int64N(size/2))
	}
	t.victim.Signal(syscall.SIGCONT)
	t.wipe(neighbour)
	t.startLeaving(harm, neighbour)
	t.hold()
	t.replaceDamagedDisk()
}

// Damage that the node never came across could lie in wait until another disk is lost too, which
// no promise covers. So once it has had its chance to spread, the disk is replaced.
func (t *turn) replaceDamagedDisk() {
	t.awaitWhole()
	emptyDisk(t)
}

func (t *turn) cutFile(harm history.Harm) {
	path, size := t.pickFile(t.victim.DataDir)
	length := oneOf(t, t.dice.Int64N(size), max(0, size-1-t.dice.Int64N(200)), 0)
	t.note(harm, "cutting %s from %d to %d bytes", path, size, length)
	t.must(shell.Script([]string{"truncate", "-s", strconv.FormatInt(length, 10), path}, []string{"sync", path}))
}

func (t *turn) flipBits(harm history.Harm) {
	path, size := t.pickFile(t.victim.DataDir)
	for range oneOf(t, 1, 8) {
		t.flipBit(harm, path, t.dice.Int64N(size))
	}
}

func (t *turn) flipBit(harm history.Harm, path string, offset int64) {
	t.note(harm, "flipping a bit of byte %d in %s", offset, path)
	old, err := shell.Pipe("", "dd", "if="+path, "bs=1", "count=1", fmt.Sprint("skip=", offset))
	t.must(err)
	flipped := []byte{old[0] ^ 1<<t.dice.IntN(8)}
	_, err = shell.Pipe(string(flipped), "dd", "of="+path, "bs=1", "conv=notrunc,fsync", fmt.Sprint("seek=", offset))
	t.must(err)
}

func (t *turn) largestFile(dir, pattern string) (path string, size int64) {
	largest, err := shell.Pipe("", "sh", "-c", `find "$1" -name "$2" -printf '%s %p\n' | sort -n | tail -1`, "sh", dir, pattern)
	t.must(err)
	_, err = fmt.Sscan(largest, &size, &path)
	t.must(err)
	return path, size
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
