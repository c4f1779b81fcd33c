package nemesis

// A data directory has two halves, wal/ and state/, which may be on different disks and be lost apart.

import (
	"flotilla/faults/history"
	"flotilla/faults/shell"
)

// Ways to spoil the half $3 of the data directory $2, given a copy $1 of that or another node's.
var spoilings = []string{
	`rm -rf "$2/$3"`,
	`find "$2/$3" -mindepth 1 -delete`,
	`rm -rf "$2/$3" && cp -a "$1/$3" "$2/$3"`,
	`rsync -a --delete --inplace "$1/$3/" "$2/$3/"`,
}

func loseHalfOfDisk(t *turn) {
	backup := t.copyData(oneOf(t, t.victim, t.victim, t.others()[0]))
	t.hold()
	t.kill(t.victim)
	t.spoilHalf(backup, down(t.victim))
	t.startLeaving(doubtful(t.victim), t.victim)
	t.maybeInterruptRefill()
}

// halfLostMajority does the same in the corner. The node may serve if it lost nothing that matters.
func halfLostMajority(t *turn) {
	backup, late := t.copyData(oneOf(t, t.victim, t.victim, t.others()[0])), t.coin()
	c := t.cutOffAnother()
	if late {
		backup = t.copyData(t.victim)
	}
	t.spoilHalf(backup, c.killTheOtherTwo())
	c.reunite(history.Harm{})
}

func (t *turn) spoilHalf(backup string, harm history.Harm) {
	script, half := oneOf(t, spoilings...), oneOf(t, "state", "wal")
	t.note(harm, "spoiling %v's %s, with a copy in %s, by %s", t.victim, half, backup, script)
	t.must(shell.Run("sh", "-c", script+` && sync -f "$2"`, "sh", backup, t.victim.DataDir, half))
}
