package main

import (
	"testing"
	"time"

	"flotilla/faults/shipped"
)

func TestAMarkExcusesOnlyWhatItNames(t *testing.T) {
	gaveUp := []string{"resumes: the follower gave up"}
	for name, story := range map[string]struct {
		marked  string
		upTo    time.Duration
		verdict shipped.Verdict
		want    bool
	}{
		"any client's":     {"", time.Minute, shipped.Verdict{Client: "go", Violations: gaveUp}, false},
		"another client's": {"rust", time.Minute, shipped.Verdict{Client: "go", Violations: gaveUp}, false},
		"another's pass":   {"rust", time.Minute, shipped.Verdict{Client: "go"}, true},
		"no answer":        {"go", time.Minute, shipped.Verdict{Client: "go", Violations: gaveUp}, false},
	} {
		if r := (&clientRun{marked: story.marked, knownIssue: knownIssue{upTo: story.upTo}}); r.mayExcuse(story.verdict) != story.want {
			t.Errorf("%s: excused is not %v", name, story.want)
		}
	}
}
