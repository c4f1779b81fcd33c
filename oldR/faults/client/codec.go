package client

// Translation between the record's terms and the protocol's.

import (
	"cmp"
	"time"

	"github.com/google/uuid"

	"flotilla/faults/api"
	"flotilla/faults/history"
)

// maxAge is longer than any run, so a log that has it must never lose a record to it.
const maxAge = 12 * time.Hour

func encode(r *history.Request) *api.Call {
	room, name, limit := []byte(r.Room), []byte(r.Name), uint32(r.Limit)
	switch r.Kind {
	case history.Get:
		return &api.Call{Request: &api.Call_Get{Get: &api.GetRequest{Partition: room, Key: name}}}
	case history.Scan:
		scan := &api.ScanRequest{Partition: room, Prefix: name, Start: []byte(r.Start), Limit: limit}
		if r.End != "" {
			scan.End = []byte(r.End)
		}
		return &api.Call{Request: &api.Call_Scan{Scan: scan}}
	case history.Read:
		read := &api.ReadRequest{Partition: room, Log: name, Limit: limit}
		if r.Forward {
			read.Range = &api.ReadRequest_From{From: r.Position}
		} else if r.Position != 0 {
			read.Range = &api.ReadRequest_Before{Before: r.Position}
		}
		return &api.Call{Request: &api.Call_Read{Read: read}}
	default:
		return encodeWrite(r)
	}
}

func encodeWrite(r *history.Request) *api.Call {
	uid, m := uuid.MustParse(r.ID), r.Mutations[0]
	room, id, name := []byte(r.Room), uid[:], []byte(m.Name)
	var guard *uint64
	if len(r.Guards) > 0 {
		guard = &r.Guards[0].Version
	}
	call := &api.Call{}
	switch r.Kind {
	case history.Put:
		call.Request = &api.Call_Put{Put: &api.PutRequest{Partition: room, RequestId: id, Key: name, Value: inflate(m.Value), IfVersion: guard}}
	case history.Delete:
		call.Request = &api.Call_Delete{Delete: &api.DeleteRequest{Partition: room, RequestId: id, Key: name, IfVersion: guard}}
	case history.Increment:
		call.Request = &api.Call_Increment{Increment: &api.IncrementRequest{Partition: room, RequestId: id, Key: name, Delta: m.Delta}}
	case history.Append:
		call.Request = &api.Call_Append{Append: &api.AppendRequest{Partition: room, RequestId: id, Log: name, Record: inflate(m.Value)}}
	case history.Trim:
		call.Request = &api.Call_Trim{Trim: &api.TrimRequest{Partition: room, RequestId: id, Log: name, Before: m.Before}}
	case history.MaxAge:
		call.Request = &api.Call_SetMaxAge{SetMaxAge: &api.SetMaxAgeRequest{Partition: room, RequestId: id, Log: name, MaxAgeMs: uint64(maxAge.Milliseconds())}}
	case history.Batch:
		batch := &api.BatchRequest{Partition: room, RequestId: id}
		for _, g := range r.Guards {
			batch.Guards = append(batch.Guards, &api.Guard{Key: []byte(g.Key), Version: g.Version})
		}
		for _, m := range r.Mutations {
			batch.Mutations = append(batch.Mutations, encodeMutation(m))
		}
		call.Request = &api.Call_Batch{Batch: batch}
	}
	return call
}

func encodeMutation(m history.Mutation) *api.Mutation {
	encoded := &api.Mutation{Name: []byte(m.Name)}
	switch m.Kind {
	case history.Put:
		encoded.Kind = &api.Mutation_Put{Put: inflate(m.Value)}
	case history.Delete:
		encoded.Kind = &api.Mutation_Delete{Delete: true}
	case history.Increment:
		encoded.Kind = &api.Mutation_Increment{Increment: m.Delta}
	case history.Append:
		encoded.Kind = &api.Mutation_Append{Append: inflate(m.Value)}
	case history.Trim:
		encoded.Kind = &api.Mutation_TrimBefore{TrimBefore: m.Before}
	case history.MaxAge:
		encoded.Kind = &api.Mutation_MaxAgeMs{MaxAgeMs: uint64(maxAge.Milliseconds())}
	}
	return encoded
}

func decode(r *history.Request, reply *api.Reply, a *history.Attempt) {
	a.Outcome = history.Done
	switch get, scan, read, write := reply.GetGet(), reply.GetScan(), reply.GetRead(), reply.GetWrite(); {
	case get != nil && r.Kind == history.Get:
		if get.Found {
			a.Items = []history.Item{{Name: r.Name, Value: deflate(get.Value), Version: get.Version}}
		}
	case scan != nil && r.Kind == history.Scan:
		a.More, a.Next = scan.Next != nil, string(scan.Next)
		for _, item := range scan.Items {
			a.Items = append(a.Items, history.Item{Name: string(item.Key), Value: deflate(item.Value), Version: item.Version})
		}
	case read != nil && r.Kind == history.Read:
		a.Items, a.More, a.TrimmedBefore = decodeRecords(r.Name, read.Records), read.More, read.TrimmedBefore
	case write != nil && r.IsWrite():
		a.Shard, a.Term, a.Leader = write.Shard, write.Term, write.Leader
		for _, effect := range write.Effects {
			a.Effects = append(a.Effects, history.Effect{Version: effect.Version, Counter: effect.GetCounter()})
		}
		if len(a.Effects) == 0 {
			a.Effects = []history.Effect{{Version: write.Version, Counter: write.GetCounter()}}
		}
	case reply.GetError() != nil:
		decodeError(reply.GetError(), a)
	default: // A reply of the wrong kind: the server took the request for something that it was not.
		a.Outcome, a.Reason = history.Unknown, history.Invalid
	}
}

func decodeError(failure *api.Error, a *history.Attempt) {
	a.Outcome, a.Reason, a.Leader = history.Unknown, failure.Reason.String(), failure.Leader
	switch {
	case failure.Reason == api.Error_UNSPECIFIED:
		a.Reason = cmp.Or(failure.Message, a.Reason)
	case failure.Reason == api.Error_GUARD_FAILED, failure.Reason == api.Error_NOT_A_COUNTER, failure.Reason == api.Error_COUNTER_OVERFLOW:
		a.Outcome, a.FailedGuard, a.FoundVersion = history.Rejected, int(failure.Guard), failure.Version
	case failure.Outcome == api.Error_NOT_APPLIED:
		a.Outcome = history.NotApplied
	}
}

func decodeRecords(log string, records []*api.Record) []history.Item {
	var items []history.Item
	for _, record := range records {
		items = append(items, history.Item{Name: log, Value: deflate(record.Value), Version: record.Position})
	}
	return items
}
