package shipped

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"flotilla/faults/check"
)

// A Verdict is what became of one client in one scenario.
type Verdict struct {
	Client     string
	Figure     string // For people: the longest wait, say.
	Violations []string

	longest  time.Duration
	late     int // The violations in which the answer did come.
	timedOut int // Those in which a large call ended with its outcome unknown.
}

func (v *Verdict) add(promise check.Promise, format string, args ...any) {
	v.Violations = append(v.Violations, fmt.Sprintf("%s: %s", promise, fmt.Sprintf(format, args...)))
}

// OnlyWaited reports whether every violation is an answer that came late, but within limit.
func (v *Verdict) OnlyWaited(limit time.Duration) bool {
	return v.late == len(v.Violations) && (v.late == 0 || v.longest <= limit)
}

// OnlyLargeCallsTimedOut reports whether every violation is a large call that gave up, within limit.
func (v *Verdict) OnlyLargeCallsTimedOut(limit time.Duration) bool {
	return v.timedOut == len(v.Violations) && (v.timedOut == 0 || v.longest <= limit)
}

// An outage is a time in which no answer is owed. Errors in it must name one of the addresses.
type outage struct {
	from, to time.Time
	addrs    []string
}

// waited leaves out the part of a wait that ended with the outage.
func (o outage) waited(from, to time.Time) time.Duration {
	if from.Before(o.to) && to.After(o.from) {
		from = o.to
	}
	return to.Sub(from)
}

func (o outage) excuses(at time.Time) bool {
	return at.After(o.from) && at.Before(o.to.Add(check.ResumeWithin))
}

// judge holds what a client said of a room to what its log holds in the end.
func (v *Verdict) judge(r *room, log []answer, o outage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v.checkAnswers(r, log)
	if r.hasFollower {
		v.checkFollower(r, log, o)
	}
	for _, c := range r.calls {
		switch {
		case c.outcome == ok:
			v.checkWait(r, "a call", o.waited(c.began, c.ended))
		case !o.excuses(c.ended):
			v.add(check.Resumes, "%s: after %v: %s", r.name, c.ended.Sub(c.began).Round(time.Millisecond), c.text)
			v.longest = max(v.longest, c.ended.Sub(c.began))
			if r.isBulky && c.outcome == unknown {
				v.timedOut++
			}
		case len(o.addrs) > 0 && !slices.ContainsFunc(o.addrs, func(addr string) bool { return strings.Contains(c.text, addr) }):
			v.add(check.WellFormed, "%s: the error names no address: %s", r.name, c.text)
		}
	}
	v.Figure = fmt.Sprintf("%.1fs", v.longest.Seconds())
}

func (v *Verdict) checkWait(r *room, who string, wait time.Duration) {
	if r.isBulky {
		return
	}
	if v.longest = max(v.longest, wait); wait > check.ResumeWithin {
		v.late++
		v.add(check.Resumes, "%s: %s waited %v", r.name, who, wait.Round(time.Millisecond))
	}
}

func (v *Verdict) checkAnswers(r *room, log []answer) {
	positions := map[string][]uint64{}
	for _, record := range log {
		positions[record.text] = append(positions[record.text], record.position)
	}
	var seen uint64
	for _, c := range r.calls {
		switch at := positions[c.label]; {
		case c.label == "" && c.outcome == ok:
			if c.position < seen || c.position > 0 && !slices.Contains(log, c.answer) {
				v.add(check.Linearizable, "%s: a read got %s at %d, after position %d", r.name, c.text, c.position, seen)
			}
		case len(at) > 1:
			v.add(check.AtMostOnce, "%s: %s is at %v", r.name, c.label, at)
		case c.outcome == ok && !slices.Contains(at, c.position):
			v.add(check.Durable, "%s: %s was acknowledged at %d, and is at %v", r.name, c.label, c.position, at)
		case c.outcome == failed && len(at) > 0:
			v.add(check.NotAppliedIsTrue, "%s: %s is at %v, after: %s", r.name, c.label, at, c.text)
		}
		seen = max(seen, c.position)
	}
}

func (v *Verdict) checkFollower(r *room, log []answer, o outage) {
	delivered := map[uint64]time.Time{}
	for i, d := range r.deliveries {
		if d.outcome != ok {
			if !o.excuses(d.at) {
				v.add(check.Resumes, "%s: the follower gave up: %s", r.name, d.text)
			}
			return
		}
		if i >= len(log) || d.answer != log[i] {
			v.add(check.FollowIsWhole, "%s: the follower got %s at %d out of turn", r.name, d.text, d.position)
			return
		}
		delivered[d.position] = d.at
	}
	for _, c := range r.calls {
		if c.label == "" || c.outcome != ok {
			continue
		}
		at, came := delivered[c.position]
		if !came {
			// The fault ended long ago, so this is more than a stall, and no mark excuses it.
			v.add(check.Heals, "%s: the follower never got %s", r.name, c.label)
			return
		}
		v.checkWait(r, "the follower", o.waited(c.ended, at))
	}
}
