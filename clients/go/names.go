package flotilla

// From HOST:PORT to addresses, so that a slow name server delays only what needs that name.
//
// A name has at most one lookup at a time, which no caller's deadline ends. Its answer serves until a
// later lookup succeeds. gRPC is given every address, and takes the first at which a server speaks.

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/resolver"
)

// freshWithin is how long a new lookup is waited for, if the name has addresses already.
const freshWithin = 50 * time.Millisecond

var (
	lookUp = net.DefaultResolver.LookupHost
	names  sync.Map // A *name for each host, shared by all clients.
)

type name struct {
	mu      sync.Mutex
	ips     []string      // From the last lookup that succeeded.
	failure error         // Of the last lookup.
	asked   time.Time     // When the lookup that is under way began.
	ended   chan struct{} // Closed when it ends. Nil if there is none.
	uses    int
}

// resolve returns at least one address. Each call begins with another.
func resolve(ctx context.Context, host string) ([]string, error) {
	entry, _ := names.LoadOrStore(host, new(name))
	n := entry.(*name)
	n.mu.Lock()
	if n.ended == nil {
		n.asked, n.ended = time.Now(), make(chan struct{})
		go n.lookUp(host)
	}
	var stale <-chan time.Time
	if len(n.ips) > 0 {
		stale = time.After(freshWithin - time.Since(n.asked))
	}
	ended := n.ended
	n.mu.Unlock()
	select {
	case <-ended:
	case <-stale:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return n.inTurn()
}

// expand returns all the addresses of a host name, which may be of different nodes, or just seed unless it
// has several. Keep them for one operation only, since nodes move.
func expand(ctx context.Context, seed string) (addrs []string) {
	host, port, _ := net.SplitHostPort(seed)
	if !isLiteral(host) {
		ips, _ := resolve(ctx, host)
		for _, ip := range ips {
			addrs = append(addrs, net.JoinHostPort(ip, port))
		}
	}
	if len(addrs) < 2 {
		return []string{seed}
	}
	return addrs
}

func isLiteral(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || host == ""
}

func (n *name) lookUp(host string) {
	ips, err := lookUp(context.Background(), host)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.failure = err; err == nil {
		n.ips = ips
	}
	close(n.ended)
	n.ended = nil
}

func (n *name) inTurn() ([]string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.ips) == 0 {
		return nil, n.failure
	}
	first := n.uses % len(n.ips)
	n.uses++
	return slices.Concat(n.ips[first:], n.ips[:first]), nil
}

// whyUnresolved says why addr has no address, or is nil unless it was looked up and has none.
func whyUnresolved(addr string) error {
	host, _, _ := net.SplitHostPort(addr)
	entry, known := names.Load(host)
	if !known {
		return nil
	}
	n := entry.(*name)
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case len(n.ips) > 0:
		return nil
	case n.failure != nil:
		return n.failure
	}
	return fmt.Errorf("the name server has not answered for %s", addr)
}

// target is how gRPC is told of addr.
func target(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	if isLiteral(host) {
		return "passthrough:///" + addr
	}
	return nameResolver{}.Scheme() + ":///" + addr
}

// A nameResolver resolves a connection's name once.
type nameResolver struct{ stop context.CancelFunc }

func (nameResolver) Scheme() string                        { return "flotilla" }
func (nameResolver) ResolveNow(resolver.ResolveNowOptions) {}
func (r nameResolver) Close()                              { r.stop() }

func (nameResolver) Build(target resolver.Target, conn resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	host, port, err := net.SplitHostPort(target.Endpoint())
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		ips, err := resolve(ctx, host)
		if err != nil {
			conn.ReportError(err)
			return
		}
		var state resolver.State
		for _, ip := range ips {
			state.Addresses = append(state.Addresses, resolver.Address{Addr: net.JoinHostPort(ip, port)})
		}
		conn.UpdateState(state)
	}()
	return nameResolver{stop}, nil
}
