package main

import (
	"errors"
	"flag"
	"fmt"
	"time"

	"flotilla/faults/check"
)

// errStalled is errNotPassed where nothing was wrong but the time that the cluster took.
var errStalled = fmt.Errorf("%w, for time alone", errNotPassed)

// A knownIssue marks a run as expected to fail. It excuses only stalls up to its limit: a longer one,
// a lost write, a wrong answer or a crash fails a marked run like any other.
type knownIssue struct {
	id        string
	sometimes bool
	upTo      time.Duration
}

func (k *knownIssue) addFlags(flags *flag.FlagSet) {
	flags.StringVar(&k.id, "known-issue", "", "expect a stall, for the known issue with this id")
	flags.BoolVar(&k.sometimes, "sometimes", false, "report and tolerate a run in which the known issue does not show")
	flags.DurationVar(&k.upTo, "up-to", 0, "the longest stall that the known issue excuses; required with it")
}

func (k knownIssue) validate() error {
	if k.id != "" && k.upTo <= check.ResumeWithin {
		return fmt.Errorf("-known-issue needs -up-to, with the longest stall that it excuses, which is over %v", check.ResumeWithin)
	}
	return nil
}

// judge takes the outcome of a run, and returns that of the command.
func (k knownIssue) judge(outcome error) error {
	switch {
	case k.id == "" || outcome != nil && !errors.Is(outcome, errStalled):
		return outcome
	case outcome != nil:
		fmt.Println("known issue still shows:", k.id)
	case k.sometimes:
		fmt.Println("known issue did not show this time:", k.id)
	default:
		fmt.Printf("this run passes now: take off its mark, and the known issue %q\n", k.id)
		return errNotPassed
	}
	return nil
}
