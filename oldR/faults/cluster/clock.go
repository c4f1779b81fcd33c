package cluster

// libfaketime gives each node a wall clock of its own. The machine's clock is never touched.

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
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
	draft := n.clockFile() + ".new"
	if err := os.WriteFile(draft, fmt.Appendf(nil, "%+d\n", offset/time.Second), 0o644); err != nil {
		return err
	}
	return os.Rename(draft, n.clockFile())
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
