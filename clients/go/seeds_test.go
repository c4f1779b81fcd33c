package flotilla_test

import (
	"context"
	"errors"
	"fmt"
	"net"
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

// A namedNode serves every call for the history "first". Once it is renamed, it has a later epoch and refuses them.
type namedNode struct {
	pb.UnimplementedStoreServer
	pb.UnimplementedSubscriptionsServer
	pb.UnimplementedFeedServer
	t                 *testing.T
	replicas          []string
	isRenamed, isDown atomic.Bool
}

var renamed = &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_RENAMED, Name: "later", Message: "put later@ first"}

// startNamed returns three nodes, and their addresses.
func startNamed(t *testing.T) (nodes []*namedNode, addrs []string) {
	t.Parallel()
	addrs = make([]string, 3)
	for at := range addrs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		node, server := &namedNode{t: t, replicas: addrs}, grpc.NewServer()
		nodes, addrs[at] = append(nodes, node), listener.Addr().String()
		pb.RegisterStoreServer(server, node)
		pb.RegisterSubscriptionsServer(server, node)
		pb.RegisterFeedServer(server, node)
		defer func() { go server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return nodes, addrs
}

func (n *namedNode) admit(ctx context.Context) error {
	if slices.Contains(metadata.ValueFromIncomingContext(ctx, "flotilla-name"), "later") {
		n.t.Error("the client has taken a node's name")
	}
	if n.isDown.Load() {
		return errors.New("down")
	}
	return nil
}

func (n *namedNode) refuse(ctx context.Context) error {
	if err := n.admit(ctx); err != nil {
		return err
	} else if !slices.Contains(metadata.ValueFromIncomingContext(ctx, "flotilla-name"), "first") {
		n.t.Error("a call lacks the name")
	}
	if !n.isRenamed.Load() {
		return nil
	}
	encoded, _ := proto.Marshal(renamed)
	grpc.SetTrailer(ctx, metadata.Pairs("flotilla-error-bin", string(encoded)))
	return errors.New("renamed")
}

func (n *namedNode) Routes(ctx context.Context, request *pb.RoutesRequest) (*pb.RoutesReply, error) {
	routes, _ := (&refusingNode{replicas: n.replicas}).Routes(ctx, request)
	if routes.Name = "first"; n.isRenamed.Load() {
		routes.Name, routes.Version, routes.Epoch = "later", 1000, 1
	}
	return routes, n.admit(ctx)
}

func (n *namedNode) Stream(stream pb.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		routes, down := n.Routes(stream.Context(), nil)
		if err != nil || down != nil {
			return errors.Join(err, down)
		}
		answer := &pb.StreamReply{RoutesVersion: routes.Version, Epoch: routes.Epoch}
		for _, call := range message.Calls {
			reply := &pb.Reply{Tag: call.Tag, Result: &pb.Reply_Write{Write: &pb.WriteReply{Version: 1}}}
			if n.isRenamed.Load() {
				reply.Result = &pb.Reply_Error{Error: renamed}
			}
			answer.Replies = append(answer.Replies, reply)
		}
		stream.Send(answer)
	}
}

// Subscribe has the records 10 and 20, of a history that left off before 15 and never came to 30.
func (n *namedNode) Subscribe(stream pb.Subscriptions_SubscribeServer) error {
	for {
		request, err := stream.Recv()
		if err = errors.Join(err, n.refuse(stream.Context())); err != nil {
			return err
		}
		for _, add := range request.Add {
			event := &pb.Event{Id: add.Id, Kind: &pb.Event_Record{Record: &pb.Record{Position: 10}}}
			if through := add.GetAfter().GetThrough(); through == 30 {
				event.Kind = &pb.Event_Ended{Ended: &pb.Error{Reason: pb.Error_INVALID, ResumeFrom: proto.Uint64(15)}}
			} else if through == 14 {
				event.GetRecord().Position = 20
			}
			stream.Send(&pb.SubscribeReply{Events: []*pb.Event{event}})
		}
	}
}

