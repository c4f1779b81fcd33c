package nemesis

import (
	"context"
	"sync"
	"time"

	"flotilla/faults/history"
)

// sawClocks sets the clocks ahead and back again and again, through crashes, while some logs are read from a time.
func sawClocks(t *turn) {
	members := t.Cluster.Members
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var chronicles sync.WaitGroup
	for range 6 {
		chronicles.Go(func() { t.Load.KeepChronicle(ctx) })
	}
	harm := doubtful(members...)
	harm.ClocksBehind = true
	crashing := t.newTurn(t.name, nil)
	for _, offset := range shuffled(t.dice, []time.Duration{0, 0, 8 * time.Second, -8 * time.Second, time.Hour, 400 * 24 * time.Hour, -time.Hour}) {
		nodes := oneOf(t, members, members, t.others())
		t.note(harm, "the clocks of %v are off by %v", nodes, offset)
		t.stepClocks(nodes, offset)
		if crashing.victim = oneOf(t, members...); t.dice.IntN(3) == 0 {
			t.must(crashing.play(oneOf(t, kill, killAll)))
		}
	}
	t.stepClocks(members, 0)
	t.note(history.Harm{}, "the clocks are right")
	t.hold()
	stop()
	chronicles.Wait()
}
