package flotilla_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// A refusingNode turns away every call on its stream, and serves those that it is asked to forward.
type refusingNode struct {
	pb.UnimplementedStoreServer
	replicas []string // Of the only shard.
	refusal  func() *pb.Error
}

func (n *refusingNode) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	routes := &pb.RoutesReply{ClusterId: 1, Version: 1, ShardCount: 1, EqualShards: 1, Replicas: make([]uint32, 3)}
	for at, addr := range n.replicas {
		routes.Replicas[at] = uint32(at + 1)
		routes.Nodes = append(routes.Nodes, &pb.NodeAddress{Id: uint32(at + 1), Addr: addr})
	}
	return routes, nil
}

func (n *refusingNode) Stream(stream pb.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		reply := &pb.StreamReply{}
		for _, call := range message.Calls {
			reply.Replies = append(reply.Replies, &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Error{Error: n.refusal()}})
		}
		stream.Send(reply)
	}
}

func (*refusingNode) Batch(context.Context, *pb.BatchRequest) (*pb.WriteReply, error) {
	return &pb.WriteReply{Version: 1}, nil
}

func serveStore(t *testing.T, node pb.StoreServer) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer()
	pb.RegisterStoreServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func connectWithTimeout(t *testing.T, addr string, timeout time.Duration) *flotilla.Client {
	client, err := flotilla.Connect(t.Context(), []string{addr}, flotilla.Options{Timeout: timeout})
	check(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// appendTogether returns what became of fifty concurrent appends.
func appendTogether(t *testing.T, client *flotilla.Client) []error {
	var callers sync.WaitGroup
	outcomes := make([]error, 50)
	for at := range outcomes {
		callers.Add(1)
		go func() {
			defer callers.Done()
			_, outcomes[at] = client.Append(t.Context(), "room", "messages", nil)
		}()
	}
	callers.Wait()
	return outcomes
}

func TestEveryCallThatTimesOutNamesVouchThoughANodeSaidSoOnlyOnce(t *testing.T) {
	var hasTold atomic.Bool
	node := &refusingNode{refusal: func() *pb.Error {
		refusal := &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NO_QUORUM}
		if !hasTold.Swap(true) {
			refusal.UnconfirmedNode, refusal.AbsentNode, refusal.Message = 1, 2, "see `flotilla vouch`"
		}
		return refusal
	}}
	node.replicas = []string{serveStore(t, node)}
	for _, err := range appendTogether(t, connectWithTimeout(t, node.replicas[0], 2*time.Second)) {
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "flotilla vouch") {
			t.Fatalf("the call ended with %v", err)
		}
	}
}

func TestOldCallsAreForwardedPastALeaderThatIsHeardOftenButCannotBeUsed(t *testing.T) {
	follower := &refusingNode{refusal: func() *pb.Error {
		return &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_LEADER, Leader: 2}
	}}
	follower.replicas = []string{serveStore(t, follower), serveStore(t, pb.UnimplementedStoreServer{})}
	client := connectWithTimeout(t, follower.replicas[0], 8*time.Second)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			client.Glimpse(follower.replicas[1])
		}
	}()
	client.Glimpse(follower.replicas[1])
	for _, err := range appendTogether(t, client) {
		check(t, err)
	}
}

// everyKindOfWrite has a batch for each message that a write can travel in.
var everyKindOfWrite = map[string]flotilla.Batch{
	"version": {Guards: []flotilla.Guard{{Key: "topic"}}, Mutations: []flotilla.Mutation{flotilla.Delete("topic")}},
	"exists":  {Guards: []flotilla.Guard{flotilla.Exists("topic")}, Mutations: []flotilla.Mutation{flotilla.Delete("topic")}},
	"end":     {Guards: []flotilla.Guard{flotilla.LogEndsAt("log", 0)}, Mutations: []flotilla.Mutation{flotilla.Delete("topic")}},
}

func TestAWriteWithAnyGuardThatIsInDoubtAndThenRefusedGetsItsOutcome(t *testing.T) {
	for name, batch := range everyKindOfWrite {
		var attempts atomic.Int32
		node := &refusingNode{refusal: func() *pb.Error {
			switch attempts.Add(1) {
			case 1:
				return &pb.Error{Outcome: pb.Error_OUTCOME_UNKNOWN, Reason: pb.Error_INTERRUPTED}
			case 2:
				return &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_OVERLOADED, Limit: pb.Error_LIMIT_REQUESTS}
			}
			return &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_GUARD_FAILED}
		}}
		node.replicas = []string{serveStore(t, node)}
		_, err := connectWithTimeout(t, node.replicas[0], time.Minute).Write(t.Context(), "room", batch)
		if !errors.Is(err, flotilla.ErrGuardFailed) || errors.Is(err, flotilla.ErrOutcomeUnknown) {
			t.Errorf("with a guard on %s, the write ended with %v", name, err)
		}
	}
}

func TestAWriteGetsANewIDOnlyIfItIsOursAndNoAttemptCanTakeEffect(t *testing.T) {
	t.Parallel()
	ending := func(first pb.Error_Outcome, batch flotilla.Batch) error {
		script := make(chan *pb.Error, 3)
		script <- &pb.Error{Outcome: first, Reason: pb.Error_NO_QUORUM}
		script <- &pb.Error{Reason: pb.Error_EXPIRED_REQUEST_ID, UsableDateMs: 7}
		script <- &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_A_COUNTER}
		node := &refusingNode{refusal: func() *pb.Error { return <-script }}
		node.replicas = []string{serveStore(t, node)}
		batch.Mutations = []flotilla.Mutation{flotilla.Delete("key")}
		_, err := connectWithTimeout(t, node.replicas[0], time.Minute).Write(t.Context(), "room", batch)
		return err
	}
	equal(t, errors.Is(ending(pb.Error_NOT_APPLIED, flotilla.Batch{}), flotilla.ErrNotACounter), true)
	equal(t, errors.Is(ending(pb.Error_OUTCOME_UNKNOWN, flotilla.Batch{}), flotilla.ErrExpiredID), true)
	equal(t, errors.Is(ending(pb.Error_NOT_APPLIED, flotilla.Batch{ID: flotilla.NewRequestID()}), flotilla.ErrExpiredID), true)
}
