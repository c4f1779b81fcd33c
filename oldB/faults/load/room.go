package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

const (
	clientsPerRoom       = 5
	operationsPerRoom    = 300
	unknownsPerRoom      = 5
	followerPatience     = 7 * time.Second
	reuseSoon, reuseLate = 50 * time.Millisecond, 20 * time.Second
)

// A room is one partition while it is busy, and what its clients have seen of it.
type room struct {
	name       string
	labelEnd   string
	ids        *sharedIDs
	operations atomic.Int64
	unknowns   atomic.Int64
	labels     atomic.Int64

	mu       sync.Mutex
	versions map[string][]uint64 // By key, ascending.
	records  map[string][]uint64 // Positions by log, ascending.
	ends     map[string][]uint64 // The same with markers.
	timesMs  map[string][]uint64
	editing  map[history.Item]bool // The markers, less their positions, of edits that have no answer yet.
}

func (l *Load) runRoom(name string) {
	r := &room{name: name, ids: &l.ids, versions: map[string][]uint64{}, records: map[string][]uint64{}}
	r.ends, r.timesMs, r.editing = map[string][]uint64{}, map[string][]uint64{}, map[history.Item]bool{}
	if l.options.Bulky {
		r.labelEnd = client.Bulky
	}
	busy, retire := context.WithCancel(l.roomsRun)
	defer retire()
	l.rooms.Go(func() { l.follow(busy, r) })
	if !l.options.Basic {
		l.startSubscribers(busy, r)
	}
	// A reader that never gives up on the first leader is the one to be lied to once that is deposed.
	loyal := client.Target{Node: l.Leader(l.ShardOf(name)), Streamed: rand.IntN(2) == 0}
	l.rooms.Go(func() {
		for l.think(busy) {
			if l.Attempt(l.Begin(0, r.nextRead()), loyal, anyTimeout()).Outcome != history.Done {
				sleep(busy, 50*time.Millisecond)
			}
		}
	})

	var clients sync.WaitGroup
	for id := 1; id < clientsPerRoom; id++ {
		clients.Go(func() {
			for l.think(busy) && r.operations.Add(1) <= operationsPerRoom && r.unknowns.Load() < unknownsPerRoom {
				l.perform(r, l.Begin(id, r.nextRequest()))
			}
		})
	}
	clients.Wait()
	if isEdited(name) && rand.IntN(6) == 0 {
		l.perform(r, l.Begin(1, r.batchOf(newID(), history.Mutation{Kind: history.DropPartition})))
	}
	l.Retire(name)
}

func (l *Load) think(ctx context.Context) bool {
	mean := time.Duration(l.options.Rooms*clientsPerRoom) * time.Second / time.Duration(l.options.Rate)
	return sleep(ctx, time.Duration(rand.ExpFloat64()*float64(mean)))
}

func anyTimeout() time.Duration {
	if rand.IntN(200) == 0 {
		return rand.N(5 * time.Millisecond) // Hanging up in mid-flight makes unknown outcomes in calm times too.
	}
	return 200*time.Millisecond + rand.N(2*time.Second)
}

// perform makes a few attempts at most. Some refused writes are thus dropped for good, and must never appear.
func (l *Load) perform(r *room, op *history.Operation) {
	if op.IsWrite() && rand.IntN(50) == 0 {
		l.retries.Go(func() { l.retry(op) })
	}
	if op.IsWrite() && !l.options.Basic && !slices.ContainsFunc(op.Mutations, history.Mutation.Edits) && rand.IntN(40) == 0 {
		l.reuseID(r, op)
	}
	unknown := false
	for range 1 + rand.IntN(3) {
		attempt := l.Attempt(op, l.anyWay(op), anyTimeout())
		if attempt.IsAnswer() {
			r.learn(op, &attempt)
			if op.IsWrite() && rand.IntN(30) == 0 {
				l.retryLater(op)
			}
			return
		}
		unknown = unknown || attempt.Outcome == history.Unknown
		if attempt.Leader == 0 {
			time.Sleep(rand.N(100 * time.Millisecond))
		}
		if !op.IsWrite() {
			return // A read that is tried again is a new read, and held to its later start.
		}
	}
	if unknown {
		r.unknowns.Add(1)
		l.retryLater(op)
	}
}

// retryLater waits for anything from a moment to a minute, which spans faults and can outlast the id.
func (l *Load) retryLater(op *history.Operation) {
	l.retries.Go(func() {
		sleep(l.retriesWait, rand.N(time.Minute>>rand.IntN(10)))
		l.retry(op)
	})
}

// retry repeats a write until it learns the outcome, or that it never will.
func (l *Load) retry(op *history.Operation) {
	for pause := 200 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		attempt := l.Attempt(op, l.anyTarget(op.Shard), time.Second)
		isFinal := attempt.IsAnswer() || attempt.Reason == history.ExpiredID || attempt.Reason == history.Invalid
		if isFinal || !sleep(l.retriesRun, rand.N(pause)) {
			return
		}
	}
}

// follow follows a log from node to node, until the room is retired and all that was appended has come.
func (l *Load) follow(busy context.Context, r *room) {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	log := logs[0]
	var next atomic.Uint64
	go func() {
		defer hangUp()
		<-busy.Done()
		deadline := time.Now().Add(followerPatience)
		for next.Load() <= r.newestRecord(log) && r.newestRecord(log) > 0 && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	// A late start makes the stream fill in the past before it goes live.
	for pause := rand.N(500 * time.Millisecond); sleep(ctx, pause); pause = rand.N(200 * time.Millisecond) {
		l.Follow(ctx, &history.Follow{Room: r.name, Log: log, Node: l.AnyNode(), From: next.Load()}, next.Store)
	}
}

// learn notes versions and positions, for later guards, reads and trims to name.
func (r *room) learn(op *history.Operation, answer *history.Attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	note := func(seen map[string][]uint64, name string, number uint64) {
		if place, known := slices.BinarySearch(seen[name], number); !known {
			seen[name] = slices.Insert(seen[name], place, number)
		}
	}
	for i, item := range answer.Items {
		if !op.ReadsLog() {
			note(r.versions, item.Name, item.Version)
			continue
		}
		if item.Form == history.Data {
			note(r.records, item.Name, item.Version)
		}
		note(r.ends, item.Name, item.Version)
		note(r.timesMs, item.Name, answer.TimesMs[i])
	}
	for i, m := range op.Mutations {
		if m.Edits() {
			delete(r.editing, m.Marker(0))
		}
		switch {
		case i >= len(answer.Effects):
		case m.Kind == history.Put || m.Kind == history.Increment:
			note(r.versions, m.Name, answer.Effects[i].Version)
		case m.Appends():
			note(r.records, m.Name, answer.Effects[i].Version)
			fallthrough
		case m.Edits():
			note(r.ends, m.Name, answer.Effects[i].Version)
		}
	}
}

func (r *room) newestRecord(log string) uint64 { return r.recent(r.records, log, 1) }

// recent returns one of the last few numbers seen under a name, or 0 if there is none.
func (r *room) recent(seen map[string][]uint64, name string, few int) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	numbers := seen[name]
	if len(numbers) == 0 {
		return 0
	}
	return numbers[len(numbers)-1-rand.IntN(min(few, len(numbers)))]
}
