package main

import (
	"context"
	"fmt"
	"iter"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func dialClient(addr string) func(*order) int {
	client := must(flotilla.Connect(context.Background(), []string{addr}, flotilla.Options{}))
	return func(o *order) int { return readByClient(client, o) }
}

// count adds up what items weigh, until they end or reach most.
func count[T any](items iter.Seq2[T, error], most int, weigh func(T) int) (total int) {
	for item, err := range items {
		if total += weigh(must(item, err)); total >= most {
			break
		}
	}
	return total
}

func one[T any](T) int { return 1 }

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// readByClient counts what was read, or else makes a write.
func readByClient(client *flotilla.Client, o *order) (found int) {
	ctx, room, limit := o.ctx, o.room, uint32(o.size)
	page := func(records flotilla.LogRange) int {
		return len(must(client.ReadLog(ctx, room, "log", records)).Records)
	}
	switch o.operation {
	case "get":
		return len(must(client.Get(ctx, room, "value")).Value)
	case "latest":
		return len(must(client.ReadLatest(ctx, room, "log", limit)).Records)
	case "before":
		return page(flotilla.Before(o.at, limit))
	case "from":
		return page(flotilla.From(o.at, limit))
	case "since":
		return page(flotilla.Since(time.UnixMilli(int64(o.at)), limit))
	case "scan", "scan-back":
		return len(must(client.ScanPage(ctx, room, flotilla.KeyRange{Reverse: o.operation != "scan", Limit: limit})).Items)
	case "logs":
		return count(client.Logs(ctx, room), o.size+1, one)
	case "partitions":
		return count(client.Partitions(ctx, room), o.size+1, one)
	case "read-many":
		var queries []flotilla.Query
		for rank := range o.size {
			queries = append(queries, flotilla.LogQuery(fmt.Sprint(room, rank), "log", flotilla.LogRange{Limit: 1}))
		}
		for _, answer := range client.ReadMany(ctx, queries...) {
			found += len(answer.Page.Records)
		}
		return found
	case "follow":
		return count(client.Follow(ctx, room, "log", o.at), o.size, one)
	case "deliver":
		return count(client.Follow(ctx, room, "log", o.at), 1, func(record flotilla.Record) int {
			if record.Position == o.at {
				o.began = time.Now()
				must(client.Append(ctx, room, "log", o.value()))
			}
			return oneIf(record.Position > o.at)
		})
	case "watch":
		return count(client.WatchPrefix(ctx, room, "key/"), o.size, func(event flotilla.Event) int { return oneIf(len(event.Item.Value) > 0) })
	case "changes":
		return count(client.Changes(ctx, flotilla.FeedOptions{Prefix: room}), o.size, func(batch flotilla.ChangeBatch) (values int) {
			for _, change := range batch.Changes {
				values += oneIf(len(change.Value) > 0)
			}
			return values
		})
	}
	return writeByClient(client, o)
}

func writeByClient(client *flotilla.Client, o *order) int {
	ctx, room := o.ctx, o.room
	done := func(err error) int { return must(1, err) }
	guarded := func(guard flotilla.Guard, mutation flotilla.Mutation) int {
		batch := flotilla.Batch{Guards: []flotilla.Guard{guard}, Mutations: []flotilla.Mutation{mutation}}
		return int(must(client.Write(ctx, room, batch))[0].Version)
	}
	switch o.operation {
	case "put":
		return int(must(client.Put(ctx, room, "value", o.value())))
	case "put-if":
		return guarded(flotilla.Exists("value"), flotilla.Put("value", o.value()))
	case "put-ttl":
		return int(must(client.PutWithTTL(ctx, room, "online", o.value(), time.Hour)))
	case "delete":
		return done(client.Delete(ctx, room, "online"))
	case "increment":
		return int(must(client.Increment(ctx, room, "count", 1)))
	case "append":
		return int(must(client.Append(ctx, room, "log", o.value())))
	case "append-if":
		return guarded(flotilla.LogEndsAt("log", o.at), flotilla.Append("log", o.value()))
	case "batch":
		var batch flotilla.Batch
		for n := range o.size {
			batch.Mutations = append(batch.Mutations, flotilla.Put(fmt.Sprint("batch/", n), []byte("x")))
		}
		return len(must(client.Write(ctx, room, batch)))
	case "replace":
		return int(must(client.Replace(ctx, room, "log", o.at, o.value())))
	case "erase":
		return int(must(client.Erase(ctx, room, "log", o.at)))
	case "trim":
		return done(client.Trim(ctx, room, "log", o.at))
	case "max-age":
		return done(client.SetMaxAge(ctx, room, "log", time.Hour))
	case "drop-keys":
		return done(client.DropKeys(ctx, room, ""))
	case "drop-log":
		return done(client.DropLog(ctx, room, "log"))
	case "drop":
		return done(client.DropPartition(ctx, room))
	}
	return done(fmt.Errorf("there is no operation %s", o.operation))
}
