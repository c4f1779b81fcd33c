package flotilla

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"google.golang.org/grpc/metadata"

	"flotilla/clients/go/internal/pb"
)

const (
	// followSilence ends a stream. A leader sends a sign of life every second.
	followSilence = 3 * time.Second
	// After directAttempts, the leader is taken to be out of our reach, and another replica may relay.
	directAttempts = 8
	// owedRecords is the most that the read which finds the leader brings along.
	owedRecords = 100
)

// TrimmedError tells a follower that any records between the last that it got and this position
// were trimmed before they could be sent.
type TrimmedError struct{ Before uint64 }

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("flotilla: the records before position %d were trimmed", e.Before)
}

// Follow yields a log's records from a position on, in order, with no gap or repeat, and then
// waits for more. It carries on by itself after a failover.
//
// The sequence goes on after a [TrimmedError]. Any other error ends it: the end of ctx, a refusal,
// or the client's timeout passing with no node serving the log, as when the shard has no leader
// ([ErrUnavailable]) or the leader has no room ([ErrOverloaded]). To resume, follow from one past
// the last position received.
func (c *Client) Follow(ctx context.Context, partition, log string, from uint64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		f := follower{Client: c, partition: partition, log: log, from: from, yield: yield, patience: followSilence}
		for giveUp := time.Now().Add(c.options.Timeout); !f.stopped; {
			sleep(ctx, backoff(f.attempts, 5*time.Millisecond, 250*time.Millisecond))
			f.attempts++
			f.wasServed = false
			err := f.attempt(ctx)
			if f.wasServed {
				giveUp = time.Now().Add(c.options.Timeout)
			}
			f.readsOwed = !errors.Is(err, ErrOverloaded)
			mayPass := errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnavailable)
			if ctx.Err() != nil {
				f.fail(fmt.Errorf("flotilla: follow: %w", ctx.Err()))
			} else if !mayPass || time.Now().After(giveUp) {
				f.fail(err)
			}
		}
	}
}

type follower struct {
	*Client
	partition, log string
	from           uint64 // One past everything that has been yielded.
	attempts       int    // Since a stream last said anything.
	wasServed      bool   // The latest attempt brought a stream's reply, or records.
	// The last stream was not refused for lack of room. The next may fail as it did, where reads get through.
	readsOwed bool
	// Doubles whenever it runs out, since a large reply on a slow link looks like silence.
	patience time.Duration
	yield    func(Record, error) bool
	stopped  bool
}

func (f *follower) emit(record Record, err error) { f.stopped = f.stopped || !f.yield(record, err) }

func (f *follower) fail(err error) {
	f.emit(Record{}, err)
	f.stopped = true
}

// attempt follows one leader for as long as that works, and returns why it no longer does.
func (f *follower) attempt(ctx context.Context) error {
	if err := f.findLeader(ctx); err != nil || f.stopped {
		return err
	}
	ctx, cancel := context.WithCancelCause(f.withHeaders(ctx))
	defer cancel(nil)
	l, store, alive, mayForward := f.attach()
	if l == nil {
		return fmt.Errorf("flotilla: follow: %w", ErrUnavailable)
	}
	defer f.locked(func() { l.followers-- })
	defer context.AfterFunc(alive, func() { cancel(nil) })()
	if !mayForward && f.attempts <= directAttempts { // Through a relay, we would be watching the wrong node for silence.
		ctx = metadata.AppendToOutgoingContext(ctx, "flotilla-no-forward", "1")
	}
	silence := time.AfterFunc(f.patience, func() { cancel(errSilent) })
	defer silence.Stop()
	failure := f.stream(ctx, store, silence)
	if context.Cause(ctx) == errSilent {
		f.patience = max(min(2*f.patience, f.options.Timeout), followSilence)
	}
	return fmt.Errorf("flotilla: follow: %w", errorFrom(l.addr, failure))
}

// findLeader does so by a read, with all the care that any call takes.
func (f *follower) findLeader(ctx context.Context) error {
	read := &pb.ReadRequest{Partition: []byte(f.partition), Log: []byte(f.log), Limit: 1, Range: &pb.ReadRequest_From{From: math.MaxUint64}}
	if f.readsOwed {
		read.Limit, read.Range = owedRecords, &pb.ReadRequest_From{From: f.from}
	}
	reply, err := f.read(ctx, f.partition, &pb.Call{Request: &pb.Call_Read{Read: read}})
	if page := reply.GetRead(); f.readsOwed && len(page.GetRecords()) > 0 {
		f.accept(&pb.FollowReply{Records: page.Records, TrimmedBefore: page.TrimmedBefore})
	}
	return err
}

// attach returns the link that has just served the partition, unless it is lost.
func (f *follower) attach() (_ *link, _ pb.StoreClient, alive context.Context, mayForward bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	shard := f.routes.shardOf(f.partition)
	l := f.links[f.leaderOf(shard)]
	if l == nil || !l.isAnswering() {
		return nil, nil, nil, false
	}
	l.followers++
	return l, l.store, l.alive, f.hasReplicaOutOfReach(shard, time.Now())
}

func (f *follower) stream(ctx context.Context, store pb.StoreClient, silence *time.Timer) *pb.Error {
	stream, err := store.Follow(ctx, &pb.FollowRequest{Partition: []byte(f.partition), Log: []byte(f.log), From: f.from})
	if err != nil {
		return unanswered(err)
	}
	for isFirst := true; !f.stopped; isFirst = false {
		reply, err := stream.Recv()
		if err != nil {
			return failureOf(err, stream.Trailer())
		}
		silence.Stop() // The consumer's time is not the leader's.
		f.attempts = 0
		if f.accept(reply); len(reply.Records) == 0 && !isFirst {
			f.patience = followSilence
		}
		silence.Reset(f.patience)
	}
	return unanswered(context.Canceled)
}

func (f *follower) accept(reply *pb.FollowReply) {
	f.wasServed = true
	if reply.TrimmedBefore > f.from {
		f.from = reply.TrimmedBefore
		f.emit(Record{}, &TrimmedError{Before: f.from})
	}
	for _, record := range reply.Records {
		f.from = record.Position + 1
		f.emit(Record{record.Position, record.Value}, nil)
	}
}
