package cluster

// libfaketime gives each node a wall clock of its own. The machine's clock is never touched.

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"flotilla/faults/history"
)

// ClockLibrary returns the path of libfaketime, or "" if it is not installed.
func ClockLibrary() string {
	for _, dir := range []string{"/usr/lib/*", "/usr/lib*", "/usr/local/lib"} {
		if found, _ := filepath.Glob(dir + "/faketime/libfaketimeMT.so.1"); len(found) > 0 {
			return found[0]
		}
	}
	return ""
}

// StepClock sets the node's wall clock this far from the truth, within a second.
func (n *Node) StepClock(offset time.Duration) error {
	n.noteClock(offset != 0)
	draft := n.clockFile() + ".new"
	if err := os.WriteFile(draft, fmt.Appendf(nil, "%+d\n", offset/time.Second), 0o644); err != nil {
		return err
	}
	return os.Rename(draft, n.clockFile())
}

func (n *Node) noteClock(isWrong bool) {
	now := n.cluster.recorder.Now()
	n.cluster.recorder.Edit(func(record *history.Record) {
		if isWrong && n.wrongClock == 0 {
			record.WrongClocks = append(record.WrongClocks, history.Span{From: now, To: history.Never})
			n.wrongClock = len(record.WrongClocks)
		} else if !isWrong && n.wrongClock > 0 {
			record.WrongClocks[n.wrongClock-1].To, n.wrongClock = now+2*time.Second, 0 // By then it has noticed.
		}
	})
}

func (n *Node) clockFile() string {
	return filepath.Join(n.cluster.options.Dir, ScratchDir, n.Name+".clock")
}

func (n *Node) clockEnvironment() []string {
	return []string{
		"LD_PRELOAD=" + ClockLibrary(), "FAKETIME_TIMESTAMP_FILE=" + n.clockFile(), "FAKETIME_CACHE_DURATION=1",
		"FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "FAKETIME_DISABLE_SHM=1", "NO_FAKE_STAT=1",
	}
}
