package check

import (
	"fmt"
	"io"
	"time"

	"github.com/anishathalye/porcupine"

	"flotilla/faults/history"
)

// DrawRoom writes a web page of one room's operations and the longest order that explains them.
func DrawRoom(page io.Writer, record *history.Record, name string, searchTime time.Duration) error {
	var steps []porcupine.Operation
	if r := splitIntoRooms(record)[name]; r != nil {
		steps = r.steps()
	}
	_, info := porcupine.CheckOperationsVerbose(roomModel, steps, searchTime)
	info.AddAnnotations(faultAnnotations(record))
	return porcupine.Visualize(roomModel, info, page)
}

// DrawTimeline writes a web page of the faults, each shard's stalls, and the violations.
func DrawTimeline(page io.Writer, record *history.Record, verdict *Verdict) error {
	const most = 500
	annotations := faultAnnotations(record)
	for _, v := range verdict.Violations[:min(most, len(verdict.Violations))] {
		annotations = append(annotations, porcupine.Annotation{
			Tag: "violations", Start: int64(v.At), Description: string(v.Promise), Details: v.String(), BackgroundColor: "#f88",
		})
	}
	for _, s := range verdict.Stalls[:min(most, len(verdict.Stalls))] {
		annotations = append(annotations, porcupine.Annotation{
			Tag: fmt.Sprintf("shard %d", s.Shard), Start: int64(s.From), End: int64(s.To),
			Description: "stalled " + s.Length().Round(time.Millisecond).String(),
		})
	}
	_, info := porcupine.CheckOperationsVerbose(roomModel, nil, 0)
	info.AddAnnotations(annotations)
	return porcupine.Visualize(roomModel, info, page)
}

func faultAnnotations(record *history.Record) []porcupine.Annotation {
	var annotations []porcupine.Annotation
	for _, c := range record.Conditions {
		annotations = append(annotations, porcupine.Annotation{
			Tag: "faults", Start: int64(c.At), Description: c.Change, Details: fmt.Sprintf("%v: %+v", c.At, c.Harm),
		})
	}
	return annotations
}
