package nemesis

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

// lostNodesReturn has `recover` give up on all nodes but the victim, which then start again and serve on their own.
// They must answer nobody who has the new name or none, and the victim nobody who has the old one or none.
// The clients pause until the recovery, so that the victim holds all that they were told.
func lostNodesReturn(t *turn) {
	lost, harm := t.others(), doubtful(t.Cluster.Members...)
	if len(lost) != 2 {
		return // Only with three nodes has the victim a replica of every shard.
	}
	uninformed, err := client.Connect(history.NewRecorder(0), cluster.Addrs(lost))
	t.must(err)
	defer uninformed.Close()
	before, err := t.status(t.victim.Addr)
	t.must(err)
	uninformed.SetName(before.GetName())
	nameless, err := client.Connect(history.NewRecorder(0), cluster.Addrs(lost))
	t.must(err)
	defer nameless.Close()
	ids := fmt.Sprint(t.Load.NodeID(lost[0].Addr), ",", t.Load.NodeID(lost[1].Addr))

	t.note(harm, "suspending the clients")
	resume := sync.OnceFunc(t.Load.Suspend())
	defer resume()
	t.awaitWhole()
	time.Sleep(2 * time.Second)
	t.kill(lost...)
	t.note(harm, "recovering without %v", lost)
	t.await("recover to succeed", func() string {
		if err := t.Cluster.Recover("--lost", ids); err != nil {
			return err.Error()
		}
		return ""
	})
	t.useName(t.Cluster.Name())
	t.must(t.Load.Refresh(t.victim.Addr))
	resume()

	t.startLeaving(harm, lost...)
	t.await("the lost nodes to serve on their own", func() string {
		return uninformed.WhyNoAnswer(lost[0].Addr, "room", time.Second)
	})
	for _, node := range lost {
		t.await("the client with no name to connect again", func() string {
			if why := nameless.WhyNoAnswer(node.Addr, "room", time.Second); strings.Contains(why, "connection") {
				return why
			}
			return ""
		})
	}
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		room, node := fmt.Sprint("room-", t.dice.Int()), oneOf(t, lost...)
		if why := t.Load.WhyNoAnswer(node.Addr, room, time.Second); !strings.Contains(why, "never had the name") {
			t.Load.Lapse(fmt.Sprintf("%v was lost, and told a client of the new name: %q", node, why))
		}
		if why := uninformed.WhyNoAnswer(t.victim.Addr, room, time.Second); !strings.Contains(why, "new address") {
			t.Load.Lapse(fmt.Sprintf("%v was recovered, and told a client of the old name: %q", t.victim, why))
		}
		if why := nameless.WhyNoAnswer(node.Addr, room, time.Second); !strings.Contains(why, "no majority") {
			t.Load.Lapse(fmt.Sprintf("%v was lost, and told a client with no name: %q", node, why))
		}
		if why := nameless.WhyNoAnswer(t.victim.Addr, room, time.Second); !strings.Contains(why, "new address") {
			t.Load.Lapse(fmt.Sprintf("%v was recovered, and told a client with no name: %q", t.victim, why))
		}
	}

	// The victim is the only member by now, so their deaths cost no shard its majority.
	t.note(harm, "emptying %v", lost)
	for _, node := range lost {
		node.Kill()
		t.recycle(node)
	}
	t.startLeaving(harm, lost...)
	t.excuseAll()
}

// useName gives the cluster's new name to the recorded clients, and to later commands.
func (t *turn) useName(name string) {
	t.Cluster.SetName(name)
	t.Load.SetName(name)
}
