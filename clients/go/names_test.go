package flotilla_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

func TestALateAnswerOfTheNameServerServesWhileLaterLookupsHang(t *testing.T) {
	t.Parallel()
	node, _ := startSlowNode(t, 0)
	answers, lookups := make(chan []string), atomic.Int32{}
	flotilla.NameServers.Store("late.test", func() []string { lookups.Add(1); return <-answers })
	addrs := []string{strings.Replace(node.addr, "127.0.0.1", "late.test", 1)}

	_, err := flotilla.Connect(t.Context(), addrs, flotilla.Options{Timeout: 100 * time.Millisecond})
	if err == nil || !strings.Contains(err.Error(), "the name server has not answered for late.test") {
		t.Fatalf("got %v", err)
	}
	answers <- []string{"127.0.0.1"}
	for range 5 {
		client, err := flotilla.Connect(t.Context(), addrs, flotilla.Options{})
		check(t, err)
		client.Close()
	}
	if lookups.Load() != 2 {
		t.Fatalf("%d lookups", lookups.Load())
	}
}

func TestTheOneAddressOfANameThatAnswersIsReached(t *testing.T) {
	t.Parallel()
	node, _ := startSlowNode(t, 0)
	_, port, _ := net.SplitHostPort(node.addr)
	var ips []string
	for i := range 6 { // Like frozen processes, these accept connections and say nothing.
		ips = append(ips, fmt.Sprintf("127.0.4.%d", i+1))
		frozen, err := net.Listen("tcp", net.JoinHostPort(ips[i], port))
		check(t, err)
		defer frozen.Close()
	}
	flotilla.NameServers.Store("all.test", func() []string { return append(ips, "127.0.0.1") })
	client, err := flotilla.Connect(t.Context(), []string{"all.test:" + port}, flotilla.Options{})
	check(t, err)
	client.Close()
}

// A foreignNode belongs to another cluster.
type foreignNode struct{ refusingNode }

func (n *foreignNode) Routes(ctx context.Context, request *pb.RoutesRequest) (*pb.RoutesReply, error) {
	routes, err := n.refusingNode.Routes(ctx, request)
	routes.ClusterId++
	return routes, err
}

func TestANameThatLeadsToTwoClustersIsRefused(t *testing.T) {
	t.Parallel()
	_, port, _ := net.SplitHostPort(serveStore(t, &refusingNode{}))
	listener, err := net.Listen("tcp", "127.0.5.1:"+port)
	check(t, err)
	server := grpc.NewServer()
	pb.RegisterStoreServer(server, &foreignNode{})
	go server.Serve(listener)
	defer server.Stop()
	flotilla.NameServers.Store("both.test", func() []string { return []string{"127.0.5.1", "127.0.0.1"} })
	for range 20 { // On a busy machine the other may answer too late.
		client, err := flotilla.Connect(t.Context(), []string{"both.test:" + port}, flotilla.Options{})
		if errors.Is(err, flotilla.ErrAddressesDisagree) {
			return
		}
		check(t, err)
		client.Close()
	}
	t.Fatal("it has connected")
}
