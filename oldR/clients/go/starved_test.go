package flotilla_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla/clients/go"
	"flotilla/clients/go/internal/pb"
)

// A starvedNode answers pings at once, and five calls a second. The routes name it before its successor.
type starvedNode struct {
	pb.UnimplementedStoreServer
	addr, successor string
	received        atomic.Int64
}

func (n *starvedNode) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	nodes := []*pb.NodeAddress{{Id: 1, Addr: n.addr}, {Id: 2, Addr: n.successor}}
	return &pb.RoutesReply{ClusterId: 1, Version: 2, ShardCount: 1, EqualShards: 1, Nodes: nodes, Replicas: []uint32{1, 2, 0}}, nil
}

func (n *starvedNode) Stream(stream pb.Store_StreamServer) error {
	messages := make(chan *pb.StreamRequest, 1000)
	go func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			messages <- message
		}
	}()
	var unanswered []*pb.Call
	for turns := time.Tick(200 * time.Millisecond); ; {
		select {
		case <-stream.Context().Done():
			return nil
		case message := <-messages:
			unanswered = append(unanswered, message.Calls...)
			n.received.Add(int64(len(message.Calls)))
			stream.Send(&pb.StreamReply{})
		case <-turns:
			if len(unanswered) > 0 {
				tag := unanswered[0].Tag
				unanswered = unanswered[1:]
				stream.Send(&pb.StreamReply{Replies: []*pb.Reply{{Tag: tag, Result: &pb.Reply_Write{Write: &pb.WriteReply{Version: tag}}}}})
			}
		}
	}
}

// The starved node has a hundred writes that it committed before it was deposed, and has yet to answer.
func TestAWriteLeavesANodeThatAnswersOnlyOldCalls(t *testing.T) {
	successor, _ := startSlowNode(t, 0)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	starved, server := &starvedNode{addr: listener.Addr().String(), successor: successor.addr}, grpc.NewServer()
	pb.RegisterStoreServer(server, starved)
	go server.Serve(listener)
	defer server.Stop()
	client, err := flotilla.Connect(t.Context(), []string{starved.addr}, flotilla.Options{})
	check(t, err)
	defer client.Close()

	for range 100 {
		go client.Append(t.Context(), "room", "messages", nil)
	}
	for end := time.Now().Add(5 * time.Second); starved.received.Load() < 100 && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = client.Append(ctx, "room", "messages", nil)
	check(t, err)
}

// A candidate keeps each call for a second, and then turns it away.
type candidate struct {
	starvedNode
	waiting atomic.Int64
}

func (n *candidate) Stream(stream pb.Store_StreamServer) error {
	var sending sync.Mutex
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		var replies []*pb.Reply
		for _, call := range message.Calls {
			replies = append(replies, &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Error{Error: &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_LEADER}}})
		}
		n.waiting.Add(int64(len(replies)))
		time.AfterFunc(time.Duration(min(len(replies), 1))*time.Second, func() {
			sending.Lock()
			defer sending.Unlock()
			n.waiting.Add(-int64(len(replies)))
			stream.Send(&pb.StreamReply{Replies: replies})
		})
	}
}

func TestAWriteWaitsAtEveryReplicaWhileAnElectionIsSlow(t *testing.T) {
	var nodes [2]candidate
	for i := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		nodes[i].addr, nodes[1-i].successor = listener.Addr().String(), listener.Addr().String()
		server := grpc.NewServer()
		pb.RegisterStoreServer(server, &nodes[i])
		go server.Serve(listener)
		defer server.Stop()
	}
	client, err := flotilla.Connect(t.Context(), []string{nodes[0].addr}, flotilla.Options{})
	check(t, err)
	defer client.Close()
	for range 10 {
		go client.Append(t.Context(), "room", "messages", nil)
	}
	time.Sleep(1500 * time.Millisecond) // By then they have all been turned away, and are held.
	for end := time.Now().Add(7 * time.Second); nodes[0].waiting.Load() == 0 || nodes[1].waiting.Load() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("only one has a write at a time")
		}
	}
}

// A follower names node 1, and never answers what it is asked to forward.
type follower struct {
	starvedNode
	asked chan struct{}
}

func (n *follower) Batch(ctx context.Context, _ *pb.BatchRequest) (*pb.WriteReply, error) {
	n.asked <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (n *follower) Stream(stream pb.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		var replies []*pb.Reply
		for _, call := range message.Calls {
			replies = append(replies, &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Error{Error: &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_LEADER, Leader: 1}}})
		}
		stream.Send(&pb.StreamReply{Replies: replies})
	}
}

func TestAWriteThatASlowLeaderKeepsHoldsUpNoLaterOne(t *testing.T) {
	leader, _ := startSlowNode(t, time.Hour)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	other, server := &follower{starvedNode{addr: leader.addr, successor: listener.Addr().String()}, make(chan struct{}, 100)}, grpc.NewServer()
	pb.RegisterStoreServer(server, other)
	go server.Serve(listener)
	defer server.Stop()
	client, err := flotilla.Connect(t.Context(), []string{other.successor}, flotilla.Options{})
	check(t, err)
	defer client.Close()

	go client.Append(t.Context(), "room", "messages", nil)
	<-other.asked
	before := leader.uncommitted.Load()
	go client.Append(t.Context(), "room", "messages", nil)
	for end := time.Now().Add(1500 * time.Millisecond); leader.uncommitted.Load() == before; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the later one is held")
		}
	}
}
