package flotilla_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla/clients/go"
	"flotilla/clients/go/internal/pb"
)

// A slowNode leads the only shard, and takes its time to commit, unless it has no majority.
type slowNode struct {
	pb.UnimplementedStoreServer
	addr        string
	commit      time.Duration
	hasNoQuorum atomic.Bool
	isLeaving   atomic.Bool // The routes name other nodes, which have been removed.
	uncommitted atomic.Int64
	epoch       atomic.Uint32
	moreShards  atomic.Uint32
}

func startSlowNode(t *testing.T, commit time.Duration) (*slowNode, *flotilla.Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	node, server := &slowNode{addr: listener.Addr().String(), commit: commit}, grpc.NewServer()
	pb.RegisterStoreServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	client, err := flotilla.Connect(t.Context(), []string{node.addr}, flotilla.Options{})
	check(t, err)
	t.Cleanup(func() { client.Close() })
	return node, client
}

func (n *slowNode) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	nodes := []*pb.NodeAddress{{Id: 1, Addr: n.addr}}
	replicas := []uint32{1, 0, 0}
	if n.isLeaving.Load() {
		replicas = []uint32{7, 8, 9}
	}
	shards := 1 + n.moreShards.Load()
	replicas = slices.Repeat(replicas, int(shards))
	return &pb.RoutesReply{ClusterId: 1, Version: 1, ShardCount: shards, EqualShards: shards, Epoch: n.epoch.Load(), Nodes: nodes, Replicas: replicas}, nil
}

func (n *slowNode) Stream(stream pb.Store_StreamServer) error {
	var sending sync.Mutex
	send := func(replies ...*pb.Reply) {
		sending.Lock()
		defer sending.Unlock()
		stream.Send(&pb.StreamReply{Replies: replies, Epoch: n.epoch.Load()})
	}
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		} else if len(message.Calls) == 0 {
			send()
		}
		for _, call := range message.Calls {
			if n.hasNoQuorum.Load() {
				send(&pb.Reply{Tag: call.Tag, Result: &pb.Reply_Error{Error: &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NO_QUORUM}}})
			} else {
				written := &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Write{Write: &pb.WriteReply{Version: call.Tag}}}
				n.uncommitted.Add(1)
				time.AfterFunc(n.commit, func() { n.uncommitted.Add(-1); send(written) })
			}
		}
	}
}

func TestSteadyCallersResumeAfterAnOutageThatOutlastsTheirDeadline(t *testing.T) {
	node, client := startSlowNode(t, 100*time.Millisecond)

	var written atomic.Int64
	offer := func(length time.Duration) int64 {
		before := written.Load()
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if _, err := client.Append(ctx, "room", "messages", nil); err == nil {
					written.Add(1)
				}
			}()
		}
		return written.Load() - before
	}
	if offer(time.Second) == 0 {
		t.Fatal("no write succeeded before the outage")
	}
	node.hasNoQuorum.Store(true)
	offer(2 * time.Second)
	node.hasNoQuorum.Store(false)
	if offer(5*time.Second) == 0 {
		t.Fatal("no write succeeded in the 5 s after the majority returned")
	}
}

// The others give up sooner than a commit takes, and nothing says so beforehand.
func TestAPatientCallerResumesAmongCallersThatCancel(t *testing.T) {
	node, client := startSlowNode(t, 600*time.Millisecond)
	node.hasNoQuorum.Store(true)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(200*time.Millisecond, cancel)
			go client.Append(ctx, "room", "messages", nil)
		}
	}()
	time.Sleep(time.Second)
	time.AfterFunc(50*time.Millisecond, func() { node.hasNoQuorum.Store(false) })
	for _, size := range []int{5, 3000} {
		_, err := client.Append(t.Context(), "room", "messages", make([]byte, size))
		check(t, err)
	}
}

