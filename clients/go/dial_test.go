package flotilla_test

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// wholeRefusal also refuses a write that comes as a unary call.
type wholeRefusal struct{ refusingNode }

func (n *wholeRefusal) Batch(ctx context.Context, _ *pb.BatchRequest) (*pb.WriteReply, error) {
	encoded, err := proto.Marshal(n.refusal())
	if err != nil {
		return nil, err
	}
	grpc.SetTrailer(ctx, metadata.Pairs("flotilla-error-bin", string(encoded)))
	return nil, errors.New("refused")
}

// secondNode follows node 1, and like a real node refuses a stream that is meant for that one.
type secondNode struct {
	wholeRefusal
	wasDialled atomic.Bool
}

func (n *secondNode) Stream(stream pb.Store_StreamServer) error {
	n.wasDialled.Store(true)
	if slices.Contains(metadata.ValueFromIncomingContext(stream.Context(), "flotilla-node-id"), "1") {
		return errors.New("this is not node 1")
	}
	return n.refusingNode.Stream(stream)
}

func TestANodeWhoseNameFirstLedToAnotherNodeIsReached(t *testing.T) {
	t.Parallel()
	leader := &wholeRefusal{refusingNode{refusal: func() *pb.Error {
		return &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_A_COUNTER}
	}}}
	addr := serveStore(t, leader)
	leader.replicas = []string{strings.Replace(addr, "127.0.0.1", "moved.test", 1)}
	second := &secondNode{wholeRefusal: wholeRefusal{refusingNode{replicas: leader.replicas, refusal: func() *pb.Error {
		return &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NOT_LEADER, Leader: 1}
	}}}}
	listener, err := net.Listen("tcp", strings.Replace(addr, "127.0.0.1", "127.0.5.1", 1))
	check(t, err)
	server := grpc.NewServer()
	pb.RegisterStoreServer(server, second)
	go server.Serve(listener)
	defer server.Stop()
	flotilla.NameServers.Store("moved.test", func() []string {
		if second.wasDialled.Load() {
			return []string{"127.0.0.1"}
		}
		return []string{"127.0.5.1"}
	})

	_, err = connectWithTimeout(t, listener.Addr().String(), time.Minute).Increment(t.Context(), "room", "topic", 1)
	if !errors.Is(err, flotilla.ErrNotACounter) {
		t.Fatalf("the leader's answer did not come: %v", err)
	}
}

func TestNodesAreNotDialledThroughTheMachinesWebProxy(t *testing.T) {
	t.Parallel()
	if os.Getenv("BEHIND_A_PROXY") == "" { // A process reads its proxy settings only once.
		again := exec.Command(os.Args[0], "-test.run", t.Name())
		noProxy := "http://" + serveStore(t, pb.UnimplementedStoreServer{})
		again.Env = []string{"BEHIND_A_PROXY=1", "HTTPS_PROXY=" + noProxy}
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	node, _ := startSlowNode(t, 0)
	// It leads to this machine too, but is not exempt as 127.0.0.1 is.
	connectWithTimeout(t, strings.Replace(node.addr, "127.0.0.1", "0.0.0.0", 1), time.Minute)
}
