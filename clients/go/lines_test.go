package flotilla_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// A crowdedNode refuses every call until it has room, and then numbers the writes in the order in which they come.
type crowdedNode struct {
	refusingNode
	hasRoom          atomic.Bool
	received, served atomic.Uint64
}

func (n *crowdedNode) Stream(stream pb.Store_StreamServer) error {
	refusal := &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_OVERLOADED, Limit: pb.Error_LIMIT_REQUESTS}
	for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
		replies := &pb.StreamReply{}
		for _, call := range message.Calls {
			reply := &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Error{Error: refusal}}
			if n.hasRoom.Load() {
				reply.Result = &pb.Reply_Write{Write: &pb.WriteReply{Version: n.served.Add(1)}}
			}
			replies.Replies = append(replies.Replies, reply)
		}
		n.received.Add(uint64(len(message.Calls)))
		stream.Send(replies)
	}
	return nil
}

// crowd starts so many puts, which must all succeed, and returns once the node has refused some.
func crowd(t *testing.T, count int, timeout time.Duration) (*crowdedNode, *flotilla.Client, *sync.WaitGroup) {
	node, callers := &crowdedNode{}, &sync.WaitGroup{}
	node.replicas = []string{serveStore(t, node)}
	client := connectWithTimeout(t, node.replicas[0], timeout)
	for range count {
		callers.Go(func() {
			if _, err := client.Put(t.Context(), "room", "key", nil); err != nil {
				t.Error(err)
			}
		})
	}
	for node.received.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	return node, client, callers
}

func TestRefusedCallsKeepTheirTimeoutAndGoBeforeANewOne(t *testing.T) {
	t.Parallel()
	node, client, callers := crowd(t, 1000, time.Minute)
	time.Sleep(time.Second)
	time.AfterFunc(100*time.Millisecond, func() { node.hasRoom.Store(true) })
	place, err := client.Put(t.Context(), "room", "key", nil)
	check(t, err)
	callers.Wait()
	if place < 900 || node.received.Load() > 2500 {
		t.Fatalf("the new call was number %d, and %d attempts were made", place, node.received.Load())
	}
}

func TestOnceCallsHaveWaitedForLongNewOnesAreTurnedAway(t *testing.T) {
	t.Parallel()
	node, client, callers := crowd(t, 1000, 16*time.Second)
	time.Sleep(3 * time.Second)
	_, err := client.Put(t.Context(), "room", "key", nil)
	node.hasRoom.Store(true)
	callers.Wait()
	var refusal *flotilla.OverloadedError
	if !errors.As(err, &refusal) || refusal.Limit != "client" {
		t.Fatalf("the new call ended with %v", err)
	}
}
