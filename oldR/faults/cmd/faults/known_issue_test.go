package main

import (
	"errors"
	"testing"

	"flotilla/faults/check"
)

func TestAMarkExcusesOnlyAStallAndFailsOnceTheRunPasses(t *testing.T) {
	always, sometimes := knownIssue{title: "An example"}, knownIssue{title: "An example", sometimes: true}
	for _, c := range []struct {
		mark    knownIssue
		outcome error
		passes  bool
	}{
		{knownIssue{}, nil, true},
		{knownIssue{}, errStalled, false},
		{always, errStalled, true},
		{always, nil, false},
		{sometimes, nil, true},
		{sometimes, errNotPassed, false},
		{sometimes, errors.New("the run itself failed"), false},
	} {
		if err := c.mark.judge(c.outcome); (err == nil) != c.passes {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestALostWriteBesideAStallIsNotAStall(t *testing.T) {
	verdict := &check.Verdict{Checked: 1, Violations: []check.Violation{{Promise: check.Resumes}, {Promise: check.Durable}}}
	if onlyStalled(verdict) {
		t.Error("it was excused")
	}
}
