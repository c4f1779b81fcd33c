package main

import (
	"errors"
	"slices"
	"testing"
	"time"

	"flotilla/faults/nemesis"
	"flotilla/faults/shipped"
)

func TestEveryFaultAndScenarioIsInARun(t *testing.T) {
	runs, err := readRuns("../../runs.txt")
	if err != nil {
		t.Fatal(err)
	}
	isRun := map[string]bool{}
	for _, fault := range nemesis.Catalogue {
		isRun["run "+fault.Name] = false
	}
	for _, scenario := range shipped.Scenarios {
		isRun["clients "+scenario.Name] = false
	}
	for _, run := range runs {
		for _, name := range namesIn(t, run) {
			isRun[run.args[0]+" "+name] = true
		}
	}
	for name, is := range isRun {
		if !is {
			t.Errorf("%s is in no line of faults/runs.txt: add one", name)
		}
	}
}

// namesIn asks the commands' own parsers, which want programs that exist.
func namesIn(t *testing.T, run listedRun) (names []string) {
	if run.args[0] == "clients" {
		r, err := parseClientRun(slices.Concat(run.args[1:], []string{"-driver", "any=true"}))
		if err != nil {
			t.Fatal(run.line, err)
		}
		for _, scenario := range r.scenarios {
			names = append(names, scenario.Name)
		}
		return names
	}
	c, err := parseCampaign(slices.Concat(run.args[1:], []string{"-binary", "true"}))
	if err != nil {
		t.Fatal(run.line, err)
	}
	for _, fault := range c.faults {
		names = append(names, fault.Name)
	}
	return names
}

func TestOneRunThatFailsOrHangsFailsTheSuite(t *testing.T) {
	for _, c := range []struct {
		script string
		limit  time.Duration
		want   error
	}{
		{"true", time.Minute, nil},
		{"false", time.Minute, errNotPassed},
		{"trap 'exit 0' TERM; while :; do sleep 0.1; done", 300 * time.Millisecond, errNotPassed},
	} {
		runs := []listedRun{{cores: 1, line: "true"}, {cores: 1, line: c.script}, {cores: 10_000, line: "true"}}
		got := sideBySide(t.Context(), runs, c.limit, func(r listedRun) []string { return []string{"sh", "-c", r.line} })
		if !errors.Is(got, c.want) {
			t.Errorf("%q gave %v", c.script, got)
		}
	}
}

func TestARunThatCannotBeRiggedIsSkippedExceptInCI(t *testing.T) {
	t.Setenv("PATH", "") // So that a tool is missing, even for root.
	for ci, passes := range map[string]bool{"": true, "true": false} {
		t.Setenv("CI", ci)
		if err := run(t.Context(), []string{"-binary", "/bin/true", "-only", "flap"}); (err == nil) != passes {
			t.Errorf("with CI=%q it gave %v", ci, err)
		}
	}
}
