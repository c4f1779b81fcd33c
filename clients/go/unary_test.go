package flotilla_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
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

// A pairedNode is one of two, and either passes for the leader. A large write takes
// 4 s to reach the first, and only that write's connection gets a byte meanwhile.
type pairedNode struct {
	slowNode
	net.Listener
	id     uint64
	pair   *[]*pb.NodeAddress
	newest atomic.Pointer[narrowConn]
	filled atomic.Pointer[narrowConn]
}

type narrowConn struct {
	net.Conn
	node *pairedNode
}

func (c *narrowConn) Write(data []byte) (int, error) {
	if by := c.node.filled.Load(); by != nil && by != c {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (n *pairedNode) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	n.newest.Store(&narrowConn{conn, n})
	return n.newest.Load(), err
}

func (n *pairedNode) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	return &pb.RoutesReply{ClusterId: 1, Version: 1, ShardCount: 1, EqualShards: 1, Nodes: *n.pair, Replicas: []uint32{1, 2, 0}}, nil
}

func (n *pairedNode) Batch(context.Context, *pb.BatchRequest) (*pb.WriteReply, error) {
	if n.id == 1 {
		n.filled.Store(n.newest.Load())
		for range 80 {
			n.filled.Load().Write([]byte("\x00\x00\x08\x06\x00\x00\x00\x00\x00any ping"))
			time.Sleep(50 * time.Millisecond)
		}
	}
	return &pb.WriteReply{Version: n.id}, nil
}

func TestALargeWriteStaysWithANodeThatIsTakingItInAndAnswersNothingElse(t *testing.T) {
	t.Parallel()
	var pair []*pb.NodeAddress
	var nodes []*pairedNode
	for id := range uint32(2) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		pair = append(pair, &pb.NodeAddress{Id: id + 1, Addr: listener.Addr().String()})
		nodes = append(nodes, &pairedNode{Listener: listener, id: uint64(id + 1), pair: &pair})
	}
	for _, node := range nodes {
		server := grpc.NewServer()
		pb.RegisterStoreServer(server, node)
		go server.Serve(node)
		t.Cleanup(server.Stop)
	}
	client, err := flotilla.Connect(t.Context(), []string{pair[0].Addr}, flotilla.Options{Timeout: 30 * time.Second})
	check(t, err)
	defer client.Close()
	node, err := client.Put(t.Context(), "room", "large", make([]byte, 200_000))
	if check(t, err); node != 1 {
		t.Fatal("it began again at the other node")
	}
}
