package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/client"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/load"
	"flotilla/faults/nemesis"
)

const (
	idWindow   = 30 * time.Second // Short enough that late retries outlive their ids.
	manyShards = 256              // Far more than there are busy rooms, so most can idle.
)

const nodeConfig = `memory = %q
log_cap = "%d MiB"
request_id_window = "%v"
dead_after = "%v"
scrub_interval = "20s"
`

// A round is one cluster's life.
type round struct {
	*campaign
	dice     *rand.Rand
	shape    cluster.Options
	recorder *history.Recorder
}

type roundResult struct {
	*check.Verdict
	faults int
}

// playRound attacks for the given time, or with each fault once if that is 0.
func (c *campaign) playRound(ctx context.Context, seed uint64, duration time.Duration) (*roundResult, error) {
	r := &round{campaign: c, dice: rand.New(rand.NewPCG(seed, 0)), recorder: history.NewRecorder(idWindow)}
	if err := os.MkdirAll(c.out, 0o755); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(c.out, fmt.Sprintf("seed-%d-", seed))
	if err != nil {
		return nil, err
	}
	if c.network != nil { // The last round may have been cut short.
		if err := c.network.Mend(); err != nil {
			return nil, err
		}
	}
	r.chooseShape(dir, seed)
	fmt.Printf("seed %d: %d nodes, %d shards\n", seed, r.shape.Nodes, r.shape.Shards)

	faults, err := r.record(ctx, duration)
	if err != nil {
		return nil, fmt.Errorf("%w\nthe logs are in %s", err, dir)
	}
	record := r.recorder.Finish()
	verdict, err := judge(record, check.Options{SearchTime: time.Minute}, dir)
	if err == nil && verdict.Passed() && !c.keep {
		err = os.RemoveAll(dir)
	} else if err == nil {
		err = record.Save(filepath.Join(dir, recordFile))
	}
	return &roundResult{verdict, faults}, err
}

// chooseShape keeps the log small. It wraps every few seconds, so checkpoints never stop, and a
// node that was away for long needs snapshots.
func (r *round) chooseShape(dir string, seed uint64) {
	nodes, shards, logMiB := []int{3, 3, 4, 5}[r.dice.IntN(4)], []int{4, 12, 32, manyShards}[r.dice.IntN(4)], 8<<r.dice.IntN(2)
	if r.load.Bulky {
		logMiB *= 8
	}
	r.shape = cluster.Options{
		Binary: r.binary, Dir: dir, Nodes: cmp.Or(r.nodes, nodes), Shards: cmp.Or(r.shards, shards), Rigged: r.network != nil,
		Config: fmt.Sprintf(nodeConfig, r.memory, logMiB, idWindow, nemesis.DeadAfter), StampDirs: r.stampDirs,
		Loops: r.loops, Seed: seed, RackSize: r.rackSize,
	}
	if r.eraseWithin > 0 {
		r.shape.Config += fmt.Sprintf("erase_within = \"%v\"\n", r.eraseWithin)
	}
	if r.sealing {
		r.shape.Config += "checkpoint_bytes = \"64 KiB\"\n"
	}
}

func hasSealed(node *cluster.Node) bool {
	for range 50 { // A busy node may not answer promptly.
		if bytes, err := strconv.ParseFloat(node.Metric("flotilla_engine_sealed_bytes"), 64); err == nil {
			return bytes > 0
		}
	}
	return false
}

// record returns how many faults it injected.
func (r *round) record(ctx context.Context, duration time.Duration) (faults int, err error) {
	log, err := os.Create(filepath.Join(r.shape.Dir, "faults.log"))
	if err != nil {
		return 0, err
	}
	defer log.Close()
	nodes, err := cluster.Start(r.shape, r.recorder)
	defer func() { err = errors.Join(err, nodes.Close()) }()
	if err != nil {
		return 0, err
	}
	connected, err := client.Connect(r.recorder, cluster.Addrs(nodes.Members))
	if err != nil {
		return 0, err
	}
	defer connected.Close()

	if duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, duration)
		defer cancel()
	}
	workload := r.load
	workload.LetShardsIdle = r.shape.Shards >= manyShards
	gateways, stopGateways := nodes.RunGateways(r.gateways)
	defer stopGateways()
	workload.Gateways, workload.Command, workload.CursorFile = gateways, nodes.PrepareLasting, filepath.Join(r.shape.Dir, "feed.cursor")
	attacker := &nemesis.Nemesis{
		Cluster: nodes, Network: r.network, Load: load.Start(connected, workload), Faults: r.faults,
		Dice: r.dice, Log: log, Dir: filepath.Join(r.shape.Dir, cluster.ScratchDir), EraseWithin: r.eraseWithin,
	}
	if err := attacker.Run(ctx, duration == 0); err != nil {
		return 0, err
	}
	attacker.Load.Stop(30 * time.Second)
	if r.sealing && !slices.ContainsFunc(nodes.Members, hasSealed) {
		return 0, errors.New("no node has sealed any history")
	}
	if r.healsLate {
		return attacker.Injected, attacker.AwaitWholeUnloaded()
	}
	return attacker.Injected, nil
}
