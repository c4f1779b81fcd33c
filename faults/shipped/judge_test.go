package shipped

import (
	"strings"
	"testing"
	"time"

	"flotilla/faults/check"
)

func TestTheJudgeSeesEachBrokenPromise(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	first, second := answer{ok, 10, "r0", 0}, answer{ok, 20, "r1", 0}
	for name, story := range map[string]struct {
		spoil func(r *room, log *[]answer, o *outage)
		want  check.Promise
	}{
		"nothing wrong": {func(*room, *[]answer, *outage) {}, ""},
		"a lost write":  {func(_ *room, log *[]answer, _ *outage) { *log = (*log)[:1] }, check.Durable},
		"a repeat":      {func(_ *room, log *[]answer, _ *outage) { *log = append(*log, answer{ok, 30, "r0", 0}) }, check.AtMostOnce},
		"a false no":    {func(r *room, _ *[]answer, _ *outage) { r.calls[1].outcome = failed }, check.NotAppliedIsTrue},
		"a stale read":  {func(r *room, _ *[]answer, _ *outage) { r.calls[2].answer = first }, check.Linearizable},
		"a gap":         {func(r *room, _ *[]answer, _ *outage) { r.deliveries = r.deliveries[1:] }, check.FollowIsWhole},
		"a lost end":    {func(r *room, _ *[]answer, _ *outage) { r.deliveries = r.deliveries[:1] }, check.Heals},
		"a slow call":   {func(r *room, _ *[]answer, _ *outage) { r.calls[2].ended = at(9) }, check.Resumes},
		"a slow follow": {func(r *room, _ *[]answer, _ *outage) { r.deliveries[1].at = at(9) }, check.Resumes},
		"an outage":     {func(r *room, _ *[]answer, o *outage) { r.calls[2].ended, o.to = at(9), at(5) }, ""},
		"a vague error": {func(r *room, _ *[]answer, o *outage) {
			r.calls[2].answer, o.to, o.addrs = answer{outcome: failed, text: "no leader"}, at(5), []string{"a:1"}
		}, check.WellFormed},
	} {
		r := &room{
			calls:       []call{{"r0", at(1), at(2), first}, {"r1", at(2), at(3), second}, {"", at(3), at(4), second}},
			hasFollower: true,
			deliveries:  []delivery{{at(2), first}, {at(3), second}},
		}
		log, o, verdict := []answer{first, second}, outage{}, Verdict{}
		story.spoil(r, &log, &o)
		verdict.judge(r, log, o)
		if found := strings.Join(verdict.Violations, "\n"); !strings.Contains(found, string(story.want)) || story.want == "" && found != "" {
			t.Errorf("%s: got %q", name, found)
		}
	}
}

func TestALimitExcusesOnlyAnswersThatCameWithinIt(t *testing.T) {
	start, record := time.Unix(1, 0), answer{ok, 10, "r0", 0}
	for name, story := range map[string]struct {
		took             time.Duration
		outcome          outcome
		isBulky, excused bool
	}{
		"in time":            {time.Second, ok, false, true},
		"late":               {7 * time.Second, ok, false, true},
		"too late":           {10 * time.Second, ok, false, false},
		"a failed call":      {7 * time.Second, unknown, false, false},
		"a failed large one": {7 * time.Second, unknown, true, false},
	} {
		got, verdict := record, Verdict{}
		got.outcome = story.outcome
		r := &room{calls: []call{{"r0", start, start.Add(story.took), got}}, isBulky: story.isBulky}
		if verdict.judge(r, []answer{record}, outage{}); verdict.OnlyWaited(9*time.Second) != story.excused {
			t.Errorf("%s: excused is not %v, with %q", name, story.excused, verdict.Violations)
		}
	}
}

func TestALimitOnLargeCallsExcusesOnlyOneThatTimedOutWithinIt(t *testing.T) {
	start := time.Unix(1, 0)
	for name, story := range map[string]struct {
		took             time.Duration
		outcome          outcome
		isBulky, excused bool
	}{
		"it timed out":          {10 * time.Second, unknown, true, true},
		"it outlived that":      {hang, unknown, true, false},
		"it was refused":        {time.Second, failed, true, false},
		"a small one timed out": {10 * time.Second, unknown, false, false},
	} {
		verdict := Verdict{}
		r := &room{calls: []call{{"r0", start, start.Add(story.took), answer{outcome: story.outcome}}}, isBulky: story.isBulky}
		if verdict.judge(r, nil, outage{}); verdict.OnlyLargeCallsTimedOut(11*time.Second) != story.excused {
			t.Errorf("%s: excused is not %v, with %q", name, story.excused, verdict.Violations)
		}
	}
}

func TestATouristNoticesAWriteThatRanTwiceAndAStaleRead(t *testing.T) {
	right := []uint64{5, 5, 6, 6, 6, 6, 1, 8, 8, 1, 1, 9, 0, 0}
	for wrong, got := range map[int]uint64{-1: 0, 2: 5, 3: 5, 6: 2, 8: 9, 13: 1} {
		tourist := &tourist{}
		for i, position := range right {
			if i == wrong {
				position = got
			}
			tourist.judge(tour[i], answer{outcome: ok, position: position}, 0)
		}
		if isFaulty := len(tourist.verdict.Violations) > 0; isFaulty != (wrong >= 0) {
			t.Errorf("with %d at step %d: %v", got, wrong, tourist.verdict.Violations)
		}
	}
}
