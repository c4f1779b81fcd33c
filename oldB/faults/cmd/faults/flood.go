package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"time"

	"flotilla/faults/client"
)

// flood judges nothing. It is the load of the drill of the same name.
func flood(_ context.Context, args []string) error {
	var flood client.Flood
	flags := flag.NewFlagSet("flood", flag.ExitOnError)
	addrs := flags.String("addr", "127.0.0.1:7400", "the nodes to flood, with commas")
	fill := flags.Bool("fill", false, "only store the values")
	duration := flags.Duration("duration", 20*time.Second, "of the flood, or the longest that filling may take")
	flags.IntVar(&flood.Values, "values", 400, "how many there are")
	flags.IntVar(&flood.ValueBytes, "value-bytes", 1<<20, "of each")
	flags.IntVar(&flood.Connections, "connections", 8, "to each node")
	flags.IntVar(&flood.InFlight, "in-flight", 1000, "reads on each connection")
	flags.Parse(args)
	if len(splitList(*addrs)) == 0 || min(flood.Values, flood.Connections, flood.InFlight) < 1 {
		return errors.New("there must be an address, a value, a connection and a read")
	}
	if *fill {
		return flood.Fill(splitList(*addrs)[0], *duration)
	}
	return json.NewEncoder(os.Stdout).Encode(flood.Run(splitList(*addrs), *duration))
}
