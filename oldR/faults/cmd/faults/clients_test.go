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
		"any stall":        {"", 0, shipped.Verdict{Client: "go", Violations: gaveUp}, true},
		"its client's":     {"go", 0, shipped.Verdict{Client: "go", Violations: gaveUp}, true},
		"another client's": {"rust", 0, shipped.Verdict{Client: "go", Violations: gaveUp}, false},
		"another's pass":   {"rust", time.Minute, shipped.Verdict{Client: "go"}, true},
		"no answer":        {"go", time.Minute, shipped.Verdict{Client: "go", Violations: gaveUp}, false},
	} {
		if r := (&clientRun{marked: story.marked, upTo: story.upTo}); r.mayExcuse(story.verdict) != story.want {
			t.Errorf("%s: excused is not %v", name, story.want)
		}
	}
}
