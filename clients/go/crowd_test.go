package flotilla_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// A backlog keeps each connection waiting, by its order of arrival, before the node may use it.
type backlog struct {
	net.Listener
	ctx      context.Context
	wait     func(arrival int) time.Duration
	arrivals int
}

func (b *backlog) Accept() (net.Conn, error) {
	conn, err := b.Listener.Accept()
	if err != nil {
		return nil, err
	}
	b.arrivals++
	turn, admit := context.WithCancel(b.ctx)
	time.AfterFunc(b.wait(b.arrivals), admit)
	return waitingConn{conn, turn.Done()}, nil
}

// A waitingConn is silent until its turn.
type waitingConn struct {
	net.Conn
	turn <-chan struct{}
}

func (c waitingConn) Write(data []byte) (int, error) {
	<-c.turn
	return c.Conn.Write(data)
}

func appendBehindABacklog(t *testing.T, wait func(arrival int) time.Duration) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	addr, node, server := listener.Addr().String(), &countingNode{}, grpc.NewServer()
	node.addr.Store(&addr)
	pb.RegisterStoreServer(server, node)
	go server.Serve(&backlog{Listener: listener, ctx: t.Context(), wait: wait})
	t.Cleanup(server.Stop)
	_, err = connectWithTimeout(t, addr, 30*time.Second).Append(t.Context(), "room", "log", []byte("hi"))
	check(t, err)
}

func TestAClientInACrowdKeepsItsPlaceUntilItIsServed(t *testing.T) {
	appendBehindABacklog(t, func(int) time.Duration { return 3200 * time.Millisecond })
}

func TestFirstConnectionsThatStaySilentKeepNoClientOut(t *testing.T) {
	appendBehindABacklog(t, func(arrival int) time.Duration {
		if arrival <= 2 {
			return time.Hour
		}
		return 0
	})
}

func TestANodeThatHasBeenDownForAWhileIsDialledSeldomThoughACallWaits(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	addr, node, server := listener.Addr().String(), &streamlessNode{}, grpc.NewServer()
	node.addr.Store(&addr)
	pb.RegisterStoreServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	go connectWithTimeout(t, addr, 30*time.Second).Append(t.Context(), "room", "log", []byte("hi"))
	time.Sleep(2 * time.Second)
	before, began := node.dials.Load(), time.Now()
	time.Sleep(2 * time.Second)
	if dials := node.dials.Load() - before; before == 0 || float64(dials) > 5*time.Since(began).Seconds() {
		t.Fatalf("it was dialled %d times, and then %d", before, dials)
	}
}

// A streamlessNode gives routes, and ends each link as soon as it is dialled.
type streamlessNode struct {
	countingNode
	dials atomic.Int64
}

func (n *streamlessNode) Stream(pb.Store_StreamServer) error {
	n.dials.Add(1)
	return errors.New("it is down")
}
