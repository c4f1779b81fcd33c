// Package client sends requests through the generated stubs and records every attempt.
// It never retries by itself, and believes nothing: routes and leaders only guide where it aims.
package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"flotilla/faults/api"
	"flotilla/faults/history"
)

// A stream that follows or subscribes gives a sign of life every second, and is given up after this.
const silence = 3 * time.Second

// A Client is connected to a whole cluster.
type Client struct {
	*history.Recorder
	ctx     context.Context
	stop    context.CancelFunc
	routes  atomic.Pointer[routes]
	leaders sync.Map // From a shard to a guess at its leader's id.
	gate    gate
	name    atomic.Value // A string.

	mu    sync.Mutex
	nodes map[string]*node
}

type node struct {
	conn   *grpc.ClientConn
	store  api.StoreClient
	stream stream
	many   gatherer
	feeds  map[bool]*feed // By whether it forwards.
}

// A Target is a node, and the way to call it.
type Target struct {
	Node      string
	Streamed  bool
	AmongMany bool // Only for a read.
	IsGateway bool // Only for a request that SuitsGateway.
}

// Connect learns the cluster's routes from any of the addresses, and keeps them fresh until Close.
func Connect(recorder *history.Recorder, addrs []string) (*Client, error) {
	c := &Client{Recorder: recorder, nodes: map[string]*node{}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.gate.open()
	if err := c.discover(addrs); err != nil {
		c.Close()
		return nil, err
	}
	go c.keepRoutesFresh()
	return c, nil
}

// Close drops every connection.
func (c *Client) Close() {
	c.stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		n.conn.Close()
	}
}

// SetName has later calls carry the name from the cluster's address, or none if it is empty.
func (c *Client) SetName(name string) { c.name.Store(name) }

// nameHeader uses the hook by which gRPC adds headers to every call of a connection.
type nameHeader struct{ client *Client }

func (h nameHeader) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if name, _ := h.client.name.Load().(string); name != "" {
		return map[string]string{"flotilla-name": name}, nil
	}
	return nil, nil
}

func (nameHeader) RequireTransportSecurity() bool { return false }

// Admin returns the administration stubs of one node.
func (c *Client) Admin(addr string) api.AdminClient { return api.NewAdminClient(c.node(addr).conn) }

func (c *Client) node(addr string) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nodes[addr] == nil {
		// The default backoff would blame the cluster for the seconds that this client spent asleep.
		eager := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 200 * time.Millisecond}
		conn, err := grpc.NewClient("passthrough:///"+addr,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: eager, MinConnectTimeout: 2 * time.Second}),
			grpc.WithPerRPCCredentials(nameHeader{c}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16<<20)))
		if err != nil {
			panic(err) // Only the options above could be at fault.
		}
		c.nodes[addr] = &node{conn: conn, store: api.NewStoreClient(conn), feeds: map[bool]*feed{}}
	}
	return c.nodes[addr]
}

// Refusing reports whether the last attempt to connect to a node failed.
func (c *Client) Refusing(addr string) bool {
	return c.node(addr).conn.GetState() == connectivity.TransientFailure
}

// Begin records an operation that has no attempts yet.
func (c *Client) Begin(client int, request history.Request) *history.Operation {
	op := &history.Operation{Client: client, Shard: c.ShardOf(request.Room), Request: request}
	c.Edit(func(record *history.Record) { record.Operations = append(record.Operations, op) })
	return op
}

// Attempt sends an operation once, and adds what came of it to the operation's attempts.
func (c *Client) Attempt(op *history.Operation, to Target, timeout time.Duration) history.Attempt {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	n, call := c.node(to.Node), encode(&op.Request)

	attempt := history.Attempt{Node: to.Node, Streamed: to.Streamed, AmongMany: to.AmongMany, ByGateway: to.IsGateway, Sent: c.Now()}
	var reply *api.Reply
	leave, admitted := c.gate.enter(cancel)
	if admitted && to.IsGateway {
		reply = Gateway(to.Node).call(ctx, &op.Request)
	} else if admitted && to.AmongMany {
		reply = n.many.call(ctx, c, n.store, call)
	} else if admitted && to.Streamed {
		reply = n.stream.call(ctx, c, n.store, call)
	} else if admitted {
		reply = callUnary(ctx, n.store, call)
	}
	leave()
	attempt.Received = c.Now()

	if admitted {
		decode(&op.Request, reply, &attempt)
	} else {
		attempt.Outcome, attempt.Reason = history.NotApplied, "NotSent"
	}
	c.Edit(func(*history.Record) { op.Attempts = append(op.Attempts, attempt) })
	if attempt.Leader != 0 || !attempt.IsAnswer() {
		c.leaders.Store(op.Shard, attempt.Leader)
	}
	return attempt
}

// WhyNoAnswer returns the error that a plain stub shows its caller for a get, or "" if that is answered.
func (c *Client) WhyNoAnswer(addr, room string, timeout time.Duration) string {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	_, err := c.node(addr).store.Get(ctx, &api.GetRequest{Partition: []byte(room), Key: []byte("k")})
	return status.Convert(err).Message()
}

// Follow records one stream until it fails or ctx ends, and reports each position to go on from.
func (c *Client) Follow(ctx context.Context, follow *history.Follow, advanced func(next uint64)) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	leave, admitted := c.gate.enter(hangUp)
	defer leave()
	if !admitted {
		return
	}
	watchdog := time.AfterFunc(silence, hangUp)
	defer watchdog.Stop()

	follow.Sent = c.Now()
	request := &api.FollowRequest{Partition: []byte(follow.Room), Log: []byte(follow.Log), From: follow.From}
	replies, err := c.node(follow.Node).store.Follow(ctx, request)
	for next := follow.From; err == nil; {
		var reply *api.FollowReply
		if reply, err = replies.Recv(); err != nil {
			break
		}
		watchdog.Reset(silence)
		records, timesMs := decodeRecords(follow.Log, reply.Records)
		follow.Replies = append(follow.Replies, history.FollowReply{Received: c.Now(), TrimmedBefore: reply.TrimmedBefore, Records: records, TimesMs: timesMs})
		next = max(next, reply.TrimmedBefore)
		if len(records) > 0 {
			next = max(next, records[len(records)-1].Version+1)
		}
		advanced(next)
	}
	c.Edit(func(record *history.Record) { record.Follows = append(record.Follows, follow) })
}
