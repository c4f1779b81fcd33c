// Callers with a short timeout for each attempt, who retry with the same id. See retry-storm.sh.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	flotilla "flotilla/clients/go"
	"github.com/zeebo/xxh3"
	"flotilla/clients/go/internal/pb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/credentials/insecure"
)

const shards, deadline = 96, 8 * time.Second

var value = make([]byte, 300)

var kind, via = os.Getenv("KIND"), os.Getenv("VIA")
var steps = map[string]int{"": 100, "small": 0, "guarded": 0, "ten": 10, "huge": 400}[kind]
var stubs [4][3]pb.StoreClient
var leaders [shards]int

func prepare(clients []*flotilla.Client, i int) (string, func(context.Context) error) {
	if via == "" {
		room, batch := work()
		return room, func(ctx context.Context) error { _, err := clients[i%4].Write(ctx, room, batch); return err }
	}
	room, id := "room"+strconv.Itoa(rand.IntN(2000)), flotilla.NewRequestID()
	r := &pb.BatchRequest{Partition: []byte(room), RequestId: id[:], Mutations: []*pb.Mutation{{Name: []byte("log"), Kind: &pb.Mutation_Append{Append: value}}}}
	for range steps {
		r.Mutations = append(r.Mutations, &pb.Mutation{Name: []byte(strconv.Itoa(rand.IntN(500))), Kind: &pb.Mutation_Increment{Increment: 1}})
	}
	node := leaders[xxh3.HashString(room)>>32*shards>>32]
	if via == "any" {
		node = rand.IntN(3)
	}
	return room, func(ctx context.Context) error {
		_, err := stubs[i%4][node].Batch(ctx, r)
		if status.Code(err) == codes.ResourceExhausted {
			return flotilla.ErrOverloaded
		} else if err != nil {
			return flotilla.ErrOutcomeUnknown
		}
		return nil
	}
}

func work() (string, flotilla.Batch) {
	batch := flotilla.Batch{ID: flotilla.NewRequestID(), Mutations: []flotilla.Mutation{flotilla.Append("log", value)}}
	if kind == "guarded" {
		batch.Guards = []flotilla.Guard{{Key: strconv.Itoa(rand.Int())}}
	}
	for range steps { // Heavy for the nodes, so that a low rate overloads them.
		batch.Mutations = append(batch.Mutations, flotilla.Increment(strconv.Itoa(rand.IntN(500)), 1))
	}
	return "room" + strconv.Itoa(rand.IntN(2000)), batch
}

func main() {
	attempt, _ := time.ParseDuration(os.Args[2])
	var clients []*flotilla.Client
	for range 4 {
		client, err := flotilla.Connect(context.Background(), strings.Split(os.Args[1], ","), flotilla.Options{})
		if err != nil {
			panic(err)
		}
		clients = append(clients, client)
	}
	addrs := strings.Split(os.Args[1], ",")
	for i := range stubs {
		for n, addr := range addrs {
			conn, _ := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
			stubs[i][n] = pb.NewStoreClient(conn)
		}
	}
	routes, _ := stubs[0][0].Routes(context.Background(), &pb.RoutesRequest{})
	for s := range leaders {
		for _, n := range routes.Nodes {
			if n.Id == routes.Replicas[3*s] {
				leaders[s] = slices.Index(addrs, n.Addr)
			}
		}
	}
	var done, attempts, refused, unknown atomic.Int64
	var group sync.WaitGroup
	for i := range 200 { // The capacity, with patient callers.
		group.Go(func() {
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); done.Add(1) {
				_, send := prepare(clients, i)
				send(context.Background())
			}
		})
	}
	group.Wait()
	capacity := float64(done.Swap(0)) / 5
	fmt.Printf("capacity %.0f writes/s; each attempt gets %v\n", capacity, attempt)

	if os.Getenv("CONTROL") != "" {
		for i := range 200 {
			go func() {
				for ; ; done.Add(1) {
					_, send := prepare(clients, i)
					send(context.Background())
				}
			}()
		}
		for range 6 {
			time.Sleep(5 * time.Second)
			fmt.Printf("patient acknowledged %6d/s\n", done.Swap(0)/5)
		}
		return
	}
	var mu sync.Mutex
	var last [shards]time.Time
	var gaps [shards]time.Duration
	acknowledged := func(shard uint64) {
		mu.Lock()
		gaps[shard], last[shard] = max(gaps[shard], time.Since(last[shard])), time.Now()
		mu.Unlock()
	}
	for i := range last {
		last[i] = time.Now()
	}
	var patientGap, patientDone atomic.Int64
	go func() { // One caller on a client of its own, with the default timeout.
		client, _ := flotilla.Connect(context.Background(), strings.Split(os.Args[1], ","), flotilla.Options{})
		for last := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			if _, err := client.Append(context.Background(), "patient"+strconv.Itoa(rand.IntN(999)), "log", value); err == nil {
				patientGap.Store(max(patientGap.Load(), int64(time.Since(last))))
				patientDone.Add(1)
				last = time.Now()
			}
		}
	}()
	cpu := func() float64 {
		var use syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &use)
		return float64(use.Utime.Nano()+use.Stime.Nano()) / 1e9
	}
	call := func(i int) {
		room, send := prepare(clients, i)
		for end, pause := time.Now().Add(deadline), 10*time.Millisecond; time.Now().Before(end); pause = min(2*pause, 250*time.Millisecond) {
			ctx, cancel := context.WithTimeout(context.Background(), attempt)
			err := send(ctx)
			cancel()
			if attempts.Add(1); err == nil {
				done.Add(1)
				acknowledged(xxh3.HashString(room) >> 32 * shards >> 32)
				return
			}
			if errors.Is(err, flotilla.ErrOutcomeUnknown) {
				unknown.Add(1)
			} else if errors.Is(err, flotilla.ErrOverloaded) {
				refused.Add(1)
			}
			time.Sleep(rand.N(pause))
		}
	}
	for _, load := range []float64{0.4, 2, 2, 2, 0.4, 0.4, 0.4, 0.4, 0.4, 0.4} { // 5 s each.
		var late []time.Duration
		start, used := time.Now(), cpu()
		for i := 0; i < int(5*load*capacity); i++ {
			due := start.Add(time.Duration(float64(i) / (load * capacity) * 1e9))
			time.Sleep(time.Until(due))
			late = append(late, time.Since(due))
			go call(i)
		}
		slices.Sort(late)
		took := time.Since(start).Seconds()
		fmt.Printf("offered %6.0f/s  attempts %7.0f/s (%6.0f overloaded, %6.0f unknown)  acknowledged %6.0f/s  generator: p99 lateness %v, %.1f cores\n", load*capacity,
			float64(attempts.Swap(0))/took, float64(refused.Swap(0))/took, float64(unknown.Swap(0))/took, float64(done.Swap(0))/took, late[len(late)*99/100].Round(time.Millisecond), (cpu()-used)/took)
	}
	fmt.Printf("the patient caller: %d writes, longest gap %v\n", patientDone.Load(), time.Duration(patientGap.Load()).Round(time.Millisecond))
	over := 0
	for shard := range uint64(shards) {
		if acknowledged(shard); gaps[shard] > 5*time.Second {
			over++
		}
	}
	fmt.Printf("%d of %d shards acknowledged nothing for over 5 s; the longest gap was %.1f s\n", over, shards, slices.Max(gaps[:]).Seconds())
	os.Exit(min(over, 1))
}
