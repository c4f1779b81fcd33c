package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/cluster"
	"flotilla/faults/load"
	"flotilla/faults/nemesis"
	"flotilla/faults/network"
	"flotilla/faults/sandbox"
)

// A campaign is a series of rounds. Each has the next seed and a new cluster.
type campaign struct {
	binary, out     string
	memory          string
	seed            uint64
	duration, round time.Duration
	eraseWithin     time.Duration
	sealing         bool
	nodes, shards   int
	gateways        int
	rackSize        int
	keep, keepGoing bool
	healsLate       bool
	tellsLate       bool
	stampDirs       bool
	loops           []int
	load            load.Options
	faults          []nemesis.Fault
	knownIssue      knownIssue
	network         *network.Network // Nil outside a sandbox.
}

func run(ctx context.Context, args []string) error {
	c, err := parseCampaign(args)
	if err != nil {
		return err
	}
	if sandbox.Inside() {
		if err := sandbox.Furnish(); err != nil {
			return err
		}
		if c.network, err = network.New(); err != nil {
			return err
		}
		return c.knownIssue.judge(c.run(ctx))
	}
	if obstacle := riggingObstacle(); obstacle != nil {
		if err := c.skipRiggedFaults(obstacle); err != nil || len(c.faults) == 0 {
			return err
		}
		return c.knownIssue.judge(c.run(ctx))
	}
	status, err := sandbox.Rerun(ctx)
	if err == nil {
		os.Exit(status)
	}
	return err
}

func parseCampaign(args []string) (*campaign, error) {
	c := &campaign{load: load.Options{ProbeInterval: 200 * time.Millisecond}}
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	flags.StringVar(&c.binary, "binary", "target/release/flotilla", "the program to judge")
	flags.StringVar(&c.out, "out", "target/faults", "where rounds that do not pass leave their evidence")
	flags.Uint64Var(&c.seed, "seed", rand.Uint64N(1e9), "of the first round")
	flags.DurationVar(&c.duration, "duration", 0, "how long to attack; 0 is one round with each fault once")
	flags.DurationVar(&c.round, "round", 3*time.Minute, "how long to attack one cluster")
	flags.IntVar(&c.nodes, "nodes", 0, "at least 3; 0 lets each round's seed choose")
	flags.IntVar(&c.shards, "shards", 0, "0 lets each round's seed choose")
	flags.IntVar(&c.gateways, "gateways", 0, "how many HTTP gateways to run, with producers and readers of streams")
	flags.StringVar(&c.memory, "memory", "256 MiB", "of each node")
	flags.IntVar(&c.rackSize, "rack-size", 0, "nodes in each rack; with 0 they name none")
	flags.BoolVar(&c.stampDirs, "stamp-dir", false, "give each node a stamp_dir, on a disk of its own")
	flags.BoolVar(&c.sealing, "sealing", false, "give the nodes the least checkpoint_bytes, so that faults meet sealed history; it fails if none is sealed")
	flags.DurationVar(&c.eraseWithin, "erase-within", 0, "the nodes' erase_within, so that faults meet purges; 0 leaves the default")
	flags.BoolVar(&c.keepGoing, "keep-going", false, "go on after a round that does not pass")
	flags.BoolVar(&c.keep, "keep", false, "leave the evidence of rounds that pass too")
	flags.IntVar(&c.load.Rooms, "rooms", 24, "busy at once")
	flags.IntVar(&c.load.Rate, "rate", 12000, "operations a second, if each took no time")
	flags.BoolVar(&c.load.Bulky, "bulky", false, "write larger values to a larger log, so that faults meet long merges")
	flags.BoolVar(&c.load.Large, "large", false, "add a room whose values are of up to 1 MiB")
	flags.BoolVar(&c.load.Groups, "groups", false, "add two consumer groups")
	flags.BoolVar(&c.load.Feeds, "feeds", false, "add consumers of the change feed")
	flags.Func("feed-driver", "PROGRAM,ARG,...: with -feeds, a library's consumer; may be repeated", func(words string) error {
		c.load.FeedDrivers = append(c.load.FeedDrivers, splitList(words))
		return nil
	})
	flags.BoolVar(&c.load.Basic, "basic", false, "demand only what a node of format version 4 offers")
	loops := flags.String("loops", "0,1,2,3,4", "each start of a node draws its number of loops from these; 0 lets the node choose")
	only := flags.String("only", "", "faults to use, with commas, among: "+faultNames(nemesis.Catalogue))
	except := flags.String("except", "", "faults to leave out")
	c.knownIssue.addFlags(flags)
	flags.BoolVar(&c.healsLate, "heals-late", false, "the known issue also excuses a catch-up that ends only within a minute of the load")
	flags.BoolVar(&c.tellsLate, "tells-late", false, "in place of stalls, the known issue excuses a subscription that is served or ended late")
	flags.Parse(args)

	errs := [6]error{4: c.knownIssue.validate()}
	if !c.load.Basic {
		c.loops, errs[5] = parseNumbers(*loops)
	}
	c.faults, errs[0] = nemesis.Select(splitList(*only), splitList(*except))
	c.binary, errs[1] = exec.LookPath(c.binary)
	c.out, errs[2] = filepath.Abs(c.out)
	if c.nodes != 0 && c.nodes < 3 || c.load.Rooms < 1 || c.load.Rate < 1 {
		errs[3] = errors.New("there must be at least 3 nodes, a room and a rate")
	}
	return c, errors.Join(errs[:]...)
}

