package load

// Logs whose records expire during the run. The model knows no ages, so these are recorded apart from the rooms.

import (
	"context"
	secret "crypto/rand"
	"math/rand/v2"
	"regexp"
	"sync"
	"time"

	"flotilla/faults/history"
)

var ageingLabel = regexp.MustCompile(`aged\.[A-Z2-7]{26}`)

// KeepAgeingLog uses a room's log, which has the given maximum age, until ctx ends. It returns random text from each record.
func (l *Load) KeepAgeingLog(ctx context.Context, room string, age time.Duration) (texts []string) {
	log := &history.AgeingLog{Room: room, Age: age}
	l.Edit(func(record *history.Record) { record.AgeingLogs = append(record.AgeingLogs, log) })
	var reading sync.WaitGroup
	defer reading.Wait()
	if len(l.options.Gateways) > 0 {
		reading.Go(func() { l.trail(ctx, log) })
	}
	for sleep(ctx, rand.N(150*time.Millisecond)) {
		op := l.readOfAgeingLog(room)
		if rand.IntN(2) == 0 {
			texts = append(texts, secret.Text())
			record := history.Mutation{Kind: history.Append, Name: logs[0], Value: "aged." + texts[len(texts)-1]}
			op.Request = history.Request{Room: room, Kind: history.Append, ID: newID(), Mutations: []history.Mutation{record}}
			l.retry(op)
		} else {
			l.Attempt(op, l.anyTarget(op.Shard), time.Second)
		}
		if op.Success() != nil {
			l.Edit(func(*history.Record) { log.Operations = append(log.Operations, op) })
		} else if op.IsWrite() {
			break // Nobody will learn its outcome.
		}
	}
	return texts
}

func (l *Load) readOfAgeingLog(room string) *history.Operation {
	return &history.Operation{Shard: l.ShardOf(room), Request: history.Request{Room: room, Kind: history.Read, Name: logs[0], Forward: true}}
}

// HasExpired reports whether a read finds the room's ageing log empty.
func (l *Load) HasExpired(room string) bool {
	op := l.readOfAgeingLog(room)
	page := l.Attempt(op, l.anyTarget(op.Shard), time.Second)
	return page.Outcome == history.Done && len(page.Items) == 0
}

// trail reads through the gateways, now and then so slowly that records expire unread.
func (l *Load) trail(ctx context.Context, log *history.AgeingLog) {
	for from := history.StreamStart; sleep(ctx, rand.N(pick(time.Second, time.Second, 6*time.Second))); {
		read := history.StreamRead{Sent: l.Now(), From: from}
		body, next, isAnswered := l.ReadBytes(l.anyGateway(), log.Room+"/"+logs[0], from)
		if !isAnswered {
			continue
		}
		read.Received, read.Next, read.Messages = l.Now(), next, ageingLabel.FindAllString(body, -1)
		l.Edit(func(*history.Record) { log.Reads = append(log.Reads, read) })
		if from = next; from == "" {
			from = history.StreamStart
		}
	}
}
