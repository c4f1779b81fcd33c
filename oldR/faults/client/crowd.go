package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"flotilla/faults/api"
)

// mostOfAKind is more than twice what the nodes of a fault run have room for.
const mostOfAKind = 8000

// A Crowd takes up one node's room for followers, connections and calls. It writes nothing, and is not recorded.
type Crowd struct {
	ctx    context.Context
	cancel context.CancelFunc
	addr   string
	store  api.StoreClient
	conns  []*grpc.ClientConn
}

// NewCrowd has taken up nothing yet. Its calls end after the time given.
func NewCrowd(addr string, lifetime time.Duration) *Crowd {
	c := &Crowd{addr: addr}
	c.ctx, c.cancel = context.WithTimeout(context.Background(), lifetime)
	c.store = api.NewStoreClient(c.dial())
	return c
}

// Leave gives all the room back.
func (c *Crowd) Leave() {
	c.cancel()
	for _, conn := range c.conns {
		conn.Close()
	}
}

// Follow adds a follower of an empty log. It, Connect and Call return the trailers of a refusal.
func (c *Crowd) Follow() (metadata.MD, error) {
	room := fmt.Append(nil, "crowd-", rand.IntN(100))
	return opened(c.store.Follow(c.ctx, &api.FollowRequest{Partition: room, Log: []byte("empty")}))
}

// Connect adds a connection.
func (c *Crowd) Connect() (trailers metadata.MD, err error) {
	_, err = api.NewStoreClient(c.dial()).Routes(c.ctx, &api.RoutesRequest{}, grpc.Trailer(&trailers))
	return trailers, err
}

// Call adds a batched stream.
func (c *Crowd) Call() (metadata.MD, error) { return opened(c.store.Stream(c.ctx)) }

// CheckHealth asks on a new connection.
func (c *Crowd) CheckHealth() error {
	_, err := health.NewHealthClient(c.dial()).Check(c.ctx, &health.HealthCheckRequest{})
	return err
}

// AskStatus makes an administrative call on a new connection.
func (c *Crowd) AskStatus() error {
	_, err := api.NewAdminClient(c.dial()).Status(c.ctx, &api.StatusRequest{})
	return err
}

// Fill adds one after another until the node says that it is overloaded, and fails if it never does.
func Fill(add func() (metadata.MD, error)) error {
	var lastErr error
	for range mostOfAKind {
		trailers, err := add()
		if slices.Contains(trailers.Get("flotilla-reason"), api.Error_OVERLOADED.String()) {
			return nil
		}
		lastErr = cmp.Or(err, lastErr)
	}
	return fmt.Errorf("none of %d was refused as overloaded (last error: %v)", mostOfAKind, lastErr)
}

func opened(stream grpc.ClientStream, err error) (metadata.MD, error) {
	if err != nil {
		return nil, err
	}
	if headers, _ := stream.Header(); headers != nil {
		return nil, nil
	}
	err = stream.RecvMsg(nil) // With no headers there is only a status.
	return stream.Trailer(), err
}

func (c *Crowd) dial() *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+c.addr,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry())
	if err != nil {
		panic(err) // Only the options above could be at fault.
	}
	c.conns = append(c.conns, conn)
	return conn
}
