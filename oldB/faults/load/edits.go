package load

// What half of the rooms do besides: edit, drop, list, expire, and go by time. The others drop nothing,
// so that all that they wrote must be there at the end.

import (
	"math/rand/v2"
	"strings"
	"time"

	"flotilla/faults/history"
)

const (
	editedSuffix = "-edited"
	lease        = "lease"    // The one key that may have a TTL.
	imported     = "imported" // The one log whose records bring their own times.

	// No fault sets a clock back so far, or ahead so far.
	longAgoMs, farAheadMs = 1_000_000_000, 9_000_000_000_000
)

var editedLogs = []string{logs[0], logs[1], imported}

func isEdited(room string) bool { return strings.HasSuffix(room, editedSuffix) }

func (r *room) nextEditingRead() history.Request {
	request := history.Request{Room: r.name}
	switch dice := rand.IntN(10); {
	case dice < 2:
		request.Kind, request.Name = history.Get, lease
	case dice < 4:
		request.Kind, request.Reverse = history.Scan, true
		request.Name, request.Limit = pick("", "", "k/", "twin/"), pick(0, 1, 2, 3)
		request.Start, request.End = pick("", "", "k/2"), pick("", "", "twin/b")
	case dice < 5:
		request.Kind, request.Limit = history.ListLogs, pick(0, 0, 1)
	default:
		request.Kind, request.Name = history.ReadLog, pick(anyLog(), anyLog(), imported)
		request.Forward, request.Edits, request.Limit = pick(true, false), pick(true, false), pick(1, 3, 10)
		if request.Forward && rand.IntN(2) == 0 {
			request.SinceMs = r.recent(r.timesMs, request.Name, 10) + pick[uint64](0, 1)
		} else {
			request.Position = pick(0, r.recent(r.ends, request.Name, 10))
		}
	}
	return request
}

func (r *room) batchOf(id string, mutations ...history.Mutation) history.Request {
	return history.Request{Room: r.name, ID: id, Kind: history.BatchIf, Mutations: mutations}
}

func (r *room) nextEditingWrite(id string) history.Request {
	request := r.batchOf(id, r.nextEdit())
	for rand.IntN(4) == 0 {
		request.Mutations = append(request.Mutations, pick(r.nextEdit, r.nextMutation)())
	}
	for rand.IntN(4) == 0 {
		request.Guards = append(request.Guards, r.nextCondition())
	}
	return request
}

func (r *room) nextCondition() history.Guard {
	switch key, log := pick(lease, pick(keys...)), anyLog(); rand.IntN(4) {
	case 0:
		return r.nextGuard(key)
	case 1:
		return history.Guard{Key: key, Test: pick(history.Exists, history.Exists, history.Absent)}
	default:
		return history.Guard{Key: log, Test: history.EndsAt, Version: pick(0, r.recent(r.ends, log, 1), r.recent(r.ends, log, 2))}
	}
}

func (r *room) nextEdit() history.Mutation {
	switch dice := rand.IntN(100); {
	case dice < 50:
		m := history.Mutation{Kind: history.Erase, Name: anyLog()}
		if m.Target = r.recent(pick(r.records, r.records, r.ends), m.Name, 8); rand.IntN(2) == 0 {
			m.Kind, m.Value = history.Replace, r.newLabel()
		}
		if m.Target != 0 && r.beginEdit(m) {
			return m
		}
		return r.nextMutation()
	case dice < 72:
		// Some end while the room is busy, some between its audits, and some never.
		ttl := pick(0, rand.N(200*time.Millisecond), rand.N(time.Second), rand.N(time.Minute), 12*time.Hour)
		return history.Mutation{Kind: history.Put, Name: lease, Value: r.newLabel(), TTL: (ttl + time.Millisecond - 1).Truncate(time.Millisecond)}
	case dice < 90:
		rising := uint64(longAgoMs + r.labels.Load()/8 + rand.Int64N(4))
		return history.Mutation{Kind: history.AppendAt, Name: imported, Value: r.newLabel(), TimeMs: pick(rising, rising, rising, farAheadMs)}
	case dice < 94:
		return history.Mutation{Kind: history.DropLog, Name: pick(editedLogs...)}
	case dice < 99:
		return history.Mutation{Kind: history.DropKeys, Name: pick("k", "k/", "twin/", "l")}
	default:
		return history.Mutation{Kind: history.DropPartition}
	}
}

// beginEdit refuses an edit while another like it has no answer, since their markers could not be told apart.
func (r *room) beginEdit(m history.Mutation) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isFree := !r.editing[m.Marker(0)]
	r.editing[m.Marker(0)] = true
	return isFree
}
