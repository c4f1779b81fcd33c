package nemesis

import (
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

// backUpInSteps takes a base and some increments while nodes crash and the command is killed, and restores
// them into a new cluster. Its rooms are judged as reads that were made during the last increment.
func backUpInSteps(t *turn) {
	chain := filepath.Join(t.Dir, "chain")
	defer os.RemoveAll(chain)
	last := t.backUpThroughFaults(chain, 3+t.dice.IntN(4))

	restored, err := t.Cluster.FoundAnother(1)
	defer restored.Close()
	t.must(err)
	_, err = restored.Command("restore", chain, "--timeout", "60s")
	t.must(err)
	t.must(t.Load.AuditCopy(cluster.Addrs(restored.Members), last, patience))
}

// backUpThroughFaults returns when the last step was taken.
func (t *turn) backUpThroughFaults(chain string, steps int) (last history.Span) {
	for step := range steps {
		args := []string{"backup", chain, "--incremental", "--timeout", "60s"}
		crashing, crashed := t.newTurn(t.name, oneOf(t, t.Cluster.Members...)), make(chan error, 1)
		crash := oneOf(t, kill, pause, terminate)
		go func() { crashed <- crashing.play(crash) }()
		last.From = t.Load.Now()
		err := t.interrupt(t.Cluster.Prepare(append(args, "--rate", "1MiB")...))
		if err != nil {
			last.From = t.Load.Now() // A run that resumes must also bring the earlier shards up to date.
			_, err = t.Cluster.Command(args...)
		}
		last.To = t.Load.Now()
		t.must(<-crashed)
		t.must(err)
		t.mention("step %d of the backup is done", step)
	}
	return last
}

// interrupt returns nil if the command succeeded first.
func (t *turn) interrupt(command *exec.Cmd) error {
	t.must(command.Start())
	time.Sleep(t.between(0, oneOf(t, 100*time.Millisecond, time.Second)))
	_ = command.Process.Kill() // It may have ended.
	err := command.Wait()
	t.mention("killed the command (error: %v)", err)
	return err
}
