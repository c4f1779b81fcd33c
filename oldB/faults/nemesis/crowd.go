package nemesis

import (
	"fmt"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

// crowd fills a node with followers, which must cost other calls nothing, and then to the brim,
// so that the load's own calls are turned away, forwarded ones included.
func crowd(t *turn) {
	expect := func(what string, err error) {
		if err != nil {
			t.Load.Lapse(fmt.Sprintf("crowd: %s %v: %v", what, t.victim, err))
		}
	}
	t.awaitAnswer(t.victim)
	mob := client.NewCrowd(t.victim.Addr, patience)
	t.note(history.Harm{}, "filling %v with followers", t.victim)
	expect("followers of", client.Fill(mob.Follow))
	t.hold()

	t.note(doubtful(t.victim), "filling %v with connections and calls", t.victim)
	expect("connections to", client.Fill(mob.Connect))
	expect("calls to", client.Fill(mob.Call))
	expect("a health check of", mob.CheckHealth())
	expect("the status from", mob.AskStatus())
	t.hold()
	mob.Leave()
	t.note(history.Harm{}, "the crowd has left %v", t.victim)

	t.await("room for a follower", func() string {
		latecomer := client.NewCrowd(t.victim.Addr, patience)
		defer latecomer.Leave()
		if _, err := latecomer.Follow(); err != nil {
			return err.Error()
		}
		return ""
	})
}