func TestHeldCallsGoToALeaderThatKeepsTheScout(t *testing.T) {
	node, client := startSlowNode(t, time.Hour)
	node.hasNoQuorum.Store(true)
	for range 50 {
		go client.Append(t.Context(), "room", "messages", nil)
	}
	time.Sleep(time.Second)
	node.hasNoQuorum.Store(false)
	for end := time.Now().Add(8 * time.Second); node.uncommitted.Load() < 50; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the leader has only %d of the calls", node.uncommitted.Load())
		}
	}
}

func TestANodeInAnEarlierEpochThanTheClientHasSeenIsNotBelieved(t *testing.T) {
	node, served := startSlowNode(t, 0)
	node.epoch.Store(1)
	onlyConnected, err := flotilla.Connect(t.Context(), []string{node.addr}, flotilla.Options{})
	check(t, err)
	defer onlyConnected.Close()
	_, err = served.Append(t.Context(), "room", "messages", nil)
	check(t, err)

	node.epoch.Store(0)
	appendWith := func(client *flotilla.Client) error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := client.Append(ctx, "room", "messages", nil)
		return err
	}
	if err := appendWith(onlyConnected); err == nil || errors.Is(err, flotilla.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "in epoch 0") {
		t.Fatalf("a client that had only connected got %v", err)
	}
	if appendWith(served) == nil {
		t.Fatal("the write was acknowledged")
	}
}

func TestAShardWhoseRoutesNameOnlyRemovedNodesIsReachedThroughOneThatIsLeft(t *testing.T) {
	node, _ := startSlowNode(t, 0)
	node.isLeaving.Store(true)
	client, err := flotilla.Connect(t.Context(), []string{node.addr}, flotilla.Options{})
	check(t, err)
	defer client.Close()
	_, err = client.Append(t.Context(), "room", "messages", nil)
	check(t, err)
}

func TestWritesToManyShardsResumeAsSoonAsALongOutageEnds(t *testing.T) {
	node, _ := startSlowNode(t, 0)
	node.moreShards.Store(399)
	node.hasNoQuorum.Store(true)
	client, err := flotilla.Connect(t.Context(), []string{node.addr}, flotilla.Options{})
	check(t, err)
	defer client.Close()
	var writers sync.WaitGroup
	for room := range 400 {
		writers.Go(func() { client.Append(t.Context(), fmt.Sprint("room-", room), "messages", nil) })
	}
	time.Sleep(3 * time.Second)
	node.hasNoQuorum.Store(false)
	ended := time.Now()
	if writers.Wait(); time.Since(ended) > 600*time.Millisecond {
		t.Fatalf("the last waited %v more", time.Since(ended))
	}
}

// Its log has a record at every position, and it breaks every follow.
type brittleNode struct{ slowNode }

func (n *brittleNode) Stream(stream pb.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		replies := &pb.StreamReply{}
		for _, call := range message.Calls {
			page := &pb.ReadReply{}
			if from := call.GetRead().GetFrom(); from < 100 {
				page.Records = []*pb.Record{{Position: from}, {Position: from + 1}}
			}
			replies.Replies = append(replies.Replies, &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Read{Read: page}})
		}
		stream.Send(replies)
	}
}

func TestAFollowerWhoseStreamsKeepBreakingGetsEachRecordOnceByItsReads(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	node, server := &brittleNode{slowNode{addr: listener.Addr().String()}}, grpc.NewServer()
	pb.RegisterStoreServer(server, node)
	go server.Serve(listener)
	defer server.Stop()
	client, err := flotilla.Connect(t.Context(), []string{node.addr}, flotilla.Options{})
	check(t, err)
	defer client.Close()

	var positions []uint64
	for record, err := range client.Follow(t.Context(), "room", "messages", 1) {
		check(t, err)
		if positions = append(positions, record.Position); len(positions) == 5 {
			break
		}
	}
	if !slices.Equal(positions, []uint64{1, 2, 3, 4, 5}) {
		t.Fatalf("it got %v", positions)
	}
}
