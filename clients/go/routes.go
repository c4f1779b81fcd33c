package flotilla

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"flotilla/clients/go/internal/pb"
)

const (
	replicasPerShard = 3
	refreshPause     = 250 * time.Millisecond
)

// routes say where the shards are. They are hints: stale ones cost a redirect, never a wrong answer.
type routes struct {
	*pb.RoutesReply
	addrs map[uint32]string // By node id.
}

// replica counts from the preferred leader, and wraps around. In a cluster of fewer than three
// nodes some turns give 0, which is no node.
func (r *routes) replica(shard, turn int) uint32 {
	return r.Replicas[shard*replicasPerShard+turn%replicasPerShard]
}

func (c *Client) discover(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	for turn := 0; ; turn++ {
		addr := c.seeds[turn%len(c.seeds)]
		failure := c.fetchRoutes(ctx, addr)
		if failure == nil {
			return nil
		}
		if isFinal(failure) || !sleep(ctx, backoff(turn, 5*time.Millisecond, refreshPause)) {
			return fmt.Errorf("flotilla: connecting to %s: %w", addr, toError(failure))
		}
	}
}

func (c *Client) noteStaleRoutes() {
	select {
	case c.staleRoutes <- struct{}{}:
	default:
	}
}

// keepRoutesFresh ignores failures: routes that stay stale are noted again.
func (c *Client) keepRoutesFresh() {
	for sleep(c.ctx, refreshPause) {
		select {
		case <-c.staleRoutes:
		case <-c.ctx.Done():
			return
		}
		addrs := slices.Clone(c.seeds)
		for _, node := range c.routes.Load().Nodes {
			addrs = append(addrs, node.Addr)
		}
		c.fetchRoutes(c.ctx, addrs[rand.IntN(len(addrs))])
	}
}

// fetchRoutes takes a node's routes, if they are newer. Only one goroutine calls it at a time.
func (c *Client) fetchRoutes(ctx context.Context, addr string) *pb.Error {
	conn, err := c.dial(addr)
	if err != nil {
		return unsent(err)
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(c.withHeaders(ctx), attemptLimit)
	defer cancel()
	var trailer metadata.MD
	reply, err := pb.NewStoreClient(conn).Routes(ctx, &pb.RoutesRequest{}, grpc.Trailer(&trailer))
	if err != nil {
		return failureOf(err, trailer)
	}
	if reply.ShardCount == 0 || len(reply.Replicas) != replicasPerShard*int(reply.ShardCount) {
		return unsent(fmt.Errorf("%d replicas for %d shards", len(reply.Replicas), reply.ShardCount))
	}
	if known := c.routes.Load(); known == nil || reply.Version > known.Version {
		fresh := &routes{reply, map[uint32]string{}}
		for _, node := range reply.Nodes {
			fresh.addrs[node.Id] = node.Addr
		}
		c.routes.Store(fresh)
	}
	return nil
}