func (n *namedNode) Changes(_ *pb.ChangesRequest, stream pb.Feed_ChangesServer) error {
	if err := n.refuse(stream.Context()); err != nil {
		return err
	}
	return stream.Send(&pb.ChangesReply{Cursor: &pb.FeedCursor{}})
}

// expectOfEachUse checks what becomes of a write, a follow and a feed.
func expectOfEachUse(t *testing.T, client *flotilla.Client, expected error) {
	t.Helper()
	_, err := client.Append(t.Context(), "room", "log", nil)
	outcomes := []error{err}
	for _, err := range client.Follow(t.Context(), "room", "log", 0) {
		outcomes = append(outcomes, err)
		break
	}
	for _, err := range client.Changes(t.Context(), flotilla.FeedOptions{}) {
		outcomes = append(outcomes, err)
		break
	}
	for _, err := range outcomes {
		if !errors.Is(err, expected) || errors.Is(err, flotilla.ErrOutcomeUnknown) || errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("expected %v, and got %v", expected, outcomes)
		}
	}
}

func TestANodeThatWasRecoveredByMistakeStopsNoClientWithTheName(t *testing.T) {
	nodes, addrs := startNamed(t)
	address := "first@" + strings.Join(addrs, ",")
	running := connectWithTimeout(t, address, time.Minute)
	expectOfEachUse(t, running, nil)
	nodes[0].isRenamed.Store(true)
	expectOfEachUse(t, running, nil)
	expectOfEachUse(t, connectWithTimeout(t, address, time.Minute), nil)

	if _, err := flotilla.Connect(t.Context(), addrs, flotilla.Options{}); !errors.Is(err, flotilla.ErrAddressesDisagree) {
		t.Fatalf("a client with no name got %v", err)
	}
}

func TestAClientThatFoundOnlyRenamedNodesIsRefusedUntilThoseOfItsNameAreBack(t *testing.T) {
	nodes, addrs := startNamed(t)
	nodes[0].isRenamed.Store(true)
	nodes[1].isDown.Store(true)
	nodes[2].isDown.Store(true)
	client := connectWithTimeout(t, "first@"+strings.Join(addrs, ","), time.Minute)
	expectOfEachUse(t, client, flotilla.ErrRenamed)
	nodes[2].isDown.Store(false)
	expectOfEachUse(t, client, nil)
}

func TestAFollowerThatHasSeenLostWritesIsToldAndGoesOnFromWhereTheyBegan(t *testing.T) {
	_, addrs := startNamed(t)
	var seen []string
	for record, err := range connectWithTimeout(t, "first@"+addrs[0], time.Minute).Follow(t.Context(), "room", "log", 31) {
		if foreign, is := errors.AsType[*flotilla.ForeignPositionError](err); is {
			seen = append(seen, fmt.Sprint("again from ", foreign.ResumeFrom))
		} else if seen = append(seen, fmt.Sprint(record.Position, err)); len(seen) > 1 {
			break
		}
	}
	if !slices.Equal(seen, []string{"again from 15", "20 <nil>"}) {
		t.Fatalf("got %q", seen)
	}
}

func TestANodeThatIgnoresNamesIsNotTakenForOneThatHasTheClients(t *testing.T) {
	t.Parallel()
	_, err := flotilla.Connect(t.Context(), []string{"first@" + serveStore(t, &refusingNode{})}, flotilla.Options{})
	if !errors.Is(err, flotilla.ErrUnknownName) {
		t.Fatalf("got %v", err)
	}
}

func TestAMistypedAddressIsRefusedAtOnce(t *testing.T) {
	for _, address := range []string{"", "x@", "@a:1", "Upper@a:1", "x@a:1,y@b:2", "x@a", "http://a:1"} {
		if _, err := flotilla.Connect(t.Context(), []string{address}, flotilla.Options{}); err == nil || strings.Contains(err.Error(), "connecting") {
			t.Errorf("%q got %v", address, err)
		}
	}
}
