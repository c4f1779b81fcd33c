package check

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"

	"flotilla/faults/history"
)

var roomModel = porcupine.Model{
	Init: func() any { return newState() },
	Step: func(before, input, _ any) (bool, any) { return before.(*state).take(input.(*step)) },

	Equal:             func(a, b any) bool { return a.(*state).equal(b.(*state)) },
	DescribeOperation: func(input, _ any) string { return input.(*step).describe() },
	DescribeState:     func(s any) string { return fmt.Sprintf("%+v", *s.(*state)) },
}

// checkLinearizability returns how many answers the search covered, unless it ran out of time.
func (r *room) checkLinearizability(searchTime time.Duration, found *findings) (checked int, decided bool) {
	steps := r.steps()
	result := porcupine.CheckOperationsTimeout(roomModel, steps, searchTime)
	if result == porcupine.Unknown {
		return 0, false
	}
	if result == porcupine.Illegal {
		found.add(Linearizable, history.Time(steps[0].Call), r.name, "no order of its %d operations explains the replies", len(steps))
	}
	for _, s := range steps {
		if s.Input.(*step).answer != nil {
			checked++
		}
	}
	return checked, true
}

// steps turns all the attempts of an operation into one interval: from the first that was not
// refused to the first that was answered. So a second effect, or a refused one, has no explanation.
func (r *room) steps() []porcupine.Operation {
	seenAs := map[string]uint64{}
	for _, s := range r.sightings {
		seenAs[s.Value] = s.Version
	}
	var steps []porcupine.Operation
	var all []*step
	for _, op := range r.operations {
		s := &step{Operation: op, answer: op.Answer(), versions: make([]uint64, len(op.Mutations))}
		if s.answer == nil && (!op.IsWrite() || !mayHaveRun(op)) {
			continue
		}
		for i, m := range op.Mutations {
			if s.answer == nil && m.Edits() {
				s.versions[i] = r.unclaimedMarker(m)
			} else if s.answer == nil && m.Value != "" {
				s.versions[i] = seenAs[m.Value]
			} else if s.succeeded() {
				s.versions[i] = s.answer.Effects[i].Version
			}
		}
		steps = append(steps, porcupine.Operation{ClientId: op.Client, Input: s, Call: int64(op.Earliest()), Return: int64(s.end())})
		all = append(all, s)
	}
	r.boundTimes(all)
	return steps
}

func (s *step) describe() string {
	switch {
	case s.Kind == history.ListLogs:
		return fmt.Sprintf("%s limit=%d → %v more=%t", s.Kind, s.Limit, s.answer.Names, s.answer.More)
	case s.Kind == history.ReadLog && s.answer.End != nil:
		return fmt.Sprintf("%s %s forward=%t position=%d since=%d edits=%t limit=%d → %v at %v more=%t trimmed=%d end=%d", s.Kind, s.Name,
			s.Forward, s.Position, s.SinceMs, s.Edits, s.Limit, s.answer.Items, s.answer.TimesMs, s.answer.More, s.answer.TrimmedBefore, *s.answer.End)
	case !s.IsWrite():
		return fmt.Sprintf("%s %s [%s, %s) reverse=%t forward=%t position=%d limit=%d → %v more=%t trimmed=%d", s.Kind, s.Name,
			s.Start, s.End, s.Reverse, s.Forward, s.Position, s.Limit, s.answer.Items, s.answer.More, s.answer.TrimmedBefore)
	case s.answer == nil:
		return fmt.Sprintf("%v if %v → unknown", s.Mutations, s.Guards)
	case s.answer.Outcome == history.Rejected:
		return fmt.Sprintf("%v if %v → %s, found %d", s.Mutations, s.Guards, s.answer.Reason, s.answer.FoundVersion)
	default:
		return fmt.Sprintf("%v if %v → %v", s.Mutations, s.Guards, s.answer.Effects)
	}
}
