// Timing is the part of benchmarks/operations for this client and for plain stubs: timing ADDR SIZE...
// It prints medians in milliseconds, and drops the rooms go-SIZE and stub-SIZE.
package main

import (
	"context"
	"fmt"
	"iter"
	"log"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const calls, page, sidebar = 40, 50, 200

var ctx, text = context.Background(), []byte("new")

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// report times calls that each return whether their answer was right.
func report(name string, count int, call func(n int) bool) {
	var times []time.Duration
	for n := range count {
		began := time.Now()
		if !call(n) {
			log.Fatal(name, ": a wrong answer")
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	fmt.Printf(" %s=%.2f", name, times[count/2].Seconds()*1000)
}

func count[T any](all iter.Seq2[T, error]) (n int) {
	for it, err := range all {
		must(it, err)
		n++
	}
	return n
}

func timeClient(client *flotilla.Client, room string, first flotilla.Page) {
	fmt.Print(room)
	records, end := first.Records, first.End
	write := func(guard flotilla.Guard, mutation flotilla.Mutation) uint64 {
		batch := flotilla.Batch{Guards: []flotilla.Guard{guard}, Mutations: []flotilla.Mutation{mutation}}
		return must(client.Write(ctx, room, batch))[0].Version
	}
	report("back", calls, func(int) bool {
		return len(must(client.ScanPage(ctx, room, flotilla.KeyRange{Reverse: true, Limit: page})).Items) == page
	})
	report("since", calls, func(n int) bool {
		return must(client.ReadLog(ctx, room, "log", flotilla.Since(records[n].Time, page))).Records[0].Position == records[n].Position
	})
	report("logs", calls, func(int) bool { return count(client.Logs(ctx, room)) == 1 })
	report("ttl", calls, func(int) bool { return must(client.PutWithTTL(ctx, room, "online", nil, time.Hour)) > 0 })
	report("exists", calls, func(int) bool { return write(flotilla.Exists("online"), flotilla.Put("online", nil)) > 0 })
	report("ends", calls, func(int) bool {
		end = write(flotilla.LogEndsAt("log", end), flotilla.Append("log", text))
		return true
	})
	report("replace", calls, func(n int) bool { return must(client.Replace(ctx, room, "log", records[n].Position, text)) > end })
	report("erase", calls, func(n int) bool { return must(client.Erase(ctx, room, "log", records[n].Position)) > end })
	report("drop-keys", 1, func(int) bool { return client.DropKeys(ctx, room, "") == nil })
	report("then-scan", 1, func(int) bool { return len(must(client.ScanPage(ctx, room, flotilla.KeyRange{Limit: 1})).Items) == 0 })
	report("drop-log", 1, func(int) bool { return client.DropLog(ctx, room, "log") == nil })
	report("then-read", 1, func(int) bool { return len(must(client.ReadLatest(ctx, room, "log", 1)).Records) == 0 })
	report("drop", 1, func(int) bool { return client.DropPartition(ctx, room) == nil })
	fmt.Println()
}

func timeStub(stub pb.StoreClient, room string, first flotilla.Page) {
	fmt.Print(room)
	records, end := first.Records, first.End
	partition, name, key := []byte(room), []byte("log"), []byte("online")
	write := func(mutation *pb.Mutation, conditions ...*pb.Condition) uint64 {
		return must(stub.BatchIf(ctx, &pb.BatchIfRequest{Partition: partition, Conditions: conditions, Mutations: []*pb.Mutation{mutation}})).Version
	}
	report("back", calls, func(int) bool {
		return len(must(stub.ReverseScan(ctx, &pb.ScanRequest{Partition: partition, Limit: page})).Items) == page
	})
	report("since", calls, func(n int) bool {
		since := &pb.ReadLogRequest_SinceMs{SinceMs: uint64(records[n].Time.UnixMilli())}
		return must(stub.ReadLog(ctx, &pb.ReadLogRequest{Partition: partition, Log: name, Range: since, Limit: page})).Records[0].Position == records[n].Position
	})
	report("logs", calls, func(int) bool {
		return len(must(stub.ListLogs(ctx, &pb.ListLogsRequest{Partition: partition})).Names) == 1
	})
	report("ttl", calls, func(int) bool {
		return write(&pb.Mutation{Name: key, Kind: &pb.Mutation_PutWithTtl{PutWithTtl: &pb.PutWithTtl{TtlMs: 3_600_000}}}) > 0
	})
	report("exists", calls, func(int) bool {
		return write(&pb.Mutation{Name: key, Kind: &pb.Mutation_Put{}}, &pb.Condition{Name: key, Kind: &pb.Condition_Exists{Exists: true}}) > 0
	})
	report("ends", calls, func(int) bool {
		end = write(&pb.Mutation{Name: name, Kind: &pb.Mutation_Append{Append: text}}, &pb.Condition{Name: name, Kind: &pb.Condition_LogEndsAt{LogEndsAt: end}})
		return true
	})
	report("replace", calls, func(n int) bool {
		return write(&pb.Mutation{Name: name, Kind: &pb.Mutation_Replace{Replace: &pb.Replace{Position: records[n].Position, Record: text}}}) > end
	})
	report("erase", calls, func(n int) bool {
		return write(&pb.Mutation{Name: name, Kind: &pb.Mutation_Erase{Erase: records[n].Position}}) > end
	})
	drop := func(what string, mutation *pb.Mutation) {
		report(what, 1, func(int) bool { write(mutation); return true })
	}
	drop("drop-keys", &pb.Mutation{Kind: &pb.Mutation_DropKeys{DropKeys: true}})
	report("then-scan", 1, func(int) bool {
		return len(must(stub.Scan(ctx, &pb.ScanRequest{Partition: partition, Limit: 1})).Items) == 0
	})
	drop("drop-log", &pb.Mutation{Name: name, Kind: &pb.Mutation_DropLog{DropLog: true}})
	report("then-read", 1, func(int) bool {
		return len(must(stub.Read(ctx, &pb.ReadRequest{Partition: partition, Log: name})).Records) == 0
	})
	drop("drop", &pb.Mutation{Kind: &pb.Mutation_DropPartition{DropPartition: true}})
	fmt.Println()
}

func timeManyRooms(client *flotilla.Client, stub pb.StoreClient) {
	var queries []flotilla.Query
	var many pb.ReadManyRequest
	for rank := range sidebar {
		room := fmt.Sprint("room/1000/", rank)
		queries = append(queries, flotilla.LogQuery(room, "log", flotilla.LogRange{Limit: 1}))
		many.Calls = append(many.Calls, &pb.Call{Request: &pb.Call_Read{Read: &pb.ReadRequest{Partition: []byte(room), Log: []byte("log"), Limit: 1}}})
	}
	fmt.Print("go")
	report("sidebar", calls, func(int) bool {
		return !slices.ContainsFunc(client.ReadMany(ctx, queries...), func(it flotilla.Answer) bool { return len(it.Page.Records) != 1 })
	})
	report("partitions", 1, func(int) bool { return count(client.Partitions(ctx, "room/1000/")) == 1000 })
	fmt.Print("\nstub")
	report("sidebar", calls, func(int) bool {
		replies := must(stub.ReadMany(ctx, &many)).Replies
		return len(replies) == sidebar && !slices.ContainsFunc(replies, func(it *pb.Reply) bool { return len(it.GetRead().GetRecords()) != 1 })
	})
	report("partitions", 1, func(int) bool {
		names := 0
		for cursor := []byte{}; cursor != nil; {
			page := must(stub.ListPartitions(ctx, &pb.ListPartitionsRequest{Prefix: []byte("room/1000/"), Cursor: cursor}))
			cursor, names = page.Next, names+len(page.Names)
		}
		return names == 1000
	})
	report("sidebar-one-by-one", 5, func(int) bool {
		return !slices.ContainsFunc(many.Calls, func(it *pb.Call) bool { return len(must(stub.Read(ctx, it.GetRead())).Records) != 1 })
	})
	fmt.Println()
}

func main() {
	client := must(flotilla.Connect(ctx, os.Args[1:2], flotilla.Options{}))
	stub := pb.NewStoreClient(must(grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()))))
	first := func(room string) flotilla.Page { return must(client.ReadLog(ctx, room, "log", flotilla.From(0, page))) }
	for _, size := range os.Args[2:] {
		timeClient(client, "go-"+size, first("go-"+size))
		timeStub(stub, "stub-"+size, first("stub-"+size))
	}
	timeManyRooms(client, stub)
}
