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
	mostProbed      = 128 // Shards, roughly, when the rest may idle.
)

// Owes reports whether a shard has yet to acknowledge any of the probes sent after the given time.
func (l *Load) Owes(shard uint32, since history.Time) bool {
	return l.isProbed(shard) && history.Time(l.served[shard].Load()) <= since
}

func (l *Load) isProbed(shard uint32) bool {
	return !l.options.LetShardsIdle || shard%max(8, l.Shards()/mostProbed) == 0
}

func (l *Load) startProbes() {
	var ctx context.Context
	ctx, l.stopProbes = context.WithCancel(context.Background())
	rooms := map[uint32]string{}
	for i := 0; len(rooms) < int(l.Shards()); i++ {
		room := fmt.Sprintf("%s-probe-%d", l.prefix, i)
		rooms[l.ShardOf(room)] = room
	}
	for shard, room := range rooms {
		l.probes.Go(func() {
			for pause := rand.N(l.options.ProbeInterval); l.isProbed(shard) && sleep(ctx, pause); pause = l.options.ProbeInterval {
				l.probeUntilServed(ctx, shard, room)
			}
		})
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
