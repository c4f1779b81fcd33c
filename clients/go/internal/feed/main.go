// Command feed does what crates/client/examples/feed.rs does, for the whole feed.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func main() {
	ctx := context.Background()
	client, err := flotilla.Connect(ctx, strings.Split(os.Args[1], ","), flotilla.Options{})
	if err != nil {
		log.Fatal(err)
	}
	changes, bytes, printed, wasLive := 0, 0, time.Now(), false
	for batch, err := range client.Changes(ctx, flotilla.FeedOptions{}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, change := range batch.Changes {
			changes, bytes = changes+1, bytes+len(change.Partition)+len(change.Name)+len(change.Value)
		}
		if time.Since(printed) > time.Second || (batch.ShardsBehind == 0 && !wasLive) {
			fmt.Println(changes, bytes, batch.ShardsBehind)
			printed, wasLive = time.Now(), batch.ShardsBehind == 0
		}
	}
}
