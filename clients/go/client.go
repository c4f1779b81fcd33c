// Package flotilla is a client for the Flotilla replicated log and key-value store.
//
// A [Client] sends each call straight to the leader of its partition's shard, in batches with
// whatever other goroutines are sending, or through another node if it cannot reach the leader. It retries until it succeeds or runs out of time. A write
// keeps one request id through all its attempts, so it takes effect at most once.
//
// A write that fails had no effect, unless the error is [ErrOutcomeUnknown].
package flotilla

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

const (
	maxMessageBytes = 16 << 20
	// Without fixed windows, gRPC answers nearly every reply with a ping, to size them.
	callWindowBytes, connectionWindowBytes = 4 << 20, 16 << 20
	// nodeName is in every node's certificate, and in no client's.
	nodeName = "node.flotilla.internal"
	// Some editors put byteOrderMark at the start of a file.
	byteOrderMark = "\ufeff"
)

// Options configure a [Client]. The zero value suits a cluster that is not secured.
type Options struct {
	// Timeout limits each call, retries included, unless its context ends sooner. Default: 10 s.
	Timeout time.Duration
	// TLS turns TLS on. See [LoadTLS].
	TLS *tls.Config
	// Token names the user. It needs TLS.
	Token string
}

// LoadTLS trusts the authority in caFile. The client certificate is optional: pass "" for both of
// its files to go without.
func LoadTLS(caFile, certFile, keyFile string) (*tls.Config, error) {
	authority, err := readPEM(caFile)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: nodeName}
	if !config.RootCAs.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("flotilla: %s holds no certificate", caFile)
	}
	if certFile != "" || keyFile != "" {
		certificate, err := loadKeyPair(certFile, keyFile)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	certificate, certErr := readPEM(certFile)
	key, keyErr := readPEM(keyFile)
	if err := errors.Join(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte(byteOrderMark), nil), err // Two files may have been joined.
}

// A Client is safe for concurrent use, and is faster the more goroutines share it.
type Client struct {
	options Options
	name    string // From the address. Nothing changes it.
	seeds   []string
	ctx     context.Context // Ends with Close.
	cancel  context.CancelFunc

	clusterID   string // Empty until a node has answered.
	staleRoutes chan struct{}
	// By how long the first routes took. See dialLimit.
	crowdedUntil time.Time
	// The latest that any node has been in. It changes only under mu.
	epoch atomic.Uint32
	// The address that last gave routes, or served a feed.
	informant atomic.Pointer[string]
	// Those of the routes, by address. Likewise.
	nodeIDs atomic.Pointer[map[string]uint32]
	// Whether any line may turn calls away. Likewise.
	hasLateLines atomic.Bool
	// A flood of new calls queues here, so that replies do not wait for mu behind all of it.
	turnstile sync.Mutex

	hub hub

	// mu guards the rest, and all that it leads to. Nothing waits while holding it.
	mu     sync.Mutex
	routes *routes
	// The seeds, and some nodes of the last routes that had our name.
	whereToAsk []string
	// When the last refresh began that found only nodes which have been renamed.
	nameMissed time.Time
	leaders    map[int]string   // The address that last served each shard, unless that is the preferred one.
	links      map[string]*link // By address.
	calls      map[uint64]*call // By tag.
	lastTag    uint64
	searches   map[int]*search   // By shard.
	doubted    map[int]time.Time // The shards whose leader was lately doubted, and when.
	detours    map[int]detour    // The latest of each shard.
	// When a long search last succeeded, which gives the others hope.
	recovered time.Time
	budget    budget
	doubts    doubts
	lines     map[lineID]*line
}

