package flotilla

// Calls that do not go on the stream. A node forwards these to the leader.
//
// A small one is a listing of partitions, or is for a leader that its group can reach and we cannot. A large
// one has a connection apart, where it holds up neither pings nor small calls however slow the link is.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	// bulkCalls is how many large calls are sent to a node at once. With more they would all be late.
	bulkCalls = 8
	// Their connection is pinged after one bulkStep without a byte, and closed after bulkSilentSteps.
	bulkStep        = time.Second
	bulkSilentSteps = 3
	// It counts as flowing through a pause this long.
	bulkPause = 900 * time.Millisecond
	// Its first byte takes several round trips, and the stream puts up with 2 s for one.
	bulkHandshakeSteps = 6
	// At a shared address it is not pinged, since a balancer or another node would answer.
	sharedBulkStep           = bulkStep / 4
	sharedBulkSilentSteps    = 6
	sharedBulkHandshakeSteps = 8
)

// A bulk is the connection for large calls. It is closed once it is distrusted and they have ended.
type bulk struct {
	conn     *grpc.ClientConn
	received *atomic.Int64 // Bytes.
	pings    atomic.Int64
	turns    chan struct{}
	users    sync.WaitGroup
	isShared bool
}

// A flow is what one large call has seen of its connection.
type flow struct {
	bulk            *bulk
	received, pings int64
	since           time.Time // Of that count of bytes.
	spareLooks      int       // Those that found more bytes, less those spent in waiting.
}

// waitOutPause reports whether to keep what has been sent. That is worth as long a wait as it took.
func (f *flow) waitOutPause() bool {
	if f.spareLooks == 0 {
		return false
	}
	f.spareLooks--
	return true
}

// isFlowing reports whether the node is taking in a call, as it shows by signs of life.
func (f *flow) isFlowing(now time.Time) bool {
	if received := f.bulk.received.Load(); received != f.received {
		if f.received > 0 {
			f.spareLooks++
		}
		f.received, f.since = received, now
	}
	// A ping shows a longer pause, which its answer could hide between two looks.
	before := f.pings
	f.pings = f.bulk.pings.Load()
	return f.pings == before && now.Sub(f.since) < bulkPause
}

// forward uses the stream's own connection, so that its pings speak for this call too.
func (l *link) forward(k *call, now time.Time) {
	k.place, k.link, k.due = sent, l, k.dueAt(now)
	l.forwardingUntil = now.Add(patience)
	// A write should hear "not applied" before we stop waiting. A read's reply may be long.
	until := k.deadline
	if k.isWrite() && k.due.Before(until) {
		until = k.due
	}
	ctx, stop := context.WithDeadline(l.ctx, until)
	k.setUnary(stop)
	if !k.isWrite() && l.isShared() { // The wait grows, in case the read is slow.
		ctx = context.WithValue(ctx, beginWithin{}, max(patience, now.Sub(k.began)/2))
	}
	go l.callUnary(ctx, l.store, k.request)
}

// beginWithin is the key of a context's value: how long a unary call waits for its reply to begin.
type beginWithin struct{}

func giveUpUnlessBegun(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, usual grpc.UnaryInvoker, options ...grpc.CallOption) error {
	limit, isLimited := ctx.Value(beginWithin{}).(time.Duration)
	if !isLimited {
		return usual(ctx, method, request, reply, conn, options...)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(limit, cancel)
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{}, method, options...)
	if err != nil {
		return err
	}
	stream.SendMsg(request) // RecvMsg reports the errors of both.
	stream.Header()
	timer.Stop()
	return stream.RecvMsg(reply)
}

func (l *link) sendLarge(k *call, now time.Time) {
	if l.bulk == nil {
		received := new(atomic.Int64)
		conn, _ := l.client.dial(l.addr, received) // The same has worked for the stream.
		l.bulk = &bulk{conn: conn, received: received, turns: make(chan struct{}, bulkCalls), isShared: l.isShared()}
	}
	k.place, k.due = sent, now.Add(recheckPause)
	ctx, stop := context.WithDeadline(l.ctx, k.deadline)
	k.setUnary(stop)
	b := l.bulk
	k.flow = &flow{bulk: b, pings: b.pings.Load()}
	b.users.Go(func() {
		select {
		case b.turns <- struct{}{}:
			watched, unwatch := context.WithCancel(l.client.withHeaders(ctx, l.addr))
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
	step, steps, handshakeSteps := bulkStep, bulkSilentSteps, bulkHandshakeSteps
	if b.isShared {
		step, steps, handshakeSteps = sharedBulkStep, sharedBulkSilentSteps, sharedBulkHandshakeSteps
	}
	for silentSteps := 0; silentSteps < steps || b.received.Load() == 0 && silentSteps < handshakeSteps; {
		counted := b.received.Load()
		if !sleep(ctx, step) {
			return
		}
		if silentSteps++; b.received.Load() != counted {
			silentSteps = 0
		} else if silentSteps == 1 && !b.isShared {
			b.pings.Add(1)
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
	reply, err := invoke(l.client.withHeaders(ctx, l.addr), store, request, grpc.Trailer(&trailer))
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
	case *pb.Call_ReverseScan:
		got, err := store.ReverseScan(ctx, kind.ReverseScan, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Scan{Scan: got}}, err
	case *pb.Call_ReadLog:
		got, err := store.ReadLog(ctx, kind.ReadLog, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Read{Read: got}}, err
	case *pb.Call_ListLogs:
		got, err := store.ListLogs(ctx, kind.ListLogs, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_List{List: got}}, err
	case *pb.Call_ListPartitions:
		got, err := store.ListPartitions(ctx, kind.ListPartitions, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_List{List: got}}, err
	case *pb.Call_BatchIf:
		got, err := store.BatchIf(ctx, kind.BatchIf, option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Write{Write: got}}, err
	default:
		got, err := store.Batch(ctx, request.GetBatch(), option)
		return &pb.Reply{Tag: request.Tag, Result: &pb.Reply_Write{Write: got}}, err
	}
}
