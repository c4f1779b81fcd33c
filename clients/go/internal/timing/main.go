// Timing is the driver of benchmarks/operations for this client, or for plain stubs: timing client|stub ADDR
// It answers each line `OPERATION ROOM SIZE AT` with `SECONDS RESULT`. features.py there says what they mean.
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"time"
)

type order struct {
	ctx             context.Context
	operation, room string
	size            int
	at              uint64
	began           time.Time // An operation that has something to prepare sets it again.
}

func (o *order) value() []byte { return bytes.Repeat([]byte("x"), o.size) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	perform := map[string]func(addr string) func(*order) int{"client": dialClient, "stub": dialStub}[os.Args[1]](os.Args[2])
	for {
		var o order
		if _, err := fmt.Scanln(&o.operation, &o.room, &o.size, &o.at); err != nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		o.ctx, o.began = ctx, time.Now()
		result := perform(&o)
		fmt.Println(time.Since(o.began).Seconds(), result)
		cancel()
	}
}
