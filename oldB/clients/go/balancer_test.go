package flotilla_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla/clients/go"
	"flotilla/clients/go/internal/pb"
)

// A balancer stands for nodes that cannot be reached directly. It answers pings, but gives one call
// to a node that is frozen.
type balancer struct {
	slowNode
	losesWrite, losesGet atomic.Bool
}

func (b *balancer) Stream(stream pb.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		var replies []*pb.Reply
		for _, call := range message.Calls {
			redirect := &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_LEADER, Leader: 1}
			replies = append(replies, &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Error{Error: redirect}})
		}
		stream.Send(&pb.StreamReply{Replies: replies})
	}
}

func unlessLost[T any](ctx context.Context, isLost bool) (*T, error) {
	if isLost {
		<-ctx.Done()
	}
	return new(T), ctx.Err()
}

func (b *balancer) Batch(ctx context.Context, _ *pb.BatchRequest) (*pb.WriteReply, error) {
	return unlessLost[pb.WriteReply](ctx, b.losesWrite.Swap(false))
}

func (b *balancer) Get(ctx context.Context, _ *pb.GetRequest) (*pb.GetReply, error) {
	return unlessLost[pb.GetReply](ctx, b.losesGet.Swap(false))
}

func (b *balancer) Read(context.Context, *pb.ReadRequest) (*pb.ReadReply, error) {
	return &pb.ReadReply{}, nil
}

func TestCallsThatABalancerGivesToAFrozenNodeAreSentAgain(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	b, server := &balancer{slowNode: slowNode{addr: "127.0.0.1:1"}}, grpc.NewServer()
	pb.RegisterStoreServer(server, b)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	client, err := flotilla.Connect(t.Context(), []string{listener.Addr().String()}, flotilla.Options{})
	check(t, err)
	defer client.Close()

	b.losesGet.Store(true)
	_, err = client.Get(t.Context(), "room", "key")
	refused(t, err, flotilla.ErrNotFound)

	// Other large writes keep the connection from falling silent.
	b.losesWrite.Store(true)
	lost := make(chan error, 1)
	go func() { _, err := client.Put(t.Context(), "room", "key", make([]byte, 200_000)); lost <- err }()
	for len(lost) == 0 {
		if !b.losesWrite.Load() {
			_, err = client.Put(t.Context(), "room", "key", make([]byte, 200_000))
			check(t, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	check(t, <-lost)
}
