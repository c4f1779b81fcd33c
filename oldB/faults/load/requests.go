package load

// The mix of requests. Few names make for many conflicts.

import (
	"fmt"
	"math"
	"math/rand/v2"

	"flotilla/faults/history"
)

var (
	keys  = []string{"k", "k/1", "k/2", "k/3"}
	twins = []string{"twin/a", "twin/b"} // Only batches put them, and always both.
	logs  = []string{"chat", "k"}        // One shares its name with a key, and must not mix with it.
)

const counter = "count"

func pick[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func anyLog() string { return pick(logs[0], logs[0], logs[1]) }

func (r *room) nextRequest() history.Request {
	if rand.IntN(100) < 30 {
		return r.nextRead()
	}
	return r.nextWrite(r.ids.next(r.name))
}

func (r *room) nextWrite(id string) history.Request {
	if isEdited(r.name) && rand.IntN(3) == 0 {
		return r.nextEditingWrite(id)
	}
	request := history.Request{Room: r.name, ID: id}
	switch dice := rand.IntN(70); {
	case dice < 15:
		request.Kind = history.Batch
		request.Guards, request.Mutations = r.nextBatch()
	default:
		m := r.nextMutation()
		request.Kind, request.Mutations = m.Kind, []history.Mutation{m}
		if (m.Kind == history.Put || m.Kind == history.Delete) && rand.IntN(2) == 0 {
			request.Guards = []history.Guard{r.nextGuard(m.Name)}
		}
	}
	return request
}

func (r *room) nextRead() history.Request {
	if isEdited(r.name) && rand.IntN(2) == 0 {
		return r.nextEditingRead()
	}
	request := history.Request{Room: r.name, Kind: pick(history.Get, history.Get, history.Scan, history.Read)}
	switch request.Kind {
	case history.Get:
		request.Name = pick(pick(keys...), pick(keys...), pick(twins...), counter)
	case history.Scan:
		request.Name, request.Limit = pick("", "", "k/", "twin/"), pick(0, 0, 2, 3)
		request.Start, request.End = pick("", "", "k/2"), pick("", "", "twin/b")
	default:
		request.Name, request.Forward, request.Limit = anyLog(), pick(true, false), pick(1, 3, 10)
		request.Position = pick(0, r.recent(r.records, request.Name, 10))
	}
	return request
}

func (r *room) nextMutation() history.Mutation {
	switch dice := rand.IntN(100); {
	case dice < 35:
		return history.Mutation{Kind: history.Append, Name: anyLog(), Value: r.newLabel()}
	case dice < 70:
		return history.Mutation{Kind: history.Put, Name: pick(keys...), Value: r.newLabel()}
	case dice < 85:
		return history.Mutation{Kind: history.Increment, Name: counter, Delta: rand.Int64N(2001) - 1000}
	case dice < 95:
		return history.Mutation{Kind: history.Delete, Name: pick(keys[1:]...)}
	case dice < 96:
		return history.Mutation{Kind: history.MaxAge, Name: anyLog()}
	case dice < 97:
		return history.Mutation{Kind: history.Trim, Name: logs[1], Before: math.MaxUint64}
	default:
		log := anyLog()
		return history.Mutation{Kind: history.Trim, Name: log, Before: r.recent(r.records, log, 30) + pick[uint64](0, 1)}
	}
}

func (r *room) nextBatch() (guards []history.Guard, mutations []history.Mutation) {
	for range rand.IntN(3) {
		guards = append(guards, r.nextGuard(pick(keys...)))
	}
	mutations = append(mutations, history.Mutation{Kind: history.Put, Name: twins[0], Value: r.newLabel()})
	for range rand.IntN(3) {
		mutations = append(mutations, r.nextMutation())
	}
	if rand.IntN(10) == 0 { // Fails halfway, as the twin is not a number, and must leave no trace.
		mutations = append(mutations, history.Mutation{Kind: history.Increment, Name: twins[0], Delta: 1})
	}
	return guards, append(mutations, history.Mutation{Kind: history.Put, Name: twins[1], Value: r.newLabel()})
}

func (r *room) nextGuard(key string) history.Guard {
	if rand.IntN(6) == 0 {
		return history.Guard{Key: key}
	}
	return history.Guard{Key: key, Version: r.recent(r.versions, key, pick(1, 1, 1, 3))}
}

// newLabel differs between rooms too, so that a value which strays into another room shows.
func (r *room) newLabel() string {
	return fmt.Sprintf("v%d.%04x%s", r.labels.Add(1), rand.IntN(1<<16), r.labelEnd)
}
