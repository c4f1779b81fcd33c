package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// callersAtOnce is how many connect at a time.
	callersAtOnce = 32
	// recordsAtOnce is how many records every room gets before any gets more, as in Flotilla's preload.
	recordsAtOnce    = 20
	preloadsInFlight = 256
	preloadPatience  = 2 * time.Minute
)

// A caller is one application server, with connections of its own. It is safe for concurrent use, and never retries.
type caller interface {
	// write stores values in one room, and returns the version of the last.
	write(values []value) (uint64, error)
	// read returns a key's value, or up to limit records of a log before a version, newest first. A before of 0 means the latest.
	read(p place, before uint64, limit int) ([]value, error)
}

// A chatStore can run the shapes of the main job.
type chatStore struct {
	// create makes the schema, if the nodes have not.
	create func(o options, m *mix) error
	dial   func(o options) (caller, error)
	// readsPages is false for a store that can only read the last record of a log.
	readsPages bool
}

var chatStores = map[string]chatStore{
	"cassandra": {create: createCassandra, dial: dialCassandra, readsPages: true},
	"jetstream": {create: func(options, *mix) error { return nil }, dial: dialJetStreamCaller},
}

// shapeCommand preloads, connects the workload's callers, and then speaks the generators' protocol: see README.md.
func shapeCommand(o options) error {
	debug.SetGCPercent(400)
	store, known := chatStores[o.System]
	if !known || o.Mix == nil {
		return errors.New("shape needs --workload, and a --system of cassandra or jetstream")
	}
	if err := store.create(o, o.Mix); err != nil {
		return err
	}
	began := time.Now()
	loader, err := store.dial(o)
	if err == nil {
		err = preload(loader, o.Mix)
	}
	if err != nil {
		return fmt.Errorf("cannot preload: %w", err)
	}
	preloaded, callers := time.Now(), make([]caller, o.Mix.Callers.Count)
	err = inParallel(len(callers), callersAtOnce, func(index int) (err error) {
		callers[index], err = store.dial(o)
		return err
	})
	if err != nil {
		return fmt.Errorf("cannot connect: %w", err)
	}
	printJSON(map[string]float64{"preload_s": preloaded.Sub(began).Seconds(), "connect_last_ms": float64(time.Since(preloaded).Milliseconds())})
	traffic := newTraffic(o.Mix, callers, store.readsPages)
	traffic.allowsStale = o.DirectGets
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var rate float64
		var warmup, duration time.Duration
		if _, err := fmt.Sscanf(lines.Text(), "load %f %d %d", &rate, &warmup, &duration); err != nil {
			return fmt.Errorf("unknown order %q", lines.Text())
		}
		printJSON(measureShape(traffic, o.Pids, rate, warmup*time.Second, duration*time.Second))
	}
	return nil
}

func preload(c caller, m *mix) error {
	write := func(values []value) error {
		_, err := c.write(values)
		for began := time.Now(); err != nil && time.Since(began) < preloadPatience; _, err = c.write(values) {
			time.Sleep(time.Second)
		}
		return err
	}
	for first := 0; first < m.History.Records; first += recordsAtOnce {
		err := inParallel(m.roomsWithHistory(), preloadsInFlight, func(index int) error {
			var records []value
			for number := first; number < min(first+recordsAtOnce, m.History.Records); number++ {
				records = append(records, newValue(place{index * m.History.Every, history, 0}, uint64(number+1), m.History.Size.draw()))
			}
			return write(records)
		})
		if err != nil {
			return err
		}
	}
	if m.Preload.Size == 0 {
		return nil
	}
	return inParallel(m.Rooms.Count, preloadsInFlight, func(room int) error {
		var cursors []value
		for key := range m.Rooms.Keys {
			cursors = append(cursors, newValue(place{room, cursor, key}, 1, m.Preload.Size))
		}
		return write(cursors)
	})
}

// inParallel calls work with each index below count, and stops at the first error.
func inParallel(count, atOnce int, work func(index int) error) error {
	var next atomic.Int64
	var workers sync.WaitGroup
	var failure atomic.Pointer[error]
	for range atOnce {
		workers.Go(func() {
			for index := next.Add(1) - 1; index < int64(count) && failure.Load() == nil; index = next.Add(1) - 1 {
				if err := work(int(index)); err != nil {
					failure.CompareAndSwap(nil, &err)
				}
			}
		})
	}
	workers.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
