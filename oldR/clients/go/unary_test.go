package flotilla_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla/clients/go"
	"flotilla/clients/go/internal/pb"
)

// A distantNode may be slow to greet a new connection.
type distantNode struct {
	slowNode
	net.Listener
	isDistant atomic.Bool
}

func (n *distantNode) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	if n.isDistant.Load() {
		time.Sleep(4 * time.Second)
	}
	return conn, err
}

func (n *distantNode) Batch(context.Context, *pb.BatchRequest) (*pb.WriteReply, error) {
	return &pb.WriteReply{Version: 1}, nil
}

func TestALargeWriteOutwaitsAHandshakeOfSeveralLongRoundTrips(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	node, server := &distantNode{slowNode: slowNode{addr: listener.Addr().String()}, Listener: listener}, grpc.NewServer()
	pb.RegisterStoreServer(server, node)
	go server.Serve(node)
	t.Cleanup(server.Stop)
	client, err := flotilla.Connect(t.Context(), []string{node.addr}, flotilla.Options{Timeout: 30 * time.Second})
	check(t, err)
	defer client.Close()
	_, err = client.Put(t.Context(), "room", "small", nil)
	check(t, err)
	node.isDistant.Store(true)
	_, err = client.Put(t.Context(), "room", "large", make([]byte, 200_000))
	check(t, err)
}
