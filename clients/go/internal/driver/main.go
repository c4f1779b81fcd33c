// Driver lets the suite in faults/shipped, which defines its input and output, drive the Go client.
package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log"
	"os"
	"strings"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func main() {
	fmt.Println()
	ctx := context.Background()
	client, err := flotilla.Connect(ctx, strings.Split(os.Args[1], ","), flotilla.Options{})
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		go serve(ctx, client, lines.Text())
	}
}

func serve(ctx context.Context, client *flotilla.Client, line string) {
	var id, verb, room, label string
	var size, puts int
	fmt.Sscan(line, &id, &verb, &room, &label, &size, &puts)
	switch verb {
	case "append":
		value := append([]byte(label), bytes.Repeat([]byte("."), size-len(label))...)
		batch := flotilla.Batch{Mutations: []flotilla.Mutation{flotilla.Append("log", value)}}
		for key := range puts {
			batch.Mutations = append(batch.Mutations, flotilla.Put(fmt.Sprint(key), value))
		}
		effects, err := client.Write(ctx, room, batch)
		answer(id, flotilla.Record{Position: append(effects, flotilla.Effect{})[0].Version}, err)
	case "latest":
		page, err := client.ReadLatest(ctx, room, "log", 1)
		answer(id, append(page.Records, flotilla.Record{})[0], err)
	case "step":
		got, err := takeStep(ctx, client, room, label, uint64(size))
		answer(id, flotilla.Record{Position: got}, err)
	case "follow":
		for record, err := range client.Follow(ctx, room, "log", 0) {
			answer(id, record, err)
		}
	}
}

func takeStep(ctx context.Context, client *flotilla.Client, room, kind string, last uint64) (uint64, error) {
	switch kind {
	case "put":
		return client.Put(ctx, room, "key", nil)
	case "get":
		item, err := client.Get(ctx, room, "key")
		return item.Version, err
	case "put-if":
		return client.PutIf(ctx, room, "key", nil, last)
	case "scan", "scan-back":
		page, err := client.ScanPage(ctx, room, flotilla.KeyRange{Reverse: kind == "scan-back"})
		return append(page.Items, flotilla.Item{})[0].Version, err
	case "get-many":
		got := client.ReadMany(ctx, flotilla.GetQuery(room, "key"))[0]
		return got.Item.Version, got.Err
	case "count-if":
		batch := flotilla.Batch{Guards: []flotilla.Guard{flotilla.Exists("key")}, Mutations: []flotilla.Mutation{flotilla.Increment("count", 1)}}
		effects, err := client.Write(ctx, room, batch)
		return uint64(append(effects, flotilla.Effect{})[0].Counter), err
	case "add":
		return client.Append(ctx, room, "notes", nil)
	case "read-log":
		page, err := client.ReadLog(ctx, room, "notes", flotilla.LogRange{Limit: 1})
		return append(page.Records, flotilla.Record{})[0].Position, err
	case "logs":
		return count(client.Logs(ctx, room))
	case "partitions":
		return count(client.Partitions(ctx, room))
	case "erase":
		return client.Erase(ctx, room, "notes", last)
	default:
		return 0, client.DropPartition(ctx, room)
	}
}

func count(names iter.Seq2[string, error]) (total uint64, _ error) {
	for _, err := range names {
		if err != nil {
			return 0, err
		}
		total++
	}
	return total, nil
}

func answer(id string, record flotilla.Record, err error) {
	switch {
	case err == nil:
		fmt.Println(id, "ok", record.Position, cmp.Or(strings.TrimRight(string(record.Value), "."), "-"))
	case errors.Is(err, flotilla.ErrOutcomeUnknown):
		fmt.Println(id, "unknown", err)
	default:
		fmt.Println(id, "failed", err)
	}
}
