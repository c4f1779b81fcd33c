// Package nemesis injects faults, and records what it does for the checks to judge by.
//
// The seed fixes the faults, their victims and their settings. It cannot fix how real processes
// interleave, so a seed repeats the attack but not always the outcome.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/load"
	"flotilla/faults/network"
)

// A Nemesis attacks one cluster that is under load.
type Nemesis struct {
	Cluster *cluster.Cluster
	Network *network.Network // Nil outside a sandbox.
	Load    *load.Load
	Faults  []Fault
	Dice    *rand.Rand
	Log     io.Writer
	Dir     string // For copies of data directories.

	Injected int // How many faults have struck.

	mu        sync.Mutex
	harm      map[*turn]history.Harm
	condition history.Condition
	unloaded  bool
	unproved  map[*cluster.Node]int // With the number of each one's latest reboot.
	reboots   int
}

// errLapsed ends the attack on a cluster that has not recovered. The record says what it failed to do.
var errLapsed = errors.New("the cluster did not recover")

// Run deals the faults out like shuffled cards, with a mixture after every third, until ctx ends.
// With `once` it stops after one pass through them, with fewer mixtures.
func (n *Nemesis) Run(ctx context.Context, once bool) error {
	n.harm, n.unproved = map[*turn]history.Harm{}, map[*cluster.Node]int{}
	stop := make(chan struct{})
	defer close(stop)
	go n.watchForStarvation(stop)
	go n.watchUnproved(stop)

	err := n.newTurn("calm", nil).play((*turn).awaitWhole)
	if once && err == nil {
		err = n.deal(ctx, 8)
	}
	for !once && err == nil && ctx.Err() == nil {
		err = n.deal(ctx, 3)
	}
	if err == nil {
		err = n.newTurn("calm", nil).play((*turn).awaitWhole)
	}
	if errors.Is(err, errLapsed) {
		return nil
	}
	return err
}

// AwaitWholeUnloaded is for after the load has stopped, when no known issue excuses a late catch-up.
func (n *Nemesis) AwaitWholeUnloaded() error {
	n.unloaded = true
	clear(n.unproved) // Nothing watches them any more.
	if err := n.newTurn("without load", nil).play((*turn).awaitWhole); !errors.Is(err, errLapsed) {
		return err
	}
	return nil
}

func (n *Nemesis) deal(ctx context.Context, mixEvery int) error {
	for i, fault := range shuffled(n.Dice, n.Faults) {
		if err := n.strike(fault); err != nil || ctx.Err() != nil {
			return err
		}
		if (i+1)%mixEvery != 0 {
			continue
		}
		mixture := slices.DeleteFunc(shuffled(n.Dice, n.Faults), func(f Fault) bool { return f.traits&mixes == 0 })
		if err := n.strike(mixture[:min(len(mixture), 2+n.Dice.IntN(2))]...); err != nil {
			return err
		}
	}
	return nil
}

// strike runs faults at the same time, each on a victim of its own, and lets the cluster recover.
func (n *Nemesis) strike(faults ...Fault) error {
	victims := shuffled(n.Dice, n.Cluster.Members)
	errs := make([]error, len(faults))
	var running sync.WaitGroup
	for i, fault := range faults {
		n.Injected++
		t := n.newTurn(fault.Name, victims[i])
		running.Go(func() {
			errs[i] = t.play(func(t *turn) {
				time.Sleep(time.Duration(i) * t.between(0, time.Second))
				if fault.traits&grave == 0 {
					fault.run(t)
					return
				}
				t.awaitWhole()
				fault.run(t)
				t.awaitWhole()
				t.note(history.Harm{}, "every shard is whole")
				t.victim.NewSuspicion() // It had cause.
			})
		})
	}
	running.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return n.newTurn("recovery", nil).play((*turn).recover)
}

// declare replaces the harm that one turn answers for, and records the sum of all.
func (n *Nemesis) declare(t *turn, change string, harm history.Harm) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.harm[t] = harm
	var sum history.Harm
	for t, h := range n.harm {
		sum.Down, sum.Doubtful = append(sum.Down, h.Down...), append(sum.Doubtful, h.Doubtful...)
		sum.Cut, sum.Poor = append(sum.Cut, h.Cut...), append(sum.Poor, h.Poor...)
		sum.Awaited = append(sum.Awaited, h.Awaited...)
		sum.ClocksBehind = sum.ClocksBehind || h.ClocksBehind
		if len(h.Down)+len(h.Doubtful)+len(h.Cut)+len(h.Poor) == 0 {
			delete(n.harm, t)
		}
	}
	sum.Unproved = cluster.Addrs(slices.Collect(maps.Keys(n.unproved)))
	n.condition = history.Condition{At: n.Load.Now(), Change: change, Continues: t != nil && t.continues, Harm: sum}
	n.Load.Edit(func(record *history.Record) { record.Conditions = append(record.Conditions, n.condition) })
	fmt.Fprintf(n.Log, "%s %8.3fs %s\n", time.Now().UTC().Format("15:04:05.000"), n.condition.At.Seconds(), change)
}

func (n *Nemesis) currentCondition() history.Condition {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.condition
}

// watchForStarvation records it as one more fault when the machine leaves this process unscheduled
// for a second, since the probes and the nodes' disks stand still with it.
func (n *Nemesis) watchForStarvation(stop <-chan struct{}) {
	for {
		asleep := time.Now()
		select {
		case <-stop:
			return
		case <-time.After(50 * time.Millisecond):
		}
		if lost := time.Since(asleep); lost > time.Second {
			n.declare(nil, fmt.Sprintf("the whole machine stood still for %v", lost), history.Harm{})
		}
	}
}

func shuffled[T any](dice *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	dice.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
