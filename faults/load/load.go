// Package load is the workload: busy short-lived rooms, an auditor of old ones, retries that come
// twice or late, and a probe for every shard.
//
// A room is retired after a few hundred operations, or sooner once a few outcomes are unknown.
// That keeps each search for a linearization small, however long the run.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

// Options size the load.
type Options struct {
	Rooms         int           // Busy at once.
	Rate          int           // Operations a second, at most.
	ProbeInterval time.Duration // For each shard.
	Bulky         bool          // Larger values, so that the nodes have much to merge.
	Large         bool          // One more room, a slow one, has values of up to 1 MiB.
	Basic         bool          // Only what a node of format version 4 offers.
	Gateways      []string      // If there are any, streams are written and read through them.
	// Consumers keep copies by the change feed. One is the command, with its cursor in the file.
	Feeds      bool
	Command    func(args ...string) *exec.Cmd
	CursorFile string
	// Programs that take the command's arguments. Each is one more consumer.
	FeedDrivers [][]string
	Groups      bool // Two consumer groups share the changes among members that come and go.
	// Probes keep a shard busy. With this, at least seven in eight get none, and so are mostly idle when a fault strikes.
	LetShardsIdle bool
}

// A Load is a running workload.
type Load struct {
	*client.Client
	options Options
	prefix  string // Keeps this run's rooms apart from any other's.

	stopRooms, releaseRetries, abandonRetries, stopProbes context.CancelFunc
	roomsRun, retriesWait, retriesRun                     context.Context
	rooms, retries, probes                                sync.WaitGroup

	served  []atomic.Int64 // For each shard, when the newest acknowledged probe was sent.
	opened  atomic.Int64
	ids     sharedIDs
	mu      sync.Mutex
	retired []string

	consumers []*consumer
	groups    []*client.Group
	copied    map[string]bool // The reads of copies that are in the record.
}

// Start loads the cluster until Stop.
func Start(c *client.Client, options Options) *Load {
	l := &Load{Client: c, options: options, served: make([]atomic.Int64, c.Shards()), copied: map[string]bool{}}
	l.prefix = fmt.Sprintf("%08x", rand.Uint32())
	l.roomsRun, l.stopRooms = context.WithCancel(context.Background())
	l.retriesWait, l.releaseRetries = context.WithCancel(context.Background())
	l.retriesRun, l.abandonRetries = context.WithCancel(context.Background())
	l.startProbes()
	for range options.Rooms {
		l.rooms.Go(func() { l.runRooms("") })
	}
	if options.Large {
		l.rooms.Go(func() { l.runRooms(largeInfix) })
	}
	for i := 0; i < busyStreams && len(options.Gateways) > 0; i++ {
		l.rooms.Go(l.runStreams)
	}
	if options.Feeds {
		l.startConsumers()
	}
	if options.Groups {
		l.startGroups()
	}
	l.rooms.Go(l.auditAtRandom)
	if !options.Basic {
		l.rooms.Go(l.listAtRandom)
	}
	return l
}

func (l *Load) runRooms(infix string) {
	for l.roomsRun.Err() == nil {
		name := fmt.Sprintf("%s-room-%d%s", l.prefix, l.opened.Add(1), infix)
		if !l.options.Basic && rand.IntN(2) == 0 {
			name += editedSuffix
		}
		l.runRoom(name)
	}
}

// Stop ends the workload, sends the retries that are still held back, and reads every room back.
// It gives the cluster `patience` for each answer.
func (l *Load) Stop(patience time.Duration) {
	l.stopRooms()
	l.rooms.Wait()
	l.releaseRetries()
	defer time.AfterFunc(patience, l.abandonRetries).Stop()
	l.retries.Wait()
	l.finishCopies(patience)
	l.finishGroups(patience)
	l.auditAll(patience)
	l.auditStreams(patience)
	l.stopProbes()
	l.probes.Wait()
}

