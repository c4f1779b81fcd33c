package history

import "time"

// An AgeingLog has a maximum age from its start, and one client, who appends and reads it whole in turn.
type AgeingLog struct {
	Room       string
	Age        time.Duration
	Operations []*Operation
	// Those of a slow reader, through gateways. One that got 410 has no Next.
	Reads []StreamRead
}
