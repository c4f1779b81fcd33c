package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"flotilla/faults/api"
)

type routes struct {
	*api.RoutesReply
	addrs map[uint32]string
}

func (c *Client) discover(addrs []string) error {
	var err error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if err = c.Refresh(addrs[rand.IntN(len(addrs))]); err == nil {
			return nil
		}
	}
	return fmt.Errorf("no node gave its routes: %w", err)
}

func (c *Client) keepRoutesFresh() {
	for c.ctx.Err() == nil {
		time.Sleep(time.Second)
		_ = c.Refresh(c.AnyNode()) // The next node may do better.
	}
}

// Refresh takes a node's routes, if they are newer.
func (c *Client) Refresh(addr string) error {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	reply, err := c.node(addr).store.Routes(ctx, &api.RoutesRequest{})
	if err != nil {
		return err
	}
	if len(reply.Replicas) != 3*int(reply.ShardCount) || reply.ShardCount == 0 {
		return fmt.Errorf("%s gave %d replicas for %d shards", addr, len(reply.Replicas), reply.ShardCount)
	}
	if reply.EqualShards == 0 || int(reply.EqualShards)+len(reply.FirstTokens) != int(reply.ShardCount) {
		return fmt.Errorf("%s gave routes that lack token ranges", addr)
	}
	fresh := &routes{reply, map[uint32]string{}}
	for _, n := range reply.Nodes {
		fresh.addrs[n.Id] = n.Addr
	}
	for {
		known := c.routes.Load()
		if known != nil && known.Version >= fresh.Version || c.routes.CompareAndSwap(known, fresh) {
			return nil
		}
	}
}

// Shards returns how many there are.
func (c *Client) Shards() uint32 { return c.routes.Load().ShardCount }

// ShardOf finds a room's shard as the protocol says.
func (c *Client) ShardOf(room string) uint32 {
	return shardAt(c.routes.Load().RoutesReply, xxh3.HashString(room)>>32)
}

// shardAt returns the shard whose first token is the highest that is not above token.
func shardAt(routes *api.RoutesReply, token uint64) uint32 {
	equal := uint64(routes.EqualShards)
	shard := token * equal >> 32
	highest := (shard<<32 + equal - 1) / equal
	for i, first := range routes.FirstTokens {
		if first := uint64(first); highest < first && first <= token {
			shard, highest = equal+uint64(i), first
		}
	}
	return uint32(shard)
}

// Replicas returns the addresses that the routes give for a shard.
func (c *Client) Replicas(shard uint32) []string {
	routes := c.routes.Load()
	var addrs []string
	for _, id := range routes.Replicas[3*shard:][:3] {
		if id != 0 {
			addrs = append(addrs, routes.addrs[id])
		}
	}
	return addrs
}

// Leader guesses who leads a shard.
func (c *Client) Leader(shard uint32) string {
	guess, _ := c.leaders.LoadOrStore(shard, uint32(0))
	if addr, known := c.routes.Load().addrs[guess.(uint32)]; known && !c.Refusing(addr) {
		return addr
	}
	replicas := c.Replicas(shard)
	return c.preferConnected(func() string { return replicas[rand.IntN(len(replicas))] })
}

// AnyNode picks a node at random.
func (c *Client) AnyNode() string {
	nodes := c.routes.Load().Nodes
	return c.preferConnected(func() string { return nodes[rand.IntN(len(nodes))].Addr })
}

func (c *Client) preferConnected(pick func() string) string {
	addr := pick()
	for tries := 0; tries < 5 && c.Refusing(addr); tries++ {
		addr = pick()
	}
	return addr
}
