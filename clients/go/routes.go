package flotilla

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	replicasPerShard = 3
	refreshPause     = 200 * time.Millisecond
	fetchLimit       = 3 * time.Second
	// stagger is the head start that each seed has over the next.
	stagger = 50 * time.Millisecond
	// A seed that has not answered by then is asked on a second connection, which a load balancer may send elsewhere.
	// Several seeds stand in for each other, so each of them waits longer.
	secondTryAfter = time.Second
	// The pause before a seed is asked again grows from the first to the second, so that a crowd thins out.
	firstRetryPause, longestRetryPause = 200 * time.Millisecond, time.Second
)

// routes say where the shards are. They are hints: stale ones cost a redirect, never a wrong answer.
type routes struct {
	*pb.RoutesReply
	source string            // The address that gave them.
	addrs  map[uint32]string // By node id.
	ids    map[string]uint32 // By address.
	starts []start           // In order of token. Empty if all ranges are equal.
}

// A start is where a shard's range of tokens begins.
type start struct{ token, shard uint32 }

func newRoutes(reply *pb.RoutesReply) (*routes, error) {
	count, equal := int(reply.ShardCount), uint64(reply.EqualShards)
	if equal == 0 || count != int(equal)+len(reply.FirstTokens) {
		return nil, errors.New("the routes lack token ranges")
	}
	if len(reply.Replicas) != replicasPerShard*count {
		return nil, fmt.Errorf("the routes have %d replicas for %d shards", len(reply.Replicas), count)
	}
	r := &routes{RoutesReply: reply, addrs: map[uint32]string{}, ids: map[string]uint32{}}
	for _, node := range reply.Nodes {
		r.addrs[node.Id], r.ids[node.Addr] = node.Addr, max(node.Id, r.ids[node.Addr])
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

func (r *routes) shardOf(partition string) int { return r.shardAt(xxh3.HashString(partition) >> 32) }

// shardOfCall goes by the partition, or for a listing of partitions by the token that begins its cursor.
func (r *routes) shardOfCall(k *call) int {
	if list := k.request.GetListPartitions(); list != nil {
		var token [4]byte
		copy(token[:], list.Cursor)
		return r.shardAt(uint64(binary.BigEndian.Uint32(token[:])))
	}
	return r.shardOf(k.partition)
}

func (r *routes) shardAt(token uint64) int {
	if len(r.starts) == 0 {
		return int(token * uint64(r.EqualShards) >> 32)
	}
	next := sort.Search(len(r.starts), func(i int) bool { return uint64(r.starts[i].token) > token })
	return int(r.starts[next-1].shard)
}

func (r *routes) preferredLeader(shard int) string {
	return r.addrs[r.Replicas[shard*replicasPerShard]]
}

// replicas returns the address of the preferred leader, and then those of its successors.
func (r *routes) replicas(shard int) (addrs []string) {
	for _, node := range r.Replicas[shard*replicasPerShard:][:replicasPerShard] {
		if addr, known := r.addrs[node]; known {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// namesRemovedNode reports whether a replica has no address. The shard is then somewhere that the routes do not say.
func (r *routes) namesRemovedNode(shard int) bool {
	return slices.ContainsFunc(r.Replicas[shard*replicasPerShard:][:replicasPerShard], func(node uint32) bool {
		return node != 0 && r.addrs[node] == ""
	})
}

func (r *routes) advertises(addr string) bool { return r.ids[addr] != 0 }

// discover asks all the seeds until one answers, time runs out, or all have refused for good.
func (c *Client) discover(ctx context.Context) (*routes, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	found, failed := make(chan *routes, len(c.seeds)), make(chan error, len(c.seeds))
	for i, seed := range c.seeds {
		go func() {
			if fresh, err := c.keepAsking(ctx, seed, stagger*time.Duration(i)); err == nil {
				found <- fresh
			} else {
				failed <- err
			}
		}()
	}
	var errs []error
	for range c.seeds {
		select {
		case fresh := <-found:
			return fresh, nil
		case err := <-failed:
			errs = append(errs, err)
		}
	}
	return nil, fmt.Errorf("flotilla: connecting: %w", errors.Join(errs...))
}

// keepAsking asks one seed, after a pause, until it answers or refuses for good, or ctx ends.
//
// One connection waits for as long as ctx lasts. In a crowd every answer is slow, and clients that gave up their
// places and dialled again would keep each other out. While that one is silent, others are tried beside it.
func (c *Client) keepAsking(ctx context.Context, seed string, pause time.Duration) (*routes, error) {
	type answer struct {
		fresh     *routes
		failure   *pb.Error
		isPatient bool
	}
	answers := make(chan answer, 2)
	ask := func(limit time.Duration, isPatient bool) {
		fresh, failure := c.fetchPastStrangers(ctx, seed, limit)
		answers <- answer{fresh, failure, isPatient}
	}
	last, began, failures := unanswered(errSilent), time.Now(), 0
	// A node may be a moment late with a name that has just been printed.
	mayChange := func() bool { return !isFinal(last) || isAboutTheName(last) && time.Since(began) < secondTryAfter }
	var hasPatient, hasOther bool
	for next := time.After(pause); ctx.Err() == nil && (hasPatient || hasOther || mayChange()); {
		select {
		case <-next:
			switch {
			case !mayChange():
			case !hasPatient:
				hasPatient, next = true, time.After(min(secondTryAfter*time.Duration(len(c.seeds)), fetchLimit))
				go ask(c.options.Timeout, true)
			case !hasOther:
				hasOther = true
				go ask(fetchLimit, false)
			}
		case it := <-answers:
			if it.failure == nil {
				return it.fresh, nil
			} else if ctx.Err() == nil {
				last = it.failure
			}
			hasPatient, hasOther = hasPatient && !it.isPatient, hasOther && it.isPatient
			failures++
			next = time.After(backoff(failures, firstRetryPause, longestRetryPause))
		case <-ctx.Done():
		}
	}
	if why := whyUnresolved(seed); why != nil {
		last = unanswered(why)
	}
	return nil, errorFrom(seed, last)
}

// keepRoutesFresh ignores failures: routes that stay stale are noted again.
func (c *Client) keepRoutesFresh() {
	for sleep(c.ctx, refreshPause) {
		select {
		case <-c.staleRoutes:
		case <-c.ctx.Done():
			return
		}
		var source string
		var others []string
		var open pb.StoreClient // When the routes change every client asks at once, and a handshake for each would be dear.
		began := time.Now()
		c.locked(func() {
			others = c.whereToAsk
			addrs := slices.AppendSeq(slices.Clone(others), maps.Values(c.routes.addrs))
			source = addrs[rand.IntN(len(addrs))]
			if l := pick(c.answering()); l != nil {
				source, open = l.addr, l.store
			}
		})
		first, failure := c.fetchRoutes(c.ctx, source, open, fetchLimit)
		if failure != nil {
			if took := time.Since(began); took < fetchLimit {
				sleep(c.ctx, pauseForACrowd(took))
			}
			continue
		}
		if fresh, err := c.orBetter(c.ctx, first, others); err == nil {
			c.locked(func() {
				if c.adopt(fresh); c.isRenamed(fresh) {
					c.nameMissed = began
				}
			})
		}
	}
}

// askForRoutes dials addr, unless it is given a store that leads there.
func (c *Client) askForRoutes(ctx context.Context, addr string, store pb.StoreClient, since uint64, limit time.Duration) (*pb.RoutesReply, *pb.Error) {
	if store == nil {
		conn, err := c.dial(addr, new(atomic.Int64))
		if err != nil {
			return nil, unanswered(err)
		}
		defer conn.Close()
		store = pb.NewStoreClient(conn)
	}
	ctx, cancel := context.WithTimeout(c.withHeaders(ctx, ""), limit) // Any node will do.
	defer cancel()
	var trailer metadata.MD
	reply, err := store.Routes(ctx, &pb.RoutesRequest{SinceVersion: since}, grpc.Trailer(&trailer))
	if err != nil {
		return nil, failureOf(err, trailer)
	}
	if c.name != "" && reply.Name == "" { // A node of release 0.3 ignores the name that it is sent.
		return nil, &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_UNKNOWN_NAME, Message: "its cluster has no name yet; check the address"}
	}
	return reply, nil
}

func (c *Client) fetchRoutes(ctx context.Context, addr string, store pb.StoreClient, limit time.Duration) (*routes, *pb.Error) {
	reply, failure := c.askForRoutes(ctx, addr, store, 0, limit)
	if failure != nil {
		return nil, failure
	}
	fresh, err := newRoutes(reply)
	if err != nil {
		return nil, &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_INVALID, Message: err.Error()}
	}
	fresh.source = addr
	c.informant.Store(&addr)
	return fresh, nil
}

// admitRoutes notes their epoch and their nodes, and reports whether they may be believed.
func (c *Client) admitRoutes(fresh *routes) bool {
	if c.admitEpoch(fresh.Epoch) != nil {
		return false
	}
	if !c.isRenamed(fresh) {
		c.epoch.Store(fresh.Epoch)
		c.whereToAsk = slices.Clone(c.seeds)
		for _, at := range rand.Perm(len(fresh.Nodes))[:min(nodesAsked, len(fresh.Nodes))] {
			if addr := fresh.Nodes[at].Addr; !slices.Contains(c.seeds, addr) {
				c.whereToAsk = append(c.whereToAsk, addr)
			}
		}
	}
	return true
}

// adopt takes routes if they are newer, or of another name, under which versions cannot be compared. They say where a shard is going: its leader serves until it
// gets there, and then redirects, so the guesses stay.
func (c *Client) adopt(fresh *routes) {
	old := c.routes
	if !c.admitRoutes(fresh) || fresh.Version <= old.Version && (c.name == "" || fresh.Name == old.Name) {
		return
	}
	c.routes = fresh
	c.nodeIDs.Store(&fresh.ids)
	for addr, l := range c.links {
		if !fresh.advertises(addr) && !slices.Contains(c.seeds, addr) {
			delete(c.links, addr)
			l.close()
		}
	}
	maps.DeleteFunc(c.leaders, func(_ int, addr string) bool { return c.links[addr] == nil })

	// If the shards have changed, the calls of one search may now have different leaders.
	if fresh.EqualShards != old.EqualShards || !slices.Equal(fresh.FirstTokens, old.FirstTokens) {
		for _, k := range c.calls {
			k.shard = fresh.shardOfCall(k)
		}
		searches := c.searches
		c.searches = map[int]*search{}
		for _, s := range searches {
			c.release(s)
		}
	}
}