const skipNotice = "SKIPPED, as they need root:"

// riggingObstacle returns why networks, disks and clocks cannot be rigged here, or nil.
func riggingObstacle() error {
	obstacles := []error{sandbox.Available()}
	for _, tool := range []string{"ip", "nft", "mkfs.ext4"} {
		_, err := exec.LookPath(tool)
		obstacles = append(obstacles, err)
	}
	for _, device := range []string{"/dev/fuse", "/dev/loop-control", "/dev/net/tun"} {
		_, err := os.Stat(device)
		obstacles = append(obstacles, err)
	}
	if cluster.ClockLibrary() == "" {
		obstacles = append(obstacles, errors.New("libfaketime is not installed"))
	}
	return errors.Join(obstacles...)
}

func (c *campaign) skipRiggedFaults(obstacle error) error {
	skipped := slices.DeleteFunc(slices.Clone(c.faults), func(f nemesis.Fault) bool { return !f.NeedsRoot() })
	if len(skipped) == 0 {
		return nil
	}
	c.faults = slices.DeleteFunc(c.faults, nemesis.Fault.NeedsRoot)
	if os.Getenv("CI") == "true" {
		return fmt.Errorf("cannot run %s: %w", faultNames(skipped), obstacle)
	}
	fmt.Printf("%s %s\n%v\n", skipNotice, faultNames(skipped), obstacle)
	return nil
}

func (c *campaign) run(ctx context.Context) error {
	var rounds, failed, faults, checked int
	began, failure := time.Now(), errStalled
	for left := c.duration; rounds == 0 || left > 0 && ctx.Err() == nil; left = c.duration - time.Since(began) {
		result, err := c.playRound(ctx, c.seed+uint64(rounds), min(left, c.round))
		if err != nil {
			return err
		}
		rounds, faults, checked = rounds+1, faults+result.faults, checked+result.Checked
		if !result.Passed() {
			if !c.mayExcuse(result.Verdict) {
				failure = errNotPassed
			}
			if failed++; !c.keepGoing {
				break
			}
		}
	}
	fmt.Printf("%d faults and %d checked operations in %v\n%d passed, %d failed\n",
		faults, checked, time.Since(began).Round(time.Second), rounds-failed, failed)
	if failed > 0 {
		return failure
	}
	return nil
}

func (c *campaign) mayExcuse(verdict *check.Verdict) bool {
	for _, v := range verdict.Violations {
		isMarked := v.Promise == check.Resumes
		if c.tellsLate {
			isMarked = v.Unserved
		}
		stalled := isMarked && v.Waited <= c.knownIssue.upTo
		if !stalled && !(c.healsLate && v.Unfinished) {
			return false
		}
	}
	return len(verdict.Undecided) == 0 && verdict.Checked > 0
}

func faultNames(faults []nemesis.Fault) string {
	var names []string
	for _, fault := range faults {
		names = append(names, fault.Name)
	}
	return strings.Join(names, ", ")
}

func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

func parseNumbers(list string) (numbers []int, _ error) {
	for _, word := range splitList(list) {
		number, err := strconv.Atoi(word)
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, number)
	}
	return numbers, nil
}
