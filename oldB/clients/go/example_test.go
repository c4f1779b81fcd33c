package flotilla_test

import (
	"context"
	"fmt"
	"log"

	flotilla "flotilla/clients/go"
)

func Example() {
	ctx := context.Background()
	client, err := flotilla.Connect(ctx, []string{"127.0.0.1:7400"}, flotilla.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	position, err := client.Append(ctx, "room", "messages", []byte("Ahoy"))
	if err != nil {
		log.Fatal(err)
	}
	for record, err := range client.Follow(ctx, "room", "messages", position) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%d: %s\n", record.Position, record.Value)
	}
}
