package nemesis

// Disks that misbehave, but keep what they have synced.

import (
	"time"

	"flotilla/faults/disk"
	"flotilla/faults/history"
)

func slowDisk(t *turn) {
	t.afflict(disk.Health{FlushDelay: t.between(10*time.Millisecond, 400*time.Millisecond)})
}

func hangDisk(t *turn) { t.afflict(disk.Health{Hung: true}) }

func (t *turn) afflict(health disk.Health) {
	t.note(doubtful(t.victim), "%v's disk is %+v", t.victim, health)
	t.victim.Disk.SetHealth(health)
	t.hold()
	t.victim.Disk.SetHealth(disk.Health{})
	t.note(history.Harm{}, "%v's disk is well", t.victim)
}

// fillDisk leaves less than the node's reserve, which it must survive, or nothing, which may stop it.
func fillDisk(t *turn) {
	leave := oneOf[int64](t, 0, 64<<20, 512<<20)
	t.note(doubtful(t.victim), "%v's disk has %d bytes left", t.victim, leave)
	t.victim.MayExit(leave == 0)
	t.must(t.victim.Disk.Fill(leave))
	time.Sleep(time.Second)
	if t.coin() {
		t.kill(t.victim)
		t.startLeaving(doubtful(t.victim), t.victim)
	}
	t.hold()
	t.must(t.victim.Disk.Unfill())
	if leave == 0 {
		t.kill(t.victim) // It may be on its way out, and that exit must not be taken for an unasked one.
		t.victim.MayExit(false)
	}
	t.start(t.victim)
}

// failDisk fails every write and sync. The node must stop by itself.
func failDisk(t *turn) {
	t.note(doubtful(t.victim), "%v's disk fails", t.victim)
	t.victim.MayExit(true)
	t.victim.Disk.SetHealth(disk.Health{Failing: true})
	image := t.victim.Disk.AfterPowerCut()
	t.hold()
	t.await("a node with a failed disk to stop", func() string {
		if t.victim.Running() {
			return t.victim.Name + " is running"
		}
		return ""
	})
	t.victim.MayExit(false)
	t.must(t.victim.Disk.Boot(image))
	t.start(t.victim)
}
