package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/client"
	"flotilla/faults/history"
	"flotilla/faults/load"
)

// observe knows nothing of the faults, so it can hold stalls only to a limit that it is given.
func observe(ctx context.Context, args []string) error {
	var options load.Options
	flags := flag.NewFlagSet("observe", flag.ExitOnError)
	addrs := flags.String("addr", "127.0.0.1:7400", "some of the cluster's nodes, with commas")
	out := flags.String("out", "faults-observed", "where to leave the record and the report")
	duration := flags.Duration("duration", time.Minute, "how long to load the cluster")
	patience := flags.Duration("patience", time.Minute, "how long the cluster may take to recover afterwards")
	flags.IntVar(&options.Rooms, "rooms", 64, "busy at once")
	flags.IntVar(&options.Rate, "rate", 8000, "operations a second, if each took no time")
	flags.BoolVar(&options.Basic, "basic", false, "demand only what a node of format version 4 offers")
	probeRate := flags.Int("probe-rate", 2000, "probes a second at most, shared among the shards")
	checks := checkFlags(flags)
	flags.Parse(args)
	if len(splitList(*addrs)) == 0 || min(options.Rooms, options.Rate, *probeRate) < 1 {
		return errors.New("there must be an address, a room and both rates")
	}
	if err := os.MkdirAll(*out, 0o755); err != nil {
		return err
	}

	recorder := history.NewRecorder(0)
	connected, err := client.Connect(recorder, splitList(*addrs))
	if err != nil {
		return err
	}
	options.ProbeInterval = max(200*time.Millisecond, time.Duration(connected.Shards())*time.Second/time.Duration(*probeRate))
	fmt.Printf("loading %d shards for %v, and probing each every %v\n", connected.Shards(), *duration, options.ProbeInterval)
	running := load.Start(connected, options)
	select {
	case <-ctx.Done():
	case <-time.After(*duration):
	}
	running.Stop(*patience)
	connected.Close()

	record := recorder.Finish()
	if err := record.Save(filepath.Join(*out, recordFile)); err != nil {
		return err
	}
	return mustPass(judge(record, *checks, *out))
}

func recheck(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	checks := checkFlags(flags)
	if flags.Parse(args); flags.NArg() != 1 {
		return errors.New("usage: faults check [flags] DIR, where DIR holds " + recordFile)
	}
	record, err := history.Load(filepath.Join(flags.Arg(0), recordFile))
	if err != nil {
		return err
	}
	return mustPass(judge(record, *checks, flags.Arg(0)))
}

func checkFlags(flags *flag.FlagSet) *check.Options {
	options := &check.Options{}
	flags.DurationVar(&options.SearchTime, "search-time", time.Minute, "for each room, after which it is undecided")
	flags.DurationVar(&options.MaxStall, "max-stall", 0, "the longest that a shard may take no writes under outside faults; 0 only reports it")
	return options
}

func mustPass(verdict *check.Verdict, err error) error {
	if err == nil && !verdict.Passed() {
		return errNotPassed
	}
	return err
}
