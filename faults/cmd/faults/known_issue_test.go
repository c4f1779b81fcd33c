package main

import (
	"errors"
	"testing"
	"time"

	"flotilla/faults/check"
)

func TestAMarkExcusesOnlyAStallAndFailsOnceTheRunPasses(t *testing.T) {
	always, sometimes := knownIssue{id: "an-example"}, knownIssue{id: "An example", sometimes: true}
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

func TestAMarkExcusesNoLongerStallThanItsLimitAndNothingBesideIt(t *testing.T) {
	short := check.Violation{Promise: check.Resumes, Waited: 9 * time.Second}
	for name, story := range map[string]struct {
		beside             check.Violation
		healsLate, excused bool
	}{
		"another such stall":       {short, false, true},
		"a longer stall":           {check.Violation{Promise: check.Resumes, Waited: 10 * time.Second}, true, false},
		"a lost write":             {check.Violation{Promise: check.Durable}, true, false},
		"a late catch-up":          {check.Violation{Promise: check.Heals, Unfinished: true}, false, false},
		"a marked late catch-up":   {check.Violation{Promise: check.Heals, Unfinished: true}, true, true},
		"an honest disk suspected": {check.Violation{Promise: check.Heals}, true, false},
	} {
		c := campaign{knownIssue: knownIssue{upTo: 9 * time.Second}, healsLate: story.healsLate}
		if c.mayExcuse(&check.Verdict{Checked: 1, Violations: []check.Violation{short, story.beside}}) != story.excused {
			t.Errorf("%s: excused is not %v", name, story.excused)
		}
	}
}

func TestAMarkExcusesEitherStallsOrLateSubscriptions(t *testing.T) {
	for _, tellsLate := range []bool{false, true} {
		c := campaign{knownIssue: knownIssue{upTo: 8 * time.Second}, tellsLate: tellsLate}
		for v, excused := range map[check.Violation]bool{
			{Promise: check.Resumes, Waited: 6 * time.Second}:                         !tellsLate,
			{Promise: check.DeliversOrFails, Unserved: true, Waited: 6 * time.Second}: tellsLate,
			{Promise: check.DeliversOrFails, Waited: 6 * time.Second}:                 false,
			{Promise: check.DeliversOrFails, Unserved: true, Waited: 9 * time.Second}: false,
			{Promise: check.FollowIsWhole}:                                            false,
		} {
			if c.mayExcuse(&check.Verdict{Checked: 1, Violations: []check.Violation{v}}) != excused {
				t.Errorf("%+v, with -tells-late %t: excused is not %t", v, tellsLate, excused)
			}
		}
	}
}

func TestAMarkWithoutALimitIsRefused(t *testing.T) {
	for limit, accepted := range map[string]bool{"0": false, "9s": true} {
		_, errOfRun := parseCampaign([]string{"-binary", "true", "-known-issue", "an-example", "-up-to", limit})
		_, errOfClients := parseClientRun([]string{"-driver", "any=true", "-known-issue", "an-example", "-up-to", limit})
		if (errOfRun == nil) != accepted || (errOfClients == nil) != accepted {
			t.Errorf("-up-to %s gave %v and %v", limit, errOfRun, errOfClients)
		}
	}
}
