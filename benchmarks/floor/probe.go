package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A ping and a write take turns, so there are 200 of each a second.
	callGap        = 2500 * time.Microsecond
	callsPerWindow = int(10 * time.Second / callGap)
)

type outcome struct {
	method string
	wait   time.Duration
	err    error
}

type period struct {
	PingP50  float64 `json:"ping_p50_ms"`
	PingP99  float64 `json:"ping_p99_ms"`
	WriteP50 float64 `json:"write_p50_ms"`
	WriteP99 float64 `json:"write_p99_ms"`
	Errors   int     `json:"errors"` // not in the percentiles
}

type report struct {
	Started int64 `json:"started_unix_ms"`
	period
	Windows []period `json:"windows"`
}

// probe times each call from when it is made. Its own lateness is left out, since a higher floor would excuse more.
func probe(ctx context.Context, duration time.Duration, servers []string) (report, error) {
	if len(servers) < 3 {
		return report{}, errors.New("give at least three servers")
	}
	var c caller
	call := func(leader int, method string) error {
		return c.call(servers[leader], method, []string{servers[(leader+1)%len(servers)], servers[(leader+2)%len(servers)]})
	}
	for leader := range servers { // Opens the connections.
		if err := call(leader, "Write"); err != nil {
			return report{}, err
		}
	}
	var outcomes []*outcome
	var calls sync.WaitGroup
	start := time.Now()
	for due := time.Duration(0); ctx.Err() == nil && (duration == 0 || due < duration); due += callGap {
		time.Sleep(time.Until(start.Add(due)))
		o, sent := &outcome{method: []string{"Ping", "Write"}[len(outcomes)%2]}, time.Now()
		outcomes = append(outcomes, o)
		calls.Go(func() {
			o.err = call(rand.N(len(servers)), o.method)
			o.wait = time.Since(sent)
		})
	}
	calls.Wait()
	r := report{Started: start.UnixMilli(), period: summarise(outcomes)}
	for window := range slices.Chunk(outcomes, callsPerWindow) {
		r.Windows = append(r.Windows, summarise(window))
	}
	return r, nil
}

func summarise(outcomes []*outcome) period {
	waits, failed := map[string][]time.Duration{}, 0
	for _, o := range outcomes {
		if o.err != nil {
			failed++
		} else {
			waits[o.method] = append(waits[o.method], o.wait)
		}
	}
	millis := func(method string, percentile int) float64 {
		all := waits[method]
		if len(all) == 0 {
			return 0
		}
		slices.Sort(all)
		return float64(all[len(all)*percentile/100].Microseconds()) / 1000
	}
	return period{millis("Ping", 50), millis("Ping", 99), millis("Write", 50), millis("Write", 99), failed}
}
