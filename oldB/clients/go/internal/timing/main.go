// Timing is the part of benchmarks/operations for this client and for plain stubs: timing ADDR ROOM...
// It prints medians in milliseconds.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	flotilla "flotilla/clients/go"
	"flotilla/clients/go/internal/pb"
)

const calls, page, sidebar = 50, 50, 200

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// report times calls that each return whether their answer was right.
func report(name string, call func(n int) bool) {
	var times []time.Duration
	for n := range calls {
		began := time.Now()
		if !call(n) {
			log.Fatal(name, ": a wrong answer")
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	fmt.Printf(" %s=%.2f", name, times[calls/2].Seconds()*1000)
}

func timeClient(client *flotilla.Client, room string, records []flotilla.Record) {
	fmt.Print("go ", room)
	report("whole-scan", func(int) bool {
		seen := 0
		for item, err := range client.Scan(ctx, room, "key/") {
			if must(item, err); seen == page {
				break
			}
			seen++
		}
		return seen == page
	})
	for _, name := range []string{"page", "back"} {
		keys := flotilla.KeyRange{Prefix: "key/", Reverse: name == "back", Limit: page}
		report(name, func(int) bool { return len(must(client.ScanPage(ctx, room, keys)).Items) == page })
	}
	report("latest", func(int) bool { return len(must(client.ReadLatest(ctx, room, "log", page)).Records) == page })
	report("since", func(n int) bool {
		return must(client.ReadLog(ctx, room, "log", flotilla.Since(records[n].Time, page))).Records[0].Position == records[n].Position
	})
	report("put", func(int) bool { return must(client.Put(ctx, room, "topic", nil)) > 0 })
	report("replace", func(n int) bool { return must(client.Replace(ctx, room, "log", records[n].Position, nil)) > 0 })
	report("erase", func(n int) bool { return must(client.Erase(ctx, room, "log", records[n].Position)) > 0 })
	fmt.Println()
}

func timeStub(stub pb.StoreClient, room string, records []flotilla.Record) {
	fmt.Print("stub ", room)
	partition, name := []byte(room), []byte("log")
	report("back", func(int) bool {
		return len(must(stub.ReverseScan(ctx, &pb.ScanRequest{Partition: partition, Limit: page})).Items) == page
	})
	report("since", func(n int) bool {
		since := &pb.ReadLogRequest_SinceMs{SinceMs: uint64(records[n].Time.UnixMilli())}
		return must(stub.ReadLog(ctx, &pb.ReadLogRequest{Partition: partition, Log: name, Range: since, Limit: page})).Records[0].Position == records[n].Position
	})
	report("erase", func(n int) bool {
		erase := &pb.Mutation{Name: name, Kind: &pb.Mutation_Erase{Erase: records[n].Position}}
		return must(stub.Batch(ctx, &pb.BatchRequest{Partition: partition, Mutations: []*pb.Mutation{erase}})).Version > 0
	})
	fmt.Println()
}

func timeSidebars(client *flotilla.Client, stub pb.StoreClient) {
	var queries []flotilla.Query
	var many pb.ReadManyRequest
	for rank := range sidebar {
		room := fmt.Sprint("room/1000/", rank)
		queries = append(queries, flotilla.LogQuery(room, "log", flotilla.LogRange{Limit: 1}))
		many.Calls = append(many.Calls, &pb.Call{Request: &pb.Call_Read{Read: &pb.ReadRequest{Partition: []byte(room), Log: []byte("log"), Limit: 1}}})
	}
	fmt.Print("sidebar")
	report("go", func(int) bool {
		return !slices.ContainsFunc(client.ReadMany(ctx, queries...), func(it flotilla.Answer) bool { return len(it.Page.Records) != 1 })
	})
	report("stub", func(int) bool {
		replies := must(stub.ReadMany(ctx, &many)).Replies
		return len(replies) == sidebar && !slices.ContainsFunc(replies, func(it *pb.Reply) bool { return len(it.GetRead().GetRecords()) != 1 })
	})
	report("stub-one-by-one", func(int) bool {
		return !slices.ContainsFunc(many.Calls, func(it *pb.Call) bool { return len(must(stub.Read(ctx, it.GetRead())).Records) != 1 })
	})
	fmt.Println()
}

func main() {
	client := must(flotilla.Connect(ctx, os.Args[1:2], flotilla.Options{}))
	stub := pb.NewStoreClient(must(grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()))))
	for _, room := range os.Args[2:] {
		records := must(client.ReadFrom(ctx, room, "log", 0, 2*calls)).Records
		timeClient(client, room, records[:calls])
		timeStub(stub, room, records[calls:])
	}
	timeSidebars(client, stub)
}
