package check

// Logs whose records expire during the run.

import (
	"slices"

	"flotilla/faults/history"
)

func checkAgeingLogs(record *history.Record, found *findings) {
	for _, log := range record.AgeingLogs {
		checkAgeingReads(log, found)
		checkTrailingReader(log, found)
	}
}

// checkAgeingReads requires each read to be all that was appended, less a beginning that is old enough and never shrinks.
func checkAgeingReads(log *history.AgeingLog, found *findings) {
	var (
		records []history.Item
		sent    []history.Time
		expired int
	)
	for _, op := range log.Operations {
		answer := op.Success()
		if op.IsWrite() {
			m := op.Mutations[0]
			records, sent = append(records, history.Item{Name: m.Name, Value: m.Value, Version: answer.Effects[0].Version}), append(sent, op.Earliest())
			continue
		}
		gone := len(records) - len(answer.Items)
		switch {
		case gone < 0 || !slices.Equal(records[gone:], answer.Items):
			found.add(Durable, answer.Received, log.Room, "%v is not the end of the %d records that were appended", answer.Items, len(records))
		case gone > 0 && answer.Received < sent[gone-1]+log.Age:
			found.add(Durable, answer.Received, log.Room, "%v, sent at %v, has gone before its age of %v", records[gone-1], sent[gone-1], log.Age)
		case gone < expired:
			found.add(Expires, answer.Received, log.Room, "%v had expired, and is back", records[gone])
		case gone > 0 && answer.TrimmedBefore <= records[gone-1].Version || gone < len(records) && answer.TrimmedBefore > records[gone].Version:
			found.add(Linearizable, answer.Received, log.Room, "a trim to %d does not account for the first %d records", answer.TrimmedBefore, gone)
		default:
			expired = gone
			continue
		}
		return
	}
}

// checkTrailingReader allows a gap only after a 410, and that only once a record may have expired.
func checkTrailingReader(log *history.AgeingLog, found *findings) {
	var values []string
	firstExpiry := history.Never
	for _, op := range log.Operations {
		if op.IsWrite() {
			values, firstExpiry = append(values, op.Mutations[0].Value), min(firstExpiry, op.Earliest()+log.Age)
		}
	}
	const anywhere = -1
	next := anywhere
	for _, read := range log.Reads {
		if read.Next == "" && read.Received < firstExpiry {
			found.add(FollowIsWhole, read.Received, log.Room, "the offset %s got 410, though nothing can have expired", read.From)
		}
		if read.From == history.StreamStart {
			next = anywhere
		}
		for _, message := range read.Messages {
			place := slices.Index(values, message)
			if place < 0 {
				place = len(values) // The last append may have had no answer.
			}
			if next != anywhere && place != next {
				found.add(FollowIsWhole, read.Received, log.Room, "the offset %s gave record %d when %d was next", read.From, place, next)
				return
			}
			next = place + 1
		}
	}
}
