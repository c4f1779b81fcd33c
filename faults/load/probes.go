package load

// Probes measure how long each shard takes no writes. They never wait for one another, and they go
// round the replicas, so that a stall is the shard's and not that of a client stuck on a silent node.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

const (
	probeAgainAfter = 150 * time.Millisecond
	probeTimeout    = 3 * time.Second
)

// ServedSince reports whether a shard has acknowledged a probe that was sent after the given time.
func (l *Load) ServedSince(shard uint32, since history.Time) bool {
	return history.Time(l.served[shard].Load()) > since
}

func (l *Load) startProbes() {
	var ctx context.Context
	ctx, l.stopProbes = context.WithCancel(context.Background())
	covered := map[uint32]bool{}
	for i := 0; len(covered) < int(l.Shards()); i++ {
		room := fmt.Sprintf("%s-probe-%d", l.prefix, i)
		if shard := l.ShardOf(room); !covered[shard] {
			covered[shard] = true
			l.probes.Go(func() {
				for pause := rand.N(l.options.ProbeInterval); sleep(ctx, pause); pause = l.options.ProbeInterval {
					l.probeUntilServed(ctx, shard, room)
				}
			})
		}
	}
}

func (l *Load) probeUntilServed(ctx context.Context, shard uint32, room string) {
	waiting, served := context.WithCancel(ctx)
	defer served()
	target := client.Target{Node: l.Leader(shard), Streamed: true}
	for turn := rand.IntN(3); ; turn++ {
		to := target
		l.probes.Go(func() {
			if l.probe(shard, room, to) {
				served()
			}
		})
		if !sleep(waiting, probeAgainAfter) {
			return
		}
		replicas := l.Replicas(shard)
		target = client.Target{Node: replicas[turn%len(replicas)]}
	}
}

func (l *Load) probe(shard uint32, room string, to client.Target) bool {
	probe := &history.Operation{Shard: shard, Request: history.Request{
		Room: room, Kind: history.Increment, ID: newID(),
		Mutations: []history.Mutation{{Kind: history.Increment, Name: counter, Delta: 1}},
	}}
	attempt := l.Attempt(probe, to, probeTimeout)
	l.Edit(func(record *history.Record) {
		record.Probes = append(record.Probes, probe)
		if attempt.Outcome == history.Done {
			l.served[shard].Store(max(l.served[shard].Load(), int64(attempt.Sent)))
		}
	})
	return attempt.Outcome == history.Done
}
