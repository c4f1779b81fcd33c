package flotilla_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla/clients/go"
	"flotilla/clients/go/internal/pb"
)

// A fullNode refuses every call.
type fullNode struct{ starvedNode }

func (n *fullNode) Stream(stream pb.Store_StreamServer) error {
	refusal := &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_OVERLOADED, Limit: pb.Error_LIMIT_REQUESTS}
	for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
		replies := &pb.StreamReply{}
		for _, call := range message.Calls {
			replies.Replies = append(replies.Replies, &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Error{Error: refusal}})
		}
		n.received.Add(int64(len(message.Calls)))
		stream.Send(replies)
	}
	return nil
}

func TestCallersWhoRetryDoNotAllReachANodeThatIsRefusingThem(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	full, server := &fullNode{starvedNode{addr: listener.Addr().String(), successor: listener.Addr().String()}}, grpc.NewServer()
	pb.RegisterStoreServer(server, full)
	go server.Serve(listener)
	defer server.Stop()
	client, err := flotilla.Connect(t.Context(), []string{full.addr}, flotilla.Options{})
	check(t, err)
	defer client.Close()

	var callers sync.WaitGroup
	var refused atomic.Int64
	began := time.Now()
	for range 200 {
		callers.Go(func() {
			for range 20 {
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				if _, err := client.Append(ctx, "room", "messages", nil); errors.Is(err, flotilla.ErrOverloaded) {
					refused.Add(1)
				}
				cancel()
			}
		})
	}
	callers.Wait()
	// The budget earns 100 a second.
	if sent := full.received.Load(); refused.Load() == 0 || sent > 1500+int64(100*time.Since(began).Seconds()) {
		t.Fatalf("%d calls reached the node for 4,000 attempts, of which %d were refused", sent, refused.Load())
	}
}
