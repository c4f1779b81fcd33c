// Driver lets the suite in faults/shipped, which defines its input and output, drive the Go client.
package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	flotilla "flotilla/clients/go"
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
	case "follow":
		for record, err := range client.Follow(ctx, room, "log", 0) {
			answer(id, record, err)
		}
	}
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
