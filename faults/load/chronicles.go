package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"flotilla/faults/history"
)

// KeepChronicle appends to one log until ctx ends, with long lulls, and reads it from every time that it has shown.
// Other rooms are too short-lived to see a clock go wrong more than once.
func (l *Load) KeepChronicle(ctx context.Context) {
	r := l.newRoom(fmt.Sprintf("%s-room-%d%s", l.prefix, l.opened.Add(1), editedSuffix))
	for isLull := false; sleep(ctx, rand.N(80*time.Millisecond)); isLull = isLull != (rand.IntN(40) == 0) {
		request := history.Request{Room: r.name, Kind: history.ReadLog, Name: logs[0], Limit: 10}
		switch dice := rand.IntN(40); {
		case dice < 10 && !isLull:
			request = r.batchOf(newID(), history.Mutation{Kind: history.Append, Name: logs[0], Value: r.newLabel()})
		case dice == 10:
			request = r.batchOf(newID(), history.Mutation{Kind: history.Trim, Name: logs[0], Before: r.recent(r.records, logs[0], 1000) / 2})
		case dice < 34:
			request.Forward, request.Limit = true, pick(1, 10, 100)
			request.SinceMs = r.recent(r.timesMs, logs[0], 1000) + pick[uint64](0, 1)
		}
		op := l.Begin(1, request)
		if attempt := l.Attempt(op, l.anyWay(op), 10*time.Second); attempt.IsAnswer() {
			r.learn(op, &attempt)
		} else if op.IsWrite() && attempt.Outcome == history.Unknown {
			l.retry(op)
		}
	}
	l.Retire(r.name)
}
