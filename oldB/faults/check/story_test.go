package check

import (
	"fmt"
	"time"

	"flotilla/faults/history"
)

// A story is an honest record of one room in one shard, with names for the parts that tests doctor.
type story struct {
	history.Record
	now history.Time

	put, overwrite, get, refusedPut, guardedPut *history.Operation
	reuse                                       *history.Operation
	increment, getCounter                       *history.Operation
	batch, scan                                 *history.Operation
	firstAppend, retriedAppend, lostAppend      *history.Operation
	read, trim, readTrimmed                     *history.Operation
	follow                                      *history.Follow
}

var replicas = []string{"a", "b", "c"}

func honestStory() *story {
	s := &story{}
	s.IDWindow = time.Minute
	s.Placements = []history.Placement{{Replicas: [][]string{replicas}}}
	s.Conditions = []history.Condition{{Change: "calm"}}
	s.tellOfKeys()
	s.tellOfLogs()

	// The shard loses its majority for 10 s, and takes 4 s more to resume.
	s.probe(2*time.Second, history.Done)
	s.Conditions = append(s.Conditions,
		history.Condition{At: 3 * time.Second, Harm: history.Harm{Down: []string{"a"}, Cut: []history.Pair{{"b", "c"}}}},
		history.Condition{At: 13 * time.Second, Harm: history.Harm{Down: []string{"a"}}})
	s.Exits = []history.Exit{{At: 3 * time.Second, Node: "a", Explained: true}}
	s.probe(4*time.Second, history.Unknown)
	s.probe(17*time.Second, history.Done)
	return s
}

func (s *story) tellOfKeys() {
	s.put = s.write(done(1), put("k", "one"))
	s.overwrite = s.write(done(2), put("k", "two"))
	s.reuse = s.write(history.Attempt{Outcome: history.NotApplied, Reason: history.Invalid}, history.Mutation{Kind: history.Delete, Name: "absent"})
	s.reuse.ID = s.overwrite.ID
	s.refusedPut = s.write(history.Attempt{Outcome: history.NotApplied}, put("k", "refused"))
	s.guardedPut = s.write(history.Attempt{Outcome: history.Rejected, Reason: history.GuardFailed, FoundVersion: 2}, put("k", "guarded"))
	s.guardedPut.Guards = []history.Guard{{Key: "k", Version: 1}}
	s.get = s.ask(history.Request{Kind: history.Get, Name: "k"}, item("k", "two", 2))

	s.increment = s.write(done(3), history.Mutation{Kind: history.Increment, Name: "n", Delta: 5})
	s.increment.Attempts[0].Effects[0].Counter = 5
	s.getCounter = s.ask(history.Request{Kind: history.Get, Name: "n"}, item("n", "5", 3))

	// The scan overlaps the batch, so it may show all of it or none.
	s.batch = s.write(done(4, 5), put("twin/a", "left"), put("twin/b", "right"))
	s.scan = s.ask(history.Request{Kind: history.Scan, Name: "twin/"}, item("twin/a", "left", 4), item("twin/b", "right", 5))
	s.scan.Attempts[0].Sent = s.batch.Attempts[0].Sent
}

func (s *story) tellOfLogs() {
	first, second, third := item("log", "first", 10), item("log", "second", 12), item("log", "third", 15)
	s.firstAppend = s.write(done(10), appendOf("first"))
	s.retriedAppend = s.write(history.Attempt{Outcome: history.Unknown}, appendOf("second"))
	s.attempt(s.retriedAppend, done(12))
	s.attempt(s.retriedAppend, done(12))
	s.write(history.Attempt{Outcome: history.Unknown}, appendOf("third"))
	s.lostAppend = s.write(history.Attempt{Outcome: history.Unknown}, appendOf("never"))

	whole := history.Request{Kind: history.Read, Name: "log", Forward: true}
	s.read = s.ask(whole, first, second, third)
	s.follow = &history.Follow{Room: "room", Log: "log", Replies: []history.FollowReply{
		{Received: s.now, Records: []history.Item{first}},
		{Received: s.now, Records: []history.Item{second, third}},
	}}
	s.Follows = []*history.Follow{s.follow}

	s.trim = s.write(done(11), history.Mutation{Kind: history.Trim, Name: "log", Before: 11})
	s.readTrimmed = s.ask(whole, second, third)
	s.readTrimmed.Attempts[0].TrimmedBefore = 11
}

func (s *story) write(reply history.Attempt, mutations ...history.Mutation) *history.Operation {
	request := history.Request{Kind: history.Batch, ID: fmt.Sprint(len(s.Operations)), Mutations: mutations}
	return s.add(request, reply)
}

func (s *story) ask(request history.Request, items ...history.Item) *history.Operation {
	return s.add(request, history.Attempt{Outcome: history.Done, Items: items})
}

func (s *story) add(request history.Request, reply history.Attempt) *history.Operation {
	request.Room = "room"
	op := &history.Operation{Request: request}
	s.attempt(op, reply)
	s.Operations = append(s.Operations, op)
	return op
}

func (s *story) attempt(op *history.Operation, reply history.Attempt) {
	reply.Sent, reply.Received = s.now+time.Millisecond, s.now+2*time.Millisecond
	s.now = reply.Received
	op.Attempts = append(op.Attempts, reply)
}

func (s *story) probe(at history.Time, outcome history.Outcome) {
	reply := done(uint64(at))
	reply.Outcome, reply.Sent, reply.Received = outcome, at, at+time.Millisecond
	request := history.Request{Room: "probe", Kind: history.Put, Mutations: []history.Mutation{put("k", "probe")}}
	s.Probes = append(s.Probes, &history.Operation{Request: request, Attempts: []history.Attempt{reply}})
}

func done(versions ...uint64) history.Attempt {
	reply := history.Attempt{Outcome: history.Done, Term: 1, Leader: 1}
	for _, version := range versions {
		reply.Effects = append(reply.Effects, history.Effect{Version: version})
	}
	return reply
}

func put(key, value string) history.Mutation {
	return history.Mutation{Kind: history.Put, Name: key, Value: value}
}

func appendOf(record string) history.Mutation {
	return history.Mutation{Kind: history.Append, Name: "log", Value: record}
}

func item(name, value string, version uint64) history.Item {
	return history.Item{Name: name, Value: value, Version: version}
}

func reply(op *history.Operation) *history.Attempt { return &op.Attempts[len(op.Attempts)-1] }
