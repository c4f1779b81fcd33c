package nemesis

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"flotilla/faults/history"
	"flotilla/faults/shell"
)

// damageDisk spoils one file, of a stopped node or under a running one.
func damageDisk(t *turn) {
	t.plantMarkers()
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

// badBlock spoils a single value under a running node.
func badBlock(t *turn) {
	t.plantMarkers()
	harm := doubtful(t.victim)
	t.note(harm, "pausing %v", t.victim)
	t.victim.Pause()
	for _, place := range t.placesOf(t.markers[markersPerFault-1:]) {
		t.flipBit(harm, place.path, place.offset)
	}
	t.victim.Signal(syscall.SIGCONT)
	t.hold()
	t.replaceDamagedDisk()
}

// badMemory spoils every copy of some values in the victim's memory, when no request or reply holds them.
// They are read once it has its shards back, and again when it has taken over some of another node's.
func badMemory(t *turn) {
	rooms, needle, offset := t.Load.Plant(oneOf(t, 3, 30))
	if t.coin() { // So that they are in the caches too.
		t.Load.ReadBack(rooms, patience)
	}
	time.Sleep(t.between(200*time.Millisecond, time.Second))
	harm := doubtful(t.victim)
	t.note(harm, "pausing %v", t.victim)
	t.victim.Pause()
	flipped, err := t.victim.FlipInMemory(needle, offset)
	t.must(err)
	t.victim.Signal(syscall.SIGCONT)
	t.note(harm, "flipped %d bits in the memory of %v", flipped, t.victim)
	t.Load.Retire(rooms...)
	t.hold()
	t.awaitWhole()
	t.Load.ReadBack(rooms, patience)

	// The victim leads more shards now. A shard that needs it, and finds it damaged, may have to wait.
	other := t.newTurn(t.name, t.others()[0])
	t.must(other.play(func(t *turn) { t.kill(t.victim) }))
	var reading sync.WaitGroup
	reading.Go(func() { time.Sleep(time.Second); t.Load.ReadBack(rooms, patience) })
	time.Sleep(3 * time.Second)
	t.must(other.play(func(t *turn) { t.start(t.victim) }))
	reading.Wait()
	t.replaceDamagedDisk()
}

// damageDuringRefill gives a neighbour an empty disk, whose refill reads the victim's bad blocks.
// The neighbour is down first, or the victim might rightly give up its own data just before.
func damageDuringRefill(t *turn) {
	t.plantMarkers()
	neighbour := t.others()[0]
	harm := doubtful(t.victim, neighbour)
	t.kill(neighbour)
	t.note(harm, "pausing %v", t.victim)
	t.victim.Pause()
	path, size := t.largestFile(t.engineFile(""), "*.heap")
	for range 8 {
		t.flipBit(harm, path, size/4+t.dice.Int64N(size/2))
	}
	t.flipMarkers(harm)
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
	t.readMarkers()
	t.awaitWhole()
	emptyDisk(t)
	t.awaitWhole()
	t.readMarkers()
}

func (t *turn) cutFile(harm history.Harm) {
	path, size := t.pickFile(t.victim.DataDir)
	if isHeap(path) {
		// The first copy of a marker, and so every other in that file, is cut off.
		for _, first := range slices.CompactFunc(t.livePlaces(), func(a, b place) bool { return a.path == b.path }) {
			t.cut(harm, first.path, first.offset+1)
		}
		return
	}
	for _, path := range t.maybeWithTwin(path) {
		t.cut(harm, path, size)
	}
}

func (t *turn) cut(harm history.Harm, path string, below int64) {
	length := oneOf(t, t.dice.Int64N(below), max(0, below-1-t.dice.Int64N(200)), 0)
	t.note(harm, "cutting %s to %d bytes", path, length)
	t.must(shell.Script([]string{"truncate", "-s", strconv.FormatInt(length, 10), path}, []string{"sync", path}))
}

func (t *turn) flipBits(harm history.Harm) {
	path, size := t.pickFile(t.victim.DataDir)
	if isHeap(path) {
		t.flipMarkers(harm)
	}
	for _, path := range t.maybeWithTwin(path) {
		for range oneOf(t, 1, 8) {
			t.flipBit(harm, path, t.dice.Int64N(size))
		}
	}
}

func (t *turn) flipMarkers(harm history.Harm) {
	for _, place := range t.livePlaces() {
		t.flipBit(harm, place.path, place.offset)
	}
}

func isHeap(path string) bool { return filepath.Ext(path) == ".heap" }

// Either of the engine's roots is enough, so mostly both are damaged.
func (t *turn) maybeWithTwin(path string) []string {
	if strings.HasPrefix(filepath.Base(path), "root-") && t.dice.IntN(4) > 0 {
		return []string{t.engineFile("root-a"), t.engineFile("root-b")}
	}
	return []string{path}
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
