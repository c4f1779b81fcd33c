package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

// ADDR INCREMENTS SECONDS CALLERS...
func main() {
	client, err := flotilla.Connect(context.Background(), []string{os.Args[1]}, flotilla.Options{})
	if err != nil {
		panic(err)
	}
	increments, _ := strconv.Atoi(os.Args[2])
	seconds, _ := strconv.Atoi(os.Args[3])
	for _, arg := range os.Args[4:] {
		callers, _ := strconv.Atoi(arg)
		var done atomic.Int64
		var group sync.WaitGroup
		for range callers {
			group.Go(func() {
				for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); {
					batch := flotilla.Batch{Mutations: []flotilla.Mutation{flotilla.Append("log", make([]byte, 300))}}
					for range increments {
						batch.Mutations = append(batch.Mutations, flotilla.Increment(strconv.Itoa(rand.IntN(500)), 1))
					}
					if _, err := client.Write(context.Background(), "room"+strconv.Itoa(rand.IntN(2000)), batch); err == nil {
						done.Add(1)
					}
				}
			})
		}
		group.Wait()
		fmt.Printf("%d:%d ", callers, int(done.Load())/seconds)
	}
	fmt.Println()
}
