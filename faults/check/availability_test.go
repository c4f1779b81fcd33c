package check

import (
	"slices"
	"testing"
	"time"

	"flotilla/faults/history"
)

func TestOnlyARoundTripThroughAPausedNodesSocketExcusesAnAnswer(t *testing.T) {
	out, back, b := []history.Pair{{"a", "b"}}, []history.Pair{{"b", "a"}}, []string{"b"}
	for how, c := range map[string]struct {
		first, then history.Harm
		isHonest    bool
	}{
		"it wakes and can reply":  {history.Harm{Paused: b}, history.Harm{Cut: out}, true},
		"it was killed":           {history.Harm{}, history.Harm{Cut: out}, false},
		"it stays paused":         {history.Harm{Paused: b}, history.Harm{Down: b, Paused: b}, false},
		"it could not be asked":   {history.Harm{Paused: b, Cut: out}, history.Harm{Cut: out}, false},
		"nobody was up to ask it": {history.Harm{Paused: b, Down: []string{"a"}}, history.Harm{Cut: out}, false},
		"it cannot reply":         {history.Harm{Paused: b}, history.Harm{Cut: back}, false},
	} {
		c.first.Down, c.then.Down = append(c.first.Down, "b", "c"), slices.Concat(c.then.Down, []string{"c"})
		s := &story{}
		s.Placements = []history.Placement{{Replicas: [][]string{replicas}}}
		s.Conditions = []history.Condition{{Harm: c.first}, {At: time.Second + time.Microsecond, Harm: c.then}}
		s.probe(time.Second, history.Done)
		var found findings
		if checkMinoritiesAreSilent(&s.Record, &found); (len(found) == 0) != c.isHonest {
			t.Errorf("when %s: found %v", how, found)
		}
	}
}
