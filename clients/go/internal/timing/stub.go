package main

import (
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

var logName, keyName = []byte("log"), []byte("value")

// dialStub calls only one node, which forwards what it does not lead.
func dialStub(addr string) func(*order) int {
	stub := pb.NewStoreClient(must(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))))
	return func(o *order) int { return readByStub(stub, o) }
}

// readByStub counts what was read, or else makes a write.
func readByStub(stub pb.StoreClient, o *order) (found int) {
	ctx, room, limit := o.ctx, []byte(o.room), uint32(o.size)
	read := &pb.ReadLogRequest{Partition: room, Log: logName, Limit: limit}
	switch o.operation {
	case "get":
		return len(must(stub.Get(ctx, &pb.GetRequest{Partition: room, Key: keyName})).Value)
	case "latest":
	case "before":
		read.Range = &pb.ReadLogRequest_Before{Before: o.at}
	case "from":
		read.Range = &pb.ReadLogRequest_From{From: o.at}
	case "since":
		read.Range = &pb.ReadLogRequest_SinceMs{SinceMs: o.at}
	case "scan":
		return len(must(stub.Scan(ctx, &pb.ScanRequest{Partition: room, Limit: limit})).Items)
	case "scan-back":
		return len(must(stub.ReverseScan(ctx, &pb.ScanRequest{Partition: room, Limit: limit})).Items)
	case "logs":
		return len(must(stub.ListLogs(ctx, &pb.ListLogsRequest{Partition: room})).Names)
	case "partitions":
		for cursor := []byte{}; cursor != nil; {
			page := must(stub.ListPartitions(ctx, &pb.ListPartitionsRequest{Prefix: room, Cursor: cursor}))
			cursor, found = page.Next, found+len(page.Names)
		}
		return found
	case "read-many":
		var many pb.ReadManyRequest
		for rank := range o.size {
			latest := &pb.ReadRequest{Partition: fmt.Append(nil, o.room, rank), Log: logName, Limit: 1}
			many.Calls = append(many.Calls, &pb.Call{Request: &pb.Call_Read{Read: latest}})
		}
		for _, reply := range must(stub.ReadMany(ctx, &many)).Replies {
			found += len(reply.GetRead().GetRecords())
		}
		return found
	case "follow", "deliver":
		return followByStub(stub, o)
	default:
		return writeByStub(stub, o)
	}
	return len(must(stub.ReadLog(ctx, read)).Records)
}

func followByStub(stub pb.StoreClient, o *order) int {
	replies := must(stub.Follow(o.ctx, &pb.FollowRequest{Partition: []byte(o.room), Log: logName, From: o.at}))
	receive := func(wanted int) (found int) {
		for found < wanted {
			found += len(must(replies.Recv()).Records)
		}
		return found
	}
	if o.operation == "follow" {
		return receive(o.size)
	}
	receive(1)
	o.began = time.Now()
	must(stub.Append(o.ctx, &pb.AppendRequest{Partition: []byte(o.room), Log: logName, Record: o.value()}))
	return receive(1)
}

func writeByStub(stub pb.StoreClient, o *order) int {
	put, add := &pb.Mutation{Name: keyName, Kind: &pb.Mutation_Put{Put: o.value()}}, &pb.Mutation{Name: logName, Kind: &pb.Mutation_Append{Append: o.value()}}
	request := &pb.BatchIfRequest{Partition: []byte(o.room)}
	mutation := &pb.Mutation{Name: logName}
	switch o.operation {
	case "put":
		return int(must(stub.Put(o.ctx, &pb.PutRequest{Partition: request.Partition, Key: keyName, Value: o.value()})).Version)
	case "append":
		return int(must(stub.Append(o.ctx, &pb.AppendRequest{Partition: request.Partition, Log: logName, Record: o.value()})).Version)
	case "increment":
		return int(must(stub.Increment(o.ctx, &pb.IncrementRequest{Partition: request.Partition, Key: []byte("count"), Delta: 1})).GetCounter())
	case "batch":
		for n := range o.size {
			request.Mutations = append(request.Mutations, &pb.Mutation{Name: fmt.Append(nil, "batch/", n), Kind: &pb.Mutation_Put{Put: []byte("x")}})
		}
		return len(must(stub.BatchIf(o.ctx, request)).Effects)
	case "put-if":
		mutation, request.Conditions = put, []*pb.Condition{{Name: keyName, Kind: &pb.Condition_Exists{Exists: true}}}
	case "append-if":
		mutation, request.Conditions = add, []*pb.Condition{{Name: logName, Kind: &pb.Condition_LogEndsAt{LogEndsAt: o.at}}}
	case "put-ttl":
		mutation = &pb.Mutation{Name: []byte("online"), Kind: &pb.Mutation_PutWithTtl{PutWithTtl: &pb.PutWithTtl{Value: o.value(), TtlMs: 3_600_000}}}
	case "delete":
		mutation = &pb.Mutation{Name: []byte("online"), Kind: &pb.Mutation_Delete{Delete: true}}
	case "replace":
		mutation.Kind = &pb.Mutation_Replace{Replace: &pb.Replace{Position: o.at, Record: o.value()}}
	case "erase":
		mutation.Kind = &pb.Mutation_Erase{Erase: o.at}
	case "trim":
		mutation.Kind = &pb.Mutation_TrimBefore{TrimBefore: o.at}
	case "max-age":
		mutation.Kind = &pb.Mutation_MaxAgeMs{MaxAgeMs: 3_600_000}
	case "drop-log":
		mutation.Kind = &pb.Mutation_DropLog{DropLog: true}
	case "drop-keys":
		mutation = &pb.Mutation{Kind: &pb.Mutation_DropKeys{DropKeys: true}}
	case "drop":
		mutation = &pb.Mutation{Kind: &pb.Mutation_DropPartition{DropPartition: true}}
	}
	request.Mutations = []*pb.Mutation{mutation}
	return int(must(stub.BatchIf(o.ctx, request)).Version)
}
