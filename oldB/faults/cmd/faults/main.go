// Faults judges Flotilla by its promises, through the public API alone. See ../../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

const usage = `usage: faults COMMAND [flags]

  run      start clusters on this machine, attack them under load, and check the records
  clients  run the same faults against every shipped client, and judge each
  suite    make the runs of those two that a file lists, side by side
  cuts     cut the power at each step of init and of recover
  observe  load a cluster that is already running, and check the record
  flood    flood a running cluster with large reads, and judge nothing
  check    check a saved record again

Exit status: 0 passed, 1 a promise was broken or a check undecided, 2 the run itself failed.
`

// errNotPassed ends a command that has already said what it found.
var errNotPassed = errors.New("not passed")

func main() {
	commands := map[string]func(context.Context, []string) error{"run": run, "clients": clients, "suite": suite, "cuts": cuts, "observe": observe, "flood": flood, "check": recheck}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprint(os.Stderr, usage)
		os.Exit(2)
	}
	// The first signal ends the load early and still checks it. The second ends the program.
	ctx, stop := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		fmt.Fprintln(os.Stderr, "finishing; interrupt again to abandon the record")
		stop()
		<-signals
		os.Exit(2)
	}()

	if err := commands[os.Args[1]](ctx, os.Args[2:]); errors.Is(err, errNotPassed) {
		os.Exit(1)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "faults:", err)
		os.Exit(2)
	}
}
