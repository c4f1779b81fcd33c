package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"flotilla/faults/network"
	"flotilla/faults/sandbox"
	"flotilla/faults/shipped"
)

// A clientRun is a set of scenarios, each with a cluster of its own.
type clientRun struct {
	shipped.Suite
	out        string
	parallel   int
	scenarios  []shipped.Scenario
	knownIssue knownIssue
	marked     string // If set, the mark is only for these clients, which commas separate.
	timesOut   bool   // The mark is for a large call that times out, and not for late answers.

	mu      sync.Mutex
	failed  int
	isWrong bool // Some violation was more than a mark may excuse.
	errs    []error
}

func clients(ctx context.Context, args []string) error {
	r, err := parseClientRun(args)
	if err != nil {
		return err
	}
	if !sandbox.Inside() {
		if obstacle := riggingObstacle(); obstacle != nil && os.Getenv("CI") == "true" {
			return obstacle
		} else if obstacle != nil {
			fmt.Printf("%s the clients' scenarios\n%v\n", skipNotice, obstacle)
			return nil
		}
		status, err := sandbox.Rerun(ctx)
		if err == nil {
			os.Exit(status)
		}
		return err
	}
	if err := sandbox.Furnish(); err != nil {
		return err
	}
	if r.Network, err = network.New(); err != nil {
		return err
	}
	return r.knownIssue.judge(r.run(ctx))
}

func parseClientRun(args []string) (*clientRun, error) {
	r := &clientRun{}
	flags := flag.NewFlagSet("clients", flag.ExitOnError)
	flags.StringVar(&r.Binary, "binary", "target/release/flotilla", "the nodes' program")
	flags.StringVar(&r.out, "out", "target/faults", "where scenarios that do not pass leave the nodes' logs")
	flags.DurationVar(&r.Hold, "hold", 20*time.Second, "how long a fault lasts")
	flags.IntVar(&r.parallel, "parallel", 4, "scenarios at once")
	quick := flags.Bool("quick", false, "only one or two scenarios of each kind")
	only := flags.String("only", "", "scenarios to play, with commas")
	add := func(isCommandLine bool) func(string) error {
		return func(value string) error {
			name, command, _ := strings.Cut(value, "=")
			argv := strings.Split(command, " ")
			r.Clients = append(r.Clients, shipped.Client{Name: name, Argv: argv, IsCommandLine: isCommandLine})
			_, err := exec.LookPath(argv[0])
			return err
		}
	}
	flags.Func("driver", "NAME=COMMAND: a library's driver; may be repeated", add(false))
	flags.Func("command-line", "NAME=BINARY: the command line", add(true))
	r.knownIssue.addFlags(flags)
	flags.StringVar(&r.marked, "in", "", "NAME,...: the known issue excuses only the clients with these names")
	flags.BoolVar(&r.timesOut, "large-times-out", false, "the known issue excuses a large call that times out, in place of late answers")
	flags.Parse(args)

	names := splitList(*only)
	scenarios := slices.Clone(shipped.Scenarios)
	if len(names) > 0 {
		scenarios = append(scenarios, shipped.KnownStalls...)
	}
	r.scenarios = slices.DeleteFunc(scenarios, func(s shipped.Scenario) bool {
		return *quick && !s.Quick || len(names) > 0 && !slices.Contains(names, s.Name)
	})
	if len(r.Clients) == 0 || len(r.scenarios) < len(names) {
		return nil, errors.New("there must be a client, and faults/README.md lists the scenarios")
	}
	return r, r.knownIssue.validate()
}

func (r *clientRun) run(ctx context.Context) error {
	fmt.Printf("%-22s", "longest wait")
	for _, client := range r.Clients {
		fmt.Printf(" %14s", client.Name)
	}
	fmt.Println()
	var playing sync.WaitGroup
	slots := make(chan struct{}, r.parallel)
	for _, scenario := range r.scenarios {
		if slots <- struct{}{}; ctx.Err() != nil {
			break
		}
		playing.Go(func() { r.play(scenario); <-slots })
	}
	playing.Wait()
	if err := errors.Join(append(r.errs, ctx.Err())...); err != nil || r.failed == 0 {
		return err
	}
	fmt.Printf("%d failed; the nodes' logs are in %s\n", r.failed, r.out)
	if r.isWrong {
		return errNotPassed
	}
	return errStalled
}

func (r *clientRun) mayExcuse(verdict shipped.Verdict) bool {
	if r.marked != "" && !slices.Contains(strings.Split(r.marked, ","), verdict.Client) {
		return len(verdict.Violations) == 0
	}
	if r.timesOut {
		return verdict.OnlyLargeCallsTimedOut(r.knownIssue.upTo)
	}
	return verdict.OnlyWaited(r.knownIssue.upTo)
}

// play keeps the nodes' data in the sandbox's memory, since the disk is not what is judged.
func (r *clientRun) play(scenario shipped.Scenario) {
	dir := filepath.Join("/dev/shm", scenario.Name)
	verdicts, err := r.Play(scenario, dir)
	row, details := fmt.Sprintf("%-22s", scenario.Name), ""
	for _, verdict := range verdicts {
		if count := len(verdict.Violations); count > 0 {
			verdict.Figure = "FAIL " + verdict.Figure
			details += fmt.Sprintf("    %s (1 of %d) %s\n", verdict.Client, count, verdict.Violations[0])
		}
		row += fmt.Sprintf(" %14s", verdict.Figure)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Print(row, "\n", details)
	for _, verdict := range verdicts {
		r.isWrong = r.isWrong || !r.mayExcuse(verdict)
	}
	if err != nil {
		r.errs = append(r.errs, fmt.Errorf("%s: %w", scenario.Name, err))
	}
	if details != "" || err != nil {
		r.failed++
		logs := filepath.Join(r.out, "clients-"+scenario.Name)
		os.RemoveAll(logs)
		os.CopyFS(logs, os.DirFS(dir)) // Some scenarios have no cluster, and so no logs.
	}
}
