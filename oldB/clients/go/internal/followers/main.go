// Followers follows many rooms, and says ten times a second how far it has got. It is the twin of
// the Rust client's example of the same name: see benchmarks/subscriptions.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	flotilla "flotilla/clients/go"
)

const appendsPerTick = 200

// With the log's name, 30 bytes.
func room(number int) string { return fmt.Sprintf("followed-room-%08d", number) }

func main() {
	ctx, orders := context.Background(), bufio.NewScanner(os.Stdin)
	rooms, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	client, err := flotilla.Connect(ctx, strings.Split(os.Args[1], ","), flotilla.Options{})
	if err != nil {
		log.Fatal(err)
	}
	var caughtUp, acknowledged, heard, failures atomic.Int64
	var writes atomic.Bool
	post := func() {
		if _, err := client.Append(ctx, room(rand.N(rooms)), "messages", []byte("Ahoy")); err != nil {
			failures.Add(1)
		} else {
			acknowledged.Add(1)
		}
	}
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			fmt.Println(caughtUp.Load(), acknowledged.Load(), heard.Load(), failures.Load())
			for count := 0; count < appendsPerTick && writes.Load(); count++ {
				go post()
			}
		}
	}()
	set, from := client.Subscriptions(), map[string]uint64{"now": flotilla.FromNow}[os.Args[3]]
	go func() {
		lastPositions := map[*flotilla.Subscription]uint64{}
		for {
			switch event, _ := set.Next(ctx); event.Kind {
			case flotilla.CaughtUp:
				caughtUp.Add(1)
			case flotilla.Appended:
				if event.Record.Position <= lastPositions[event.Subscription] {
					log.Fatal("a record came twice, or out of order")
				}
				lastPositions[event.Subscription] = event.Record.Position
				heard.Add(1)
			default:
				failures.Add(1)
			}
		}
	}()
	orders.Scan()
	for number := range rooms {
		set.Add(flotilla.Target{Partition: room(number), Name: "messages", From: from})
	}
	for orders.Scan() {
		writes.Store(!writes.Load())
	}
}