// anyTarget is a plain call to any node, or a call on the stream to the likely leader.
func (l *Load) anyTarget(shard uint32) client.Target {
	if rand.IntN(3) == 0 {
		return client.Target{Node: l.AnyNode()}
	}
	return client.Target{Node: l.Leader(shard), Streamed: true}
}

// anyWay also sends some reads together with other rooms'. They go to one node at a time, so that they meet.
// Some calls go through a gateway, if there are any.
func (l *Load) anyWay(op *history.Operation) client.Target {
	if len(l.options.Gateways) > 0 && rand.IntN(8) == 0 && client.SuitsGateway(&op.Request) {
		return client.Target{Node: string(l.anyGateway()), IsGateway: true}
	}
	if !op.IsWrite() && !l.options.Basic && rand.IntN(4) == 0 {
		return client.Target{Node: l.NodeOfTheMoment(), AmongMany: true}
	}
	return l.anyTarget(op.Shard)
}

// listAtRandom walks through all the rooms, or through those whose numbers begin with one digit.
func (l *Load) listAtRandom() {
	for sleep(l.roomsRun, time.Second) {
		l.List(l.roomsRun, l.prefix+"-room-"+pick("", fmt.Sprint(1+rand.IntN(9))), pick[uint32](0, 0, 5))
	}
}

func (l *Load) auditAtRandom() {
	for sleep(l.roomsRun, 20*time.Millisecond) {
		l.mu.Lock()
		retired := l.retired
		l.mu.Unlock()
		// A room is audited a few times on average, while there are few as when there are many.
		if i := rand.IntN(len(retired) + 100); i < len(retired) {
			l.audit(retired[i], 0)
		}
	}
}

func (l *Load) auditAll(patience time.Duration) {
	var (
		auditors sync.WaitGroup
		next     atomic.Int64
		failed   atomic.Bool
	)
	for range 2 * l.options.Rooms {
		auditors.Go(func() {
			for i := next.Add(1) - 1; int(i) < len(l.retired) && !failed.Load(); i = next.Add(1) - 1 {
				if room := l.retired[i]; !l.audit(room, patience) && !failed.Swap(true) {
					l.Lapse(fmt.Sprintf("%s in shard %d could not be read back within %v", room, l.ShardOf(room), patience))
				}
			}
		})
	}
	auditors.Wait()
}

// audit reads all of a room, and reports whether it could.
func (l *Load) audit(room string, patience time.Duration) bool {
	return l.readAll(append([]history.Request{{Room: room, Kind: history.Scan}}, readsOfLogs(room)...), patience)
}

func readsOfLogs(room string) (requests []history.Request) {
	for _, log := range logs {
		requests = append(requests, history.Request{Room: room, Kind: history.Read, Name: log, Forward: true})
	}
	if isEdited(room) {
		for _, log := range editedLogs {
			requests = append(requests, history.Request{Room: room, Kind: history.ReadLog, Name: log, Forward: true, Edits: true})
		}
		requests = append(requests, history.Request{Room: room, Kind: history.ListLogs})
	}
	return requests
}

func (l *Load) readAll(requests []history.Request, patience time.Duration) bool {
	for _, request := range requests {
		for {
			page := l.readPage(request, patience)
			if page.Outcome != history.Done {
				return false
			}
			if !page.More || len(page.Items) == 0 {
				break
			}
			if request.ReadsLog() {
				request.Position = max(request.Position, page.Items[len(page.Items)-1].Version) + 1
			} else {
				request.Start = page.Next
			}
		}
	}
	return true
}

func (l *Load) readPage(request history.Request, patience time.Duration) history.Attempt {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		op := l.Begin(clientsPerRoom, request)
		if page := l.Attempt(op, l.anyWay(op), time.Second); page.Outcome == history.Done || time.Now().After(deadline) {
			return page
		}
	}
}

// sleep reports whether it slept the whole time.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}
