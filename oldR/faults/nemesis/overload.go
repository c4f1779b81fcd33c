package nemesis

import (
	"syscall"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

// readFlood counts as no harm at all: it may cost only its own reads. It outlasts the 5 s in which
// every shard must serve.
func readFlood(t *turn) {
	flood := client.Flood{Values: 48, ValueBytes: 512 << 10, Connections: 2, InFlight: 2000}
	t.awaitAnswer(t.victim)
	t.must(flood.Fill(t.victim.Addr, patience))
	t.note(history.Harm{}, "flooding %v with large reads", t.victim)
	result := flood.Run([]string{t.victim.Addr}, 6*time.Second)
	t.note(history.Harm{}, "the flood has ended: %v", result)
}

// stutterBesideDead kills one node, and lets another run for only 10 ms in every 510. Shards with a
// majority among the rest are owed service throughout, so it needs at least four nodes to judge much.
func stutterBesideDead(t *turn) {
	dead := t.others()[0]
	t.kill(dead)
	harm := down(dead)
	harm.Doubtful = []string{t.victim.Addr}
	t.note(harm, "%v stutters", t.victim)
	for range 12 {
		t.victim.Pause()
		time.Sleep(500 * time.Millisecond)
		t.victim.Signal(syscall.SIGCONT)
		time.Sleep(10 * time.Millisecond)
	}
	t.start(dead)
}
