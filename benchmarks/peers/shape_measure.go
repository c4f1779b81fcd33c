package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// mostShapeCalls may be in flight. Any more fail at once, which keeps an overloaded store near its peak.
const mostShapeCalls = 8192

var errTooManyCalls = errors.New("too many calls in flight")

// shapeReport has the names of `flotilla bench --json`.
type shapeReport struct {
	OfferedWrites float64 `json:"offered_writes_per_s"`
	AckedWrites   float64 `json:"writes_per_s"`
	percentiles
	Windows        []percentiles  `json:"windows"`
	Errors         int            `json:"errors"`
	ErrorsByKind   map[string]int `json:"errors_by_kind"`
	Wrong          int            `json:"wrong_answers"`
	WrongByKind    map[string]int `json:"wrong_answers_by_kind"`
	GeneratorCores float64        `json:"generator_cores"`
	GeneratorLag   float64        `json:"generator_lag_p99_ms"`
	Servers        struct {
		Cores float64 `json:"cores"`
	} `json:"servers"`
}

type percentiles struct {
	WriteP50 float64 `json:"write_p50_ms"`
	WriteP99 float64 `json:"write_p99_ms"`
	ReadP50  float64 `json:"read_p50_ms"`
	ReadP99  float64 `json:"read_p99_ms"`
}

// latencies are in microseconds, from each request's planned time.
type latencies struct{ writes, reads *hdrhistogram.Histogram }

func newLatencies() latencies { return latencies{newHistogram(), newHistogram()} }

func msAt(h *hdrhistogram.Histogram, percent float64) float64 {
	return float64(h.ValueAtQuantile(percent)) / 1000
}

func (l latencies) percentiles() percentiles {
	return percentiles{msAt(l.writes, 50), msAt(l.writes, 99), msAt(l.reads, 50), msAt(l.reads, 99)}
}

// A shapeTally counts wrong answers at any time, and all else between begin and end.
type shapeTally struct {
	begin, end time.Time

	mu      sync.Mutex
	report  shapeReport
	acked   int
	whole   latencies
	windows []latencies
	lags    *hdrhistogram.Histogram
}

func (t *shapeTally) contains(at time.Time) bool { return !at.Before(t.begin) && at.Before(t.end) }

func (t *shapeTally) record(isWrite bool, planned, sent time.Time, err error) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if wrong, is := errors.AsType[wrongAnswer](err); is {
		t.report.Wrong++
		t.report.WrongByKind[string(wrong)]++
		err = nil
	}
	if isWrite && err == nil && t.contains(now) {
		t.acked++
	}
	if !t.contains(planned) {
		return
	}
	took := now.Sub(planned)
	if err != nil {
		t.report.Errors++
		t.report.ErrorsByKind[err.Error()[:min(40, len(err.Error()))]]++
		took = max(took, requestTimeout)
	}
	t.lags.RecordValue(sent.Sub(planned).Microseconds())
	for _, l := range []latencies{t.whole, t.windows[planned.Sub(t.begin)/windowLength]} {
		if isWrite {
			l.writes.RecordValue(took.Microseconds())
		} else {
			l.reads.RecordValue(took.Microseconds())
		}
	}
}

// measureShape offers writes at a rate, and their reads, as Poisson arrivals that nothing can slow down.
func measureShape(load *traffic, pids []int, rate float64, warmup, duration time.Duration) shapeReport {
	t := &shapeTally{whole: newLatencies(), lags: newHistogram()}
	t.report = shapeReport{ErrorsByKind: map[string]int{}, WrongByKind: map[string]int{}}
	for range (duration + windowLength - 1) / windowLength {
		t.windows = append(t.windows, newLatencies())
	}
	start := time.Now()
	t.begin, t.end = start.Add(warmup), start.Add(warmup+duration)
	var calls sync.WaitGroup
	calls.Go(func() { offerShape(load, rate, start, t, &calls) })
	time.Sleep(time.Until(t.begin))
	servers0, own0 := readUsage(pids...), readUsage(os.Getpid())
	time.Sleep(time.Until(t.end))
	servers1, own1 := readUsage(pids...), readUsage(os.Getpid())
	calls.Wait()

	r, seconds := t.report, duration.Seconds()
	r.OfferedWrites, r.AckedWrites = float64(t.whole.writes.TotalCount())/seconds, float64(t.acked)/seconds
	r.percentiles, r.GeneratorLag = t.whole.percentiles(), msAt(t.lags, 99)
	r.GeneratorCores = (own1.cpuSeconds - own0.cpuSeconds) / seconds
	r.Servers.Cores = (servers1.cpuSeconds - servers0.cpuSeconds) / seconds
	for _, window := range t.windows {
		r.Windows = append(r.Windows, window.percentiles())
	}
	return r
}

func offerShape(load *traffic, rate float64, start time.Time, t *shapeTally, calls *sync.WaitGroup) {
	var inFlight atomic.Int64
	meanGap := float64(time.Second) / (rate * (1 + load.ReadsPerWrite))
	for planned := start; planned.Before(t.end); planned = planned.Add(time.Duration(meanGap * rand.ExpFloat64())) {
		time.Sleep(time.Until(planned))
		isWrite, operations := rand.Float64()*(1+load.ReadsPerWrite) < 1, load.Reads
		if isWrite {
			operations = load.Writes
		}
		if inFlight.Load() >= mostShapeCalls {
			t.record(isWrite, planned, planned, errTooManyCalls)
			continue
		}
		inFlight.Add(1)
		calls.Go(func() {
			defer inFlight.Add(-1)
			sent := time.Now()
			t.record(isWrite, planned, sent, load.do(drawOperation(operations)))
		})
	}
}
