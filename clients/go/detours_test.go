package flotilla_test

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// A relayingNode names node 1 as the leader, and serves what it is asked to forward.
type relayingNode struct{ refusingNode }

func (*relayingNode) Read(context.Context, *pb.ReadRequest) (*pb.ReadReply, error) {
	return &pb.ReadReply{}, nil
}

// A deafNode answers only pings, as when the way to it has stalled while heartbeats still arrive.
type deafNode struct{ pairedNode }

func (*deafNode) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	return nil, context.Canceled
}

func (n *deafNode) Stream(stream pb.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(message.Calls) == 0 {
			stream.Send(&pb.StreamReply{})
		}
	}
}

// Batch gives signs of life for 4 s, on its own connection alone, and then pauses.
func (n *deafNode) Batch(context.Context, *pb.BatchRequest) (*pb.WriteReply, error) {
	conn := n.newest.Load()
	n.filled.Store(conn)
	for range 80 {
		conn.Write([]byte("\x00\x00\x08\x06\x00\x00\x00\x00\x00any ping"))
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(2200 * time.Millisecond)
	return &pb.WriteReply{Version: 7}, nil
}

// startDeafLeader returns the address of its follower.
func startDeafLeader(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	leader, server := &deafNode{pairedNode{Listener: listener}}, grpc.NewServer()
	pb.RegisterStoreServer(server, leader)
	go server.Serve(leader)
	t.Cleanup(server.Stop)
	follower := &relayingNode{}
	follower.refusal = func() *pb.Error {
		return &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_LEADER, Leader: 1}
	}
	follower.replicas = []string{listener.Addr().String(), serveStore(t, follower)}
	return follower.replicas[1]
}

func TestAReadGoesRoundALeaderThatAnswersOnlyPings(t *testing.T) {
	t.Parallel()
	_, err := connectWithTimeout(t, startDeafLeader(t), 30*time.Second).ReadLatest(t.Context(), "room", "log", 1)
	check(t, err)
}

func TestALargeWriteWaitsOutAPauseWhileOthersNameItsNode(t *testing.T) {
	t.Parallel()
	version, err := connectWithTimeout(t, startDeafLeader(t), 30*time.Second).Put(t.Context(), "room", "large", make([]byte, 200_000))
	if check(t, err); version != 7 {
		t.Fatal("it began again at the other node")
	}
}
