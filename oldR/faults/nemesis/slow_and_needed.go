package nemesis

// A disk whose flushes are no slower than those of slow-disk, and then the death of another node.
// The two that are left are a connected majority, so their shards must take writes.

import (
	"time"

	"flotilla/faults/disk"
	"flotilla/faults/history"
)

func slowDiskBesideDead(t *turn) {
	t.needSlowDisk(oneOf(t, 300*time.Millisecond, 400*time.Millisecond), 5*time.Second, 15*time.Second)
}

// longSlowDiskBesideDead gives checkpoints of the default size the time to fall behind.
func longSlowDiskBesideDead(t *turn) {
	t.needSlowDisk(400*time.Millisecond, 80*time.Second, 40*time.Second)
}

func (t *turn) needSlowDisk(flush, before, after time.Duration) {
	t.awaitWhole()
	t.note(history.Harm{}, "%v takes %v to flush", t.victim, flush)
	t.victim.Disk.SetHealth(disk.Health{FlushDelay: flush})
	defer t.victim.Disk.SetHealth(disk.Health{})
	time.Sleep(before)
	dead := t.others()[0]
	t.kill(dead)
	time.Sleep(after)
	t.victim.Disk.SetHealth(disk.Health{})
	t.start(dead)
}
