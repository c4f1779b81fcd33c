// Package flotilla is a client for the Flotilla replicated log and key-value store.
//
// A [Client] sends each call straight to the leader of its partition's shard, in batches with
// whatever other goroutines are sending. It retries until it succeeds or runs out of time. A write
// keeps one request id through all its attempts, so it takes effect at most once.
//
// A write that fails had no effect, unless the error is [ErrOutcomeUnknown].
package flotilla

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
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
	// nodeName is in every node's certificate, and in no client's.
	nodeName = "node.flotilla.internal"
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
	authority, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: nodeName}
	if !config.RootCAs.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("flotilla: %s holds no certificate", caFile)
	}
	if certFile != "" || keyFile != "" {
		certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

// A Client is safe for concurrent use, and is faster the more goroutines share it.
type Client struct {
	options Options
	seeds   []string
	ctx     context.Context // Ends with Close.
	cancel  context.CancelFunc

	routes      atomic.Pointer[routes]
	staleRoutes chan struct{}
	budget      budget

	mu    sync.Mutex
	links map[string]*link // By address.
}

// Connect learns the cluster's layout from any one of addrs, each a HOST:PORT. From then on the
// client refuses to talk to any other cluster.
func Connect(ctx context.Context, addrs []string, options Options) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("flotilla: no address given")
	}
	if options.Token != "" && options.TLS == nil {
		return nil, errors.New("flotilla: a token needs TLS")
	}
	options.Timeout = cmp.Or(options.Timeout, 10*time.Second)
	c := &Client{
		options:     options,
		seeds:       slices.Clone(addrs),
		staleRoutes: make(chan struct{}, 1),
		links:       map[string]*link{},
	}
	if err := c.discover(ctx); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	go c.keepRoutesFresh()
	return c, nil
}

// Close ends every connection. Calls in progress, and later ones, fail with [ErrClosed].
func (c *Client) Close() error {
	c.cancel()
	return nil
}

// dial makes a connection of its own each time, so that a new attempt never inherits a dead socket
// or gRPC's long pauses between reconnections.
func (c *Client) dial(addr string) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if c.options.TLS != nil {
		transport = credentials.NewTLS(c.options.TLS)
	}
	return grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(transport),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)))
}

// withHeaders prepares ctx for any gRPC call.
func (c *Client) withHeaders(ctx context.Context) context.Context {
	headers := metadata.Pairs("flotilla-no-forward", "1")
	if c.options.Token != "" {
		headers.Set("authorization", "Bearer "+c.options.Token)
	}
	if known := c.routes.Load(); known != nil {
		headers.Set("flotilla-cluster-id", fmt.Sprintf("%016x", known.ClusterId))
	}
	return metadata.NewOutgoingContext(ctx, headers)
}
