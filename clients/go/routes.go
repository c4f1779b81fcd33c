package flotilla

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"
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
	addrs  map[uint32]string // By node id.
	shards []*shard          // By id. Each outlasts the routes.
	starts []start           // In order of token. Empty if all ranges are equal.
}

// A start is where a shard's range of tokens begins.
type start struct{ token, shard uint32 }

// newRoutes keeps what the previous routes, if any, had learnt of each shard.
func newRoutes(reply *pb.RoutesReply, previous *routes) (*routes, error) {
	count, equal := int(reply.ShardCount), uint64(reply.EqualShards)
	if equal == 0 || count != int(equal)+len(reply.FirstTokens) {
		return nil, errors.New("the routes lack token ranges; is the server an older version?")
	}
	if len(reply.Replicas) != replicasPerShard*count {
		return nil, fmt.Errorf("the routes have %d replicas for %d shards", len(reply.Replicas), count)
	}
	r := &routes{RoutesReply: reply, addrs: map[uint32]string{}}
	for _, node := range reply.Nodes {
		r.addrs[node.Id] = node.Addr
	}
	if previous != nil {
		r.shards = slices.Clone(previous.shards[:min(count, len(previous.shards))])
	}
	for id := len(r.shards); id < count; id++ {
		r.shards = append(r.shards, &shard{id: id})
	}
	if len(reply.FirstTokens) > 0 {
		for id := range equal {
			r.starts = append(r.starts, start{uint32((id<<32 + equal - 1) / equal), uint32(id)})
		}
		for _, token := range reply.FirstTokens {
			r.starts = append(r.starts, start{token, uint32(len(r.starts))})
		}
		slices.SortFunc(r.starts, func(a, b start) int { return cmp.Compare(a.token, b.token) })
	}
	return r, nil
}

func tokenOf(partition string) uint32 { return uint32(xxh3.HashString(partition) >> 32) }

func (r *routes) shardAt(token uint32) *shard {
	if len(r.starts) == 0 {
		return r.shards[uint64(token)*uint64(r.EqualShards)>>32]
	}
	next := sort.Search(len(r.starts), func(i int) bool { return r.starts[i].token > token })
	return r.shards[r.starts[next-1].shard]
}

func (r *routes) leaderOf(s *shard) uint32 { return cmp.Or(s.leader.Load(), r.replica(s, 0)) }

// replica counts from the preferred leader, and wraps around. In a cluster of fewer than three
// nodes some turns give 0, which is no node.
func (r *routes) replica(s *shard, turn int) uint32 {
	return r.Replicas[s.id*replicasPerShard+turn%replicasPerShard]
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
	if known := c.routes.Load(); known == nil || reply.Version > known.Version {
		fresh, err := newRoutes(reply, known)
		if err != nil {
			return &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_INVALID, Message: err.Error()}
		}
		c.routes.Store(fresh)
	}
	return nil
}
