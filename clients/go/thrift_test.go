package flotilla_test

// What a client spares a node that has thousands of others: packets, pings and handshakes.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// A countingNode leads the only shard, and answers each call after a delay.
type countingNode struct {
	pb.UnimplementedStoreServer
	addr                   atomic.Pointer[string]
	gatherMicros           uint32
	delay                  time.Duration
	isDown                 bool
	asked, pings, messages atomic.Int64
}

func (n *countingNode) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	if n.asked.Add(1); n.isDown {
		return nil, errors.New("it is down")
	}
	nodes := []*pb.NodeAddress{{Id: 1, Addr: *n.addr.Load()}}
	return &pb.RoutesReply{ClusterId: 1, Version: 1, ShardCount: 1, EqualShards: 1, Nodes: nodes, Replicas: []uint32{1, 0, 0}}, nil
}

func (n *countingNode) Stream(stream pb.Store_StreamServer) error {
	var sending sync.Mutex
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		answer, delay, count := &pb.StreamReply{GatherMicros: n.gatherMicros}, time.Duration(0), &n.pings
		for _, call := range message.Calls {
			answer.Replies = append(answer.Replies, &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Write{Write: &pb.WriteReply{Version: 1}}})
			delay, count = n.delay, &n.messages
		}
		count.Add(1)
		time.AfterFunc(delay, func() {
			sending.Lock()
			defer sending.Unlock()
			stream.Send(answer)
		})
	}
}

// use connects, and makes a first call.
func (n *countingNode) use(t *testing.T) (appendOne func()) {
	addr := serveStore(t, n)
	n.addr.Store(&addr)
	client, err := flotilla.Connect(t.Context(), []string{addr}, flotilla.Options{})
	check(t, err)
	t.Cleanup(func() { client.Close() })
	appendOne = func() {
		if _, err := client.Append(t.Context(), "room", "log", []byte("hi")); err != nil {
			t.Error(err)
		}
	}
	appendOne()
	return appendOne
}

func TestCallsShareMessagesIfTheNodeAsks(t *testing.T) {
	t.Parallel()
	node := &countingNode{gatherMicros: 10_000, delay: 300 * time.Millisecond}
	appendOne := node.use(t)
	var calls sync.WaitGroup
	began := time.Now()
	for range 60 {
		calls.Go(appendOne)
		time.Sleep(time.Millisecond)
	}
	// One for each gathering or eight calls, with the first call's and the last.
	most := int64(time.Since(began)/(10*time.Millisecond)) + 60/8 + 3
	if calls.Wait(); node.messages.Load() > most {
		t.Fatalf("%d messages, where at most %d were expected", node.messages.Load(), most)
	}
}

func TestAnIdleLinkIsPingedEverLessOften(t *testing.T) {
	t.Parallel()
	node := &countingNode{}
	node.use(t)
	before := node.pings.Load()
	time.Sleep(6900 * time.Millisecond) // The pings come after 1, 2, 4 and 8 s.
	if pings := node.pings.Load() - before; pings < 1 || pings > 4 {
		t.Fatalf("%d pings", pings)
	}
}

func TestAnAddressThatRefusesIsAskedEverLessOften(t *testing.T) {
	t.Parallel()
	node := &countingNode{isDown: true}
	_, err := flotilla.Connect(t.Context(), []string{serveStore(t, node)}, flotilla.Options{Timeout: 3 * time.Second})
	// The shortest pauses are of 0.1, 0.2, 0.4 and then 0.5 s.
	if asked := node.asked.Load(); err == nil || asked < 2 || asked > 8 {
		t.Fatalf("asked %d times: %v", asked, err)
	}
}
