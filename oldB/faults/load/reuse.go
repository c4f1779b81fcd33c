package load

// A careless client, which uses an id again for a different write.

import (
	"math/rand/v2"
	"slices"

	"flotilla/faults/history"
)

// reuseID races the write, follows it at once, or comes after a fault or two.
func (l *Load) reuseID(r *room, op *history.Operation) {
	request := r.differentWrite(op.Request)
	l.retries.Go(func() {
		sleep(l.retriesWait, pick(0, rand.N(reuseSoon), rand.N(reuseLate)))
		l.retry(l.Begin(clientsPerRoom+1, request))
	})
}

// differentWrite often differs in a single detail, which a fingerprint could overlook.
func (r *room) differentWrite(first history.Request) history.Request {
	inBatch := history.Batch
	if first.Kind == history.BatchIf {
		inBatch = history.BatchIf
	}
	for {
		second := first
		second.Guards, second.Mutations = slices.Clone(first.Guards), slices.Clone(first.Mutations)
		for i, m := range second.Mutations {
			if m.Value != "" { // No two writes have the same.
				second.Mutations[i].Value = r.newLabel()
			}
		}
		switch m := &second.Mutations[rand.IntN(len(second.Mutations))]; rand.IntN(4) {
		case 0:
			second = r.nextWrite(first.ID)
		case 1:
			second.Kind, second.Guards = inBatch, append(second.Guards, r.nextGuard(pick(keys...)))
		case 2:
			if m.Kind == history.Increment {
				m.Delta++
			} else if m.Kind == history.Delete {
				second.Kind, m.Name = inBatch, pick(keys[1:]...)
			}
		}
		if !slices.Equal(first.Mutations, second.Mutations) || !slices.EqualFunc(first.Guards, second.Guards, meanTheSame) {
			return second
		}
	}
}

func meanTheSame(a, b history.Guard) bool {
	wantsNoKey := func(g history.Guard) bool { return g.Test == history.Absent || g.Test == "" && g.Version == 0 }
	return a == b || a.Key == b.Key && wantsNoKey(a) && wantsNoKey(b)
}
