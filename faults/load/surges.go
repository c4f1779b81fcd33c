package load

// More load, for as long as a fault wants it. It is recorded and judged like the rest.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

const (
	writesPerStormRoom = 100
	writesPerLargeRoom = 12
)

// Storm has many callers make plain calls with short deadlines, and try again at once. Each has a room of its own.
// Many writes are given up after a refusal, and must never appear.
func (l *Load) Storm(callers int) (stop func()) {
	return l.surge(callers, writesPerStormRoom, func(r *room) *history.Operation {
		m := pick(history.Mutation{Kind: history.Append, Name: logs[0], Value: r.newLabel()},
			history.Mutation{Kind: history.Increment, Name: counter, Delta: 1 + rand.Int64N(1e6)})
		op := l.Begin(1, history.Request{Room: r.name, ID: newID(), Kind: m.Kind, Mutations: []history.Mutation{m}})
		for range 1 + rand.IntN(6) {
			timeout := pick(rand.N(30*time.Millisecond), 100*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
			if attempt := l.Attempt(op, client.Target{Node: l.AnyNode()}, timeout); attempt.IsAnswer() {
				break
			}
		}
		return op
	})
}

// WriteLargeValues keeps that many large writes on their way at once, to different rooms. Each is read as soon as it ends.
func (l *Load) WriteLargeValues(callers int) (stop func()) {
	return l.surge(callers, writesPerLargeRoom, func(r *room) *history.Operation {
		r.labelEnd = client.Large
		put := func(key string) history.Mutation {
			return history.Mutation{Kind: history.Put, Name: key, Value: r.newLabel()}
		}
		mutations := pick([]history.Mutation{put(keys[0])}, []history.Mutation{put(twins[0]), put(twins[1])})
		r.labelEnd = "" // The small record tells for good whether the write took effect, and how often.
		mutations = append(mutations, history.Mutation{Kind: history.Append, Name: logs[0], Value: r.newLabel()})
		op := l.Begin(1, history.Request{Room: r.name, ID: newID(), Kind: history.Batch, Mutations: mutations})
		for range 1 + rand.IntN(3) {
			if attempt := l.Attempt(op, l.anyTarget(op.Shard), 2*anyTimeout()); attempt.IsAnswer() {
				break
			}
			time.Sleep(rand.N(200 * time.Millisecond))
		}
		l.perform(r, l.Begin(1, history.Request{Room: r.name, Kind: history.Get, Name: mutations[0].Name}))
		return op
	})
}

// WriteByCoarseClock has many callers date their ids to the second, so that thousands of ids and outcomes share a millisecond.
func (l *Load) WriteByCoarseClock(callers int) (stop func()) {
	return l.surge(callers, writesPerStormRoom, func(r *room) *history.Operation {
		date := fmt.Sprintf("%012x", time.Now().Truncate(time.Second).UnixMilli())
		request := history.Request{Room: r.name, ID: date[:8] + "-" + date[8:] + newID()[13:], Kind: history.Batch}
		for range 1 + rand.IntN(40) {
			request.Mutations = append(request.Mutations, history.Mutation{Kind: history.Increment, Name: counter, Delta: 1 + rand.Int64N(1e12)})
		}
		op := l.Begin(1, request)
		if attempt := l.Attempt(op, l.anyTarget(op.Shard), anyTimeout()); attempt.IsAnswer() && rand.IntN(10) == 0 {
			l.retryLater(op)
		}
		return op
	})
}

// surge gives each caller one room after another. Writes whose outcome is unknown are settled later.
func (l *Load) surge(callers, writesPerRoom int, write func(*room) *history.Operation) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	fillRoom := func() {
		r := l.newRoom(fmt.Sprintf("%s-room-%d", l.prefix, l.opened.Add(1)))
		defer l.Retire(r.name)
		for writes := 0; writes < writesPerRoom && sleep(ctx, rand.N(10*time.Millisecond)); writes++ {
			op := write(r)
			if op.Answer() != nil || op.Earliest() == history.Never {
				continue
			}
			settled := make(chan struct{})
			l.retries.Go(func() { l.retry(op); close(settled) })
			if r.unknowns.Add(1) >= unknownsPerRoom {
				select {
				case <-settled:
				case <-ctx.Done():
				}
			}
		}
	}
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				fillRoom()
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}