// Connect takes the cluster's address, NAME@HOST:PORT[,HOST:PORT...], as one string or in parts.
//
// Every call carries the name, and nothing changes it. Without NAME@ the client trusts whichever cluster answers,
// and fails with [ErrAddressesDisagree] if the addresses lead to two. It then talks to no other cluster.
func Connect(ctx context.Context, addrs []string, options Options) (*Client, error) {
	name, seeds, err := parseAddress(addrs)
	if err != nil {
		return nil, err
	}
	if options.Token != "" && options.TLS == nil {
		return nil, errors.New("flotilla: a token needs TLS")
	}
	options.Token = strings.TrimSpace(strings.TrimPrefix(options.Token, byteOrderMark))
	if strings.ContainsFunc(options.Token, func(r rune) bool { return r < ' ' || r > '~' }) {
		return nil, errors.New("flotilla: the token has an accent or a control character in it")
	}
	options.Timeout = cmp.Or(options.Timeout, 10*time.Second)
	c := &Client{
		options:     options,
		name:        name,
		seeds:       seeds,
		whereToAsk:  seeds,
		staleRoutes: make(chan struct{}, 1),
		leaders:     map[int]string{},
		links:       map[string]*link{},
		calls:       map[uint64]*call{},
		searches:    map[int]*search{},
		doubted:     map[int]time.Time{}, detours: map[int]detour{},
		lines:  map[lineID]*line{},
		budget: retriesPerSecond,
	}
	// Seeds that lose the race may still be using the other client.
	scout := &Client{options: options, name: name, seeds: seeds}
	began := time.Now()
	known, err := scout.discover(ctx)
	if err != nil {
		return nil, err
	}
	c.crowdedUntil = time.Now().Add(min(4*time.Since(began), options.Timeout))
	if known, err = scout.orBetter(ctx, known, seeds); err != nil {
		return nil, fmt.Errorf("flotilla: connecting: %w", err)
	}
	c.routes, c.clusterID = known, fmt.Sprintf("%016x", known.ClusterId)
	c.admitRoutes(known)
	c.informant.Store(scout.informant.Load())
	c.nodeIDs.Store(&known.ids)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.hub.init(c)
	go c.keepRoutesFresh()
	go c.watch()
	return c, nil
}

// Close ends every connection. Calls in progress, and later ones, fail with [ErrClosed].
func (c *Client) Close() error {
	c.locked(func() {
		c.cancel()
		for _, k := range c.calls {
			k.abandonAttempt()
			c.finish(k, nil, ErrClosed)
		}
	})
	return nil
}

func (c *Client) locked(step func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	step()
}

func (c *Client) after(pause time.Duration, step func()) *time.Timer {
	return time.AfterFunc(pause, func() { c.locked(step) })
}

// dial makes a connection of its own each time, so that a new attempt never inherits a dead socket
// or gRPC's long pauses between reconnections. It adds the bytes that it reads to received.
func (c *Client) dial(addr string, received *atomic.Int64) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if c.options.TLS != nil {
		transport = credentials.NewTLS(c.options.TLS)
	}
	return grpc.NewClient(target(addr),
		grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(callWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithResolvers(nameResolver{}),
		grpc.WithUnaryInterceptor(giveUpUnlessBegun),
		grpc.WithTransportCredentials(countingTransport{transport, received}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)))
}

type countingTransport struct {
	credentials.TransportCredentials
	received *atomic.Int64
}

func (t countingTransport) ClientHandshake(ctx context.Context, name string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.TransportCredentials.ClientHandshake(ctx, name, countingConn{conn, t.received})
}

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.received.Add(int64(n))
	return n, err
}

// withHeaders prepares ctx for any gRPC call. If a node advertises addr, any other that answers there refuses it.
func (c *Client) withHeaders(ctx context.Context, addr string) context.Context {
	headers := metadata.MD{}
	if c.options.Token != "" {
		headers.Set("authorization", "Bearer "+c.options.Token)
	}
	if c.name != "" {
		headers.Set("flotilla-name", c.name)
	}
	if c.clusterID != "" {
		headers.Set("flotilla-cluster-id", c.clusterID)
		headers.Set("flotilla-node-id", strconv.FormatUint(uint64((*c.nodeIDs.Load())[addr]), 10))
		headers.Set("flotilla-epoch", strconv.FormatUint(uint64(c.epoch.Load()), 10))
	}
	return metadata.NewOutgoingContext(ctx, headers)
}

// admitEpoch notes a node's epoch, or says why the node must not be believed. Nodes that a recovery gave
// up on may return and reach only each other. They cannot know, and serve what they had.
// A client with a name counts only the epochs in routes of that name, since any other node may have been
// recovered by mistake.
func (c *Client) admitEpoch(epoch uint32) error {
	if seen := c.epoch.Load(); epoch < seen {
		return fmt.Errorf("it is in epoch %d, and this client has seen epoch %d", epoch, seen)
	}
	if c.name == "" {
		c.epoch.Store(epoch)
	}
	return nil
}
