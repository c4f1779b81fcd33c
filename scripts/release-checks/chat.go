// Writes and follows a room through the client that `go get` has fetched.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func main() {
	ctx := context.Background()
	client, err := flotilla.Connect(ctx, []string{os.Getenv("FLOTILLA_ADDR")}, flotilla.Options{})
	if err != nil {
		log.Fatal(err)
	}
	const messages = 100
	for n := range messages {
		if _, err := client.Append(ctx, "go", "messages", fmt.Append(nil, n)); err != nil {
			log.Fatal(err)
		}
	}
	next := 0
	for record, err := range client.Follow(ctx, "go", "messages", 0) {
		if err != nil || string(record.Value) != fmt.Sprint(next) {
			log.Fatalf("message %d is %q: %v", next, record.Value, err)
		}
		if next++; next == messages {
			fmt.Println(messages, "messages written and followed")
			return
		}
	}
	log.Fatal("the follow ended")
}
