package main

import (
	"errors"
	"flag"
	"fmt"
	"slices"

	"flotilla/faults/check"
)

// errStalled is errNotPassed where nothing was wrong but the time that the cluster took.
var errStalled = fmt.Errorf("%w, for time alone", errNotPassed)

// A knownIssue marks a run as expected to fail. It excuses only stalls: a lost write, a wrong
// answer or a crash fails a marked run like any other.
type knownIssue struct {
	title     string
	sometimes bool
}

func (k *knownIssue) addFlags(flags *flag.FlagSet) {
	flags.StringVar(&k.title, "known-issue", "", "expect a stall, for the README's known issue with this title")
	flags.BoolVar(&k.sometimes, "sometimes", false, "report and tolerate a run in which the known issue does not show")
}

// judge takes the outcome of a run, and returns that of the command.
func (k knownIssue) judge(outcome error) error {
	switch {
	case k.title == "" || outcome != nil && !errors.Is(outcome, errStalled):
		return outcome
	case outcome != nil:
		fmt.Println("known issue still shows:", k.title)
	case k.sometimes:
		fmt.Println("known issue did not show this time:", k.title)
	default:
		fmt.Printf("this run passes now: take off its mark, and the known issue %q\n", k.title)
		return errNotPassed
	}
	return nil
}

func onlyStalled(verdict *check.Verdict) bool { return onlyBroke(verdict, check.Resumes) }

func onlyBroke(verdict *check.Verdict, promises ...check.Promise) bool {
	for _, violation := range verdict.Violations {
		if !slices.Contains(promises, violation.Promise) {
			return false
		}
	}
	return len(verdict.Undecided) == 0 && verdict.Checked > 0
}
