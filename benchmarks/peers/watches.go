package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"
)

const (
	// The official client makes a stream's watches one at a time, so it gets many streams.
	watchStreams = 48
	// Each is to a key of its own while there are enough. Only those keys' watches have a reader.
	watchedPuts, watchedPutsPerSecond = 20_000, 2000
)

// watchesResult has the names that benchmarks/subscriptions/run.py prints.
type watchesResult struct {
	SubscribedSeconds float64 `json:"subscribed_s"`
	QuietCoresEach    float64 `json:"quiet_cores"`
	NodeBytesEach     int     `json:"node_bytes_each"`
	ClientBytesEach   int     `json:"client_bytes_each"`
	// The longest from sending a put to hearing of it. etcd does not say when a watch has resumed.
	ResumedSeconds float64 `json:"resumed_s"`
	Missed         int     `json:"missed"`
}

// watchesCommand watches many keys of etcd, and then writes to some while a node is killed.
func watchesCommand(o options) error {
	var r watchesResult
	ctx := context.Background()
	c, err := dialEtcd(o, o.ClientAddrs)
	if err != nil {
		return err
	}
	etcd, err := clientv3.New(clientv3.Config{Endpoints: o.ClientAddrs, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	key := func(number int) string { return fmt.Sprintf("followed-room-%08dmessages", number) }

	nodesBefore, clientBefore, began := readUsage(o.Pids...), readUsage(os.Getpid()), time.Now()
	watches := make([]clientv3.WatchChan, o.Watches)
	var group sync.WaitGroup
	for stream := range watchStreams {
		group.Go(func() {
			ctx := metadata.AppendToOutgoingContext(ctx, "stream", strconv.Itoa(stream))
			for number := stream; number < o.Watches; number += watchStreams {
				watches[number] = etcd.Watch(ctx, key(number))
			}
		})
	}
	group.Wait()
	r.SubscribedSeconds = time.Since(began).Seconds()
	time.Sleep(2 * time.Second)
	quiet := readUsage(o.Pids...)
	time.Sleep(8 * time.Second)
	r.QuietCoresEach = (readUsage(o.Pids...).cpuSeconds - quiet.cpuSeconds) / 8 / float64(o.Nodes)
	r.NodeBytesEach = int(readUsage(o.Pids...).rssBytes-nodesBefore.rssBytes) / o.Watches
	r.ClientBytesEach = int(readUsage(os.Getpid()).rssBytes-clientBefore.rssBytes) / o.Watches

	// A prime step spreads the puts over the keys and the streams.
	keyOf := func(put int) int { return put * 7919 % o.Watches }
	sent, heard := make([]time.Duration, watchedPuts), make([]atomic.Int64, watchedPuts)
	for put := range min(watchedPuts, o.Watches) {
		go func() {
			for reply := range watches[keyOf(put)] {
				for _, event := range reply.Events {
					put, _ := strconv.Atoi(string(event.Kv.Value))
					heard[put].Store(int64(time.Since(began)))
				}
			}
		}()
	}
	acknowledged, first := make([]bool, watchedPuts), time.Now()
	for put := range watchedPuts {
		time.Sleep(time.Until(first.Add(time.Duration(put) * time.Second / watchedPutsPerSecond)))
		if put == watchedPuts/2 {
			syscall.Kill(o.Pids[(c.leader(0)+1)%o.Nodes], syscall.SIGKILL) // A follower, so that no election is counted.
		}
		sent[put] = time.Since(began)
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			_, err := etcd.Put(ctx, key(keyOf(put)), strconv.Itoa(put))
			acknowledged[put] = err == nil
		})
	}
	group.Wait()
	for limit := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		lags := []time.Duration{0}
		r.Missed = 0
		for put := range watchedPuts {
			if at := heard[put].Load(); at != 0 {
				lags = append(lags, time.Duration(at)-sent[put])
			} else if acknowledged[put] {
				r.Missed++
			}
		}
		if r.ResumedSeconds = slices.Max(lags).Seconds(); r.Missed == 0 || time.Now().After(limit) {
			printJSON(r)
			return nil
		}
	}
}
