package flotilla

// Calls that do not go on the stream. A node forwards these to the leader.
//
// A small one is for a leader that its group can reach and we cannot. A large one has a connection
// apart, where it holds up neither pings nor small calls however slow the link is.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"flotilla/clients/go/internal/pb"
)

const (
	// bulkCalls is how many large calls are sent to a node at once. With more they would all be late.
	bulkCalls = 8
	// Their connection is pinged after one bulkStep without a byte, and closed after bulkSilentSteps.
	bulkStep        = time.Second
	bulkSilentSteps = 3
	// Its first byte takes several round trips, and the stream puts up with 2 s for one.
	bulkHandshakeSteps = 6
)

// A bulk is the connection for large calls. It is closed once it is distrusted and they have ended.
type bulk struct {
	conn     *grpc.ClientConn
	received *atomic.Int64 // Bytes.
	turns    chan struct{}
	users    sync.WaitGroup
}

// forward uses the stream's own connection, so that its pings speak for this call too.
func (l *link) forward(k *call, now time.Time) {
	k.place, k.link, k.due = sent, l, now.Add(k.patience())
	l.forwardingUntil = now.Add(patience)
	// A write should hear "not applied" before we stop waiting. A read's reply may be long.
	until := k.deadline
	if k.isWrite() && k.due.Before(until) {
		until = k.due
	}
	ctx, stop := context.WithDeadline(l.ctx, until)
	k.setUnary(stop)
	go l.callUnary(ctx, l.store, k.request)
}

func (l *link) sendLarge(k *call, now time.Time) {
	if l.bulk == nil {
		received := new(atomic.Int64)
		conn, _ := l.client.dial(l.addr, received) // The same has worked for the stream.
		l.bulk = &bulk{conn: conn, received: received, turns: make(chan struct{}, bulkCalls)}
	}
	k.place, k.due = sent, now.Add(recheckPause)
	ctx, stop := context.WithDeadline(l.ctx, k.deadline)
	k.setUnary(stop)
	b := l.bulk
	b.users.Go(func() {
		select {
		case b.turns <- struct{}{}:
			watched, unwatch := context.WithCancel(l.client.withHeaders(ctx))
			go b.closeWhenSilent(watched)
			l.callUnary(ctx, pb.NewStoreClient(b.conn), k.request)
			unwatch()
			<-b.turns
		case <-ctx.Done():
		}
	})
}

// distrustBulk gives later large calls a new connection, since this one may be broken.
func (l *link) distrustBulk() {
	if old := l.bulk; old != nil {
		l.bulk = nil
		go func() { old.users.Wait(); old.conn.Close() }()
	}
}

// closeWhenSilent is a goroutine. The connection may have died without a word.
func (b *bulk) closeWhenSilent(ctx context.Context) {
	for silentSteps := 0; silentSteps < bulkSilentSteps || b.received.Load() == 0 && silentSteps < bulkHandshakeSteps; {
		counted := b.received.Load()
		if !sleep(ctx, bulkStep) {
			return
		}
		if silentSteps++; b.received.Load() != counted {
			silentSteps = 0
		} else if silentSteps == 1 {
			go b.ping(ctx)
		}
	}
	b.conn.Close()
}

// ping opens an empty stream, which a node ends at once.
func (b *bulk) ping(ctx context.Context) {
	if stream, err := pb.NewStoreClient(b.conn).Stream(ctx); err == nil {
		stream.CloseSend()
		stream.Recv()
	}
}

func (l *link) callUnary(ctx context.Context, store pb.StoreClient, request *pb.Call) {
	var trailer metadata.MD
	reply, err := invoke(l.client.withHeaders(ctx), store, request, grpc.Trailer(&trailer))
	if err != nil {
		if ctx.Err() != nil {
			return // The call has moved on, or is taken back like any that a node sits on.
		}
		failure := failureOf(err, trailer)
		if failure.Reason == pb.Error_NOT_LEADER { // The node has followed the hints itself.
			failure.Reason = pb.Error_NO_QUORUM
		}
		reply.Result = &pb.Reply_Error{Error: failure}
	}
	l.client.locked(func() { l.client.onReply(l, reply, time.Now()) })
}

func invoke(ctx context.Context, store pb.StoreClient, request *pb.Call, option grpc.CallOption) (*pb.Reply, error) {
	switch kind := request.Request.(type) {
	case *pb.Call_Get:
		got, err := store.Get(ctx, kind.Get, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Get{Get: got}}, err
	case *pb.Call_Scan:
		got, err := store.Scan(ctx, kind.Scan, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Scan{Scan: got}}, err
	case *pb.Call_Read:
		got, err := store.Read(ctx, kind.Read, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Read{Read: got}}, err
	default:
		got, err := store.Batch(ctx, request.GetBatch(), option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Write{Write: got}}, err
	}
}
