package flotilla_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"

	flotilla "flotilla/clients/go"
	"flotilla/clients/go/internal/pb"
)

// A fake is two scripted nodes. The leader answers gets, and the other gives no hint.
type fake struct {
	nodes  []*pb.NodeAddress
	leader atomic.Uint32
	routes atomic.Pointer[pb.RoutesReply]
}

type fakeNode struct {
	pb.UnimplementedStoreServer
	*fake
	id uint32
}

func startFake(t *testing.T) *fake {
	f := &fake{}
	for _, id := range []uint32{1, 2} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		server := grpc.NewServer()
		pb.RegisterStoreServer(server, &fakeNode{fake: f, id: id})
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		f.nodes = append(f.nodes, &pb.NodeAddress{Id: id, Addr: listener.Addr().String()})
	}
	return f
}

// change gives each shard one node.
func (f *fake) change(leader, equalShards uint32, firstTokens []uint32, homes ...uint32) {
	routes := &pb.RoutesReply{
		Version: f.routes.Load().GetVersion() + 1, Nodes: f.nodes,
		ShardCount: uint32(len(homes)), EqualShards: equalShards, FirstTokens: firstTokens,
	}
	for _, home := range homes {
		routes.Replicas = append(routes.Replicas, home, 0, 0)
	}
	f.routes.Store(routes)
	f.leader.Store(leader)
}

func (n *fakeNode) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	return n.routes.Load(), nil
}

func (n *fakeNode) Stream(stream pb.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		answer := &pb.StreamReply{RoutesVersion: n.routes.Load().Version}
		for _, call := range message.Calls {
			reply := &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Get{Get: &pb.GetReply{}}}
			if n.leader.Load() != n.id {
				reply.Result = &pb.Reply_Error{Error: &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_LEADER}}
			}
			answer.Replies = append(answer.Replies, reply)
		}
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}

func TestACallFindsItsTokenHoweverTheShardsChange(t *testing.T) {
	t.Parallel()
	f, token := startFake(t), uint32(xxh3.HashString("room")>>32)
	f.change(1, 1, nil, 1)
	client, err := flotilla.Connect(t.Context(), []string{f.nodes[0].Addr}, flotilla.Options{})
	check(t, err)
	defer client.Close()
	isServed := func() {
		t.Helper()
		_, err := client.Get(t.Context(), "room", "key")
		refused(t, err, flotilla.ErrNotFound)
	}

	isServed()
	f.change(2, 1, []uint32{token + 1, token}, 1, 1, 2)
	isServed()
	f.change(1, 1, nil, 1)
	isServed()
}

func TestRoutesWithoutRangesAreRefused(t *testing.T) {
	f := startFake(t)
	f.change(1, 0, nil, 1)
	_, err := flotilla.Connect(t.Context(), []string{f.nodes[0].Addr}, flotilla.Options{})
	if err == nil || !strings.Contains(err.Error(), "lack token ranges") {
		t.Fatalf("got %v", err)
	}
}
