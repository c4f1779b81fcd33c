package nemesis

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/load"
	"flotilla/faults/network"
)

var printedBound = regexp.MustCompile(`of up to the last ([0-9ms ]+)\.`)

// promoteUnderLoad cuts the far link, and later loses the home region, while clients write. The promotion may lose
// only writes from within the time that `promote` prints. The recorded clients may lose none, so they pause, and
// others bring the load.
func promoteUnderLoad(t *turn) {
	home, far := t.addStandbyRegion()
	harm := doubtful(t.Cluster.Members...)
	t.note(harm, "suspending the clients")
	resume := sync.OnceFunc(t.Load.Suspend())
	defer resume()
	t.awaitFarCopies()
	unrecorded, err := client.Connect(history.NewRecorder(0), cluster.Addrs(home))
	t.must(err)
	defer unrecorded.Close()
	others := load.Start(unrecorded, load.Options{Rooms: 8, Rate: 2000, ProbeInterval: time.Second, LetShardsIdle: true, Basic: true})
	counters, counting := make([]counter, 4), sync.WaitGroup{}
	for i := range counters {
		counters[i].room = fmt.Sprint("counter-", t.dice.Int())
		counting.Go(func() { counters[i].countUntilRefused(t.Cluster, cluster.Addrs(home)) })
	}
	time.Sleep(8 * time.Second)
	t.note(harm, "cutting the far link")
	mend := t.apply(bothWays(home, far), network.Rule{LossPercent: 100})
	time.Sleep(t.between(time.Second, 10*time.Second))
	t.kill(home...)
	t.note(harm, "promoting %v", far)
	mend()
	others.Stop(0)
	counting.Wait()

	t.Cluster.Members = far
	safeUntil := time.Now()
	said, err := t.Cluster.Prepare("promote", "--dry-run").CombinedOutput()
	t.note(harm, "promote said %.600q (error: %v)", said, err)
	bound := printedBound.FindSubmatch(said)
	if bound == nil {
		t.Load.Lapse(fmt.Sprintf("promote printed no time, though no far node has restarted: %q", said))
		t.must(errLapsed)
	}
	mostLost, err := time.ParseDuration(strings.ReplaceAll(string(bound[1]), " ", ""))
	t.must(err)
	safeUntil = safeUntil.Add(-mostLost)
	t.promote(far)
	for _, counter := range counters {
		if why := counter.whyWrong(t.Cluster, safeUntil); why != "" {
			t.Load.Lapse(fmt.Sprintf("promote printed %v, and %s", mostLost, why))
		}
	}
	resume()
	t.expectNoVersionAgain(unrecorded)
	t.failBack(home, far)
}

// A counter is one key, to which 1, 2, 3 and so on are written in turn.
type counter struct {
	room         string
	acknowledged []time.Time
}

func (c *counter) countUntilRefused(nodes *cluster.Cluster, addrs []string) {
	for {
		next := strconv.Itoa(len(c.acknowledged) + 1)
		if _, err := nodes.CommandAt(addrs, "put", c.room, "count", next, "--timeout", "3s"); err != nil {
			return
		}
		c.acknowledged = append(c.acknowledged, time.Now())
		time.Sleep(50 * time.Millisecond)
	}
}

func (c *counter) whyWrong(nodes *cluster.Cluster, safeUntil time.Time) string {
	said, err := nodes.Command("get", c.room, "count", "--timeout", "60s")
	kept, notANumber := strconv.Atoi(strings.TrimSpace(said))
	switch {
	case notANumber != nil:
		return fmt.Sprintf("%s reads %q after %d writes (error: %v)", c.room, said, len(c.acknowledged), err)
	case kept >= len(c.acknowledged):
		return fmt.Sprintf("%s lost nothing, so it was not written while the link was cut", c.room)
	case c.acknowledged[kept].Before(safeUntil):
		return fmt.Sprintf("%s lost a write from %v before that", c.room, safeUntil.Sub(c.acknowledged[kept]))
	}
	return ""
}
