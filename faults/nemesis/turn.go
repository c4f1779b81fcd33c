package nemesis

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

// A turn is one run of one fault.
//
// It must note harm so that the record errs on the cluster's side: a node or link is in doubt from
// before it is touched, and certainly broken only once that has taken hold.
type turn struct {
	*Nemesis
	name   string
	victim *cluster.Node
	dice   *rand.Rand
	err    error
	// What it notes does not start the time that the shards are allowed again.
	continues bool
	// The victim loses its disk while others reboot, so they may need `vouch`.
	mayVouch bool
	// Values that the victim's engine is known to hold.
	markers, markerRooms []string
	// Settings that a node must have whatever else the turn gives it.
	kept map[*cluster.Node]string
	// The settings among which a node that is sent away draws, if not the slowest.
	catchUpRates []string
}

func (n *Nemesis) newTurn(name string, victim *cluster.Node) *turn {
	return &turn{Nemesis: n, name: name, victim: victim, dice: rand.New(rand.NewPCG(n.Dice.Uint64(), 0))}
}

// play runs a script to its end, or to its first failed `must`.
func (t *turn) play(script func(*turn)) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		script(t)
	}()
	<-done
	return t.err
}

func (t *turn) must(err error) {
	if err != nil {
		t.err = fmt.Errorf("%s: %w", t.name, err)
		runtime.Goexit()
	}
}

func (t *turn) note(harm history.Harm, format string, args ...any) {
	t.declare(t, t.name+": "+fmt.Sprintf(format, args...), harm)
}

// mention logs a step without changing the condition, so the time that the shards are allowed runs on.
func (t *turn) mention(format string, args ...any) {
	fmt.Fprintf(t.Log, "%s %8.3fs   %s\n", time.Now().UTC().Format("15:04:05.000"), t.Load.Now().Seconds(), fmt.Sprintf(format, args...))
}

func down(nodes ...*cluster.Node) history.Harm { return history.Harm{Down: cluster.Addrs(nodes)} }

func doubtful(nodes ...*cluster.Node) history.Harm {
	return history.Harm{Doubtful: cluster.Addrs(nodes)}
}

func (t *turn) between(least, most time.Duration) time.Duration {
	return least + time.Duration(t.dice.Int64N(int64(most-least)))
}

func (t *turn) coin() bool { return t.dice.IntN(2) == 0 }

func oneOf[T any](t *turn, choices ...T) T { return choices[t.dice.IntN(len(choices))] }

// others returns the members but the victim, in random order.
func (t *turn) others() []*cluster.Node {
	return slices.DeleteFunc(shuffled(t.dice, t.Cluster.Members), func(n *cluster.Node) bool { return n == t.victim })
}

// hold lets a fault act: now and then for long enough that the log moves on without its victim,
// and always until each shard with a majority has served, or has clearly broken its promise to.
func (t *turn) hold() {
	began := t.Load.Now()
	time.Sleep(t.between(300*time.Millisecond, oneOf(t, time.Second, 2*time.Second, 3*time.Second, 7*time.Second)))
	for since := max(began, t.Load.Now()-time.Second); ; time.Sleep(20 * time.Millisecond) {
		condition := t.currentCondition()
		overdue := t.Load.Now() > max(since, condition.At)+check.ResumeWithin+time.Second
		if overdue || len(t.waitingShards(condition.Harm, since)) == 0 {
			return
		}
	}
}

// amid does some work while the faults strike, one after another, each judged as usual.
func (t *turn) amid(faults []func(*turn), work func()) {
	striking, ended := t.newTurn(t.name, nil), make(chan error, 1)
	var isDone atomic.Bool
	go func() {
		ended <- striking.play(func(t *turn) {
			for !isDone.Load() {
				t.victim = oneOf(t, t.Cluster.Members...)
				oneOf(t, faults...)(t)
				t.recover()
			}
		})
	}()
	err := t.play(func(*turn) { work() })
	isDone.Store(true)
	t.must(errors.Join(err, <-ended))
}

// waitingShards returns those that have a majority despite the harm, and have not served since the time given.
func (t *turn) waitingShards(harm history.Harm, since history.Time) (shards []uint32) {
	for shard := range t.Load.Shards() {
		if harm.HasMajority(t.Load.Replicas(shard)) && t.Load.Owes(shard, since) {
			shards = append(shards, shard)
		}
	}
	return shards
}
