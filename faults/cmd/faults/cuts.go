package main

// A procedure is run once, while every drive is imaged at each flush. The machines are then booted
// from each such moment in turn, and the operator carries on as the documents say.

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/disk"
	"flotilla/faults/history"
	"flotilla/faults/sandbox"
)

const cutRooms = 12

type procedure struct {
	name string
	// prepare returns the nodes that take part.
	prepare func(*cluster.Cluster) ([]*cluster.Node, error)
	// perform is run again after each cut from before it had returned.
	perform func(*cluster.Cluster) error
	// The key that prepare left in every room, if any.
	key string
}

var procedures = []procedure{
	{name: "init", prepare: func(c *cluster.Cluster) ([]*cluster.Node, error) { return c.Members, nil }, perform: found},
	{name: "recover", prepare: loseTwoNodes, perform: recoverSurvivor, key: "before"},
}

func found(c *cluster.Cluster) error {
	if err := c.Found(); err != nil && !strings.Contains(err.Error(), "already belongs") {
		return err
	}
	return nil
}

func loseTwoNodes(c *cluster.Cluster) ([]*cluster.Node, error) {
	if err := errors.Join(c.Found(), awaitLeaders(c, 3)); err != nil {
		return nil, err
	}
	c.Members[1].Kill() // So that the survivor must acknowledge every write.
	defer c.Members[2].Kill()
	return c.Members[:1], putEverywhere(c, "before")
}

func recoverSurvivor(c *cluster.Cluster) error {
	// It is refused until the survivor is up and has missed the others.
	return insist(func() error { return c.Recover("--lost", "2,3") })
}

func cuts(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("cuts", flag.ExitOnError)
	binary := flags.String("binary", "target/release/flotilla", "the program to judge")
	out := flags.String("out", "target/faults", "where a cut that is not survived leaves the logs")
	only := flags.String("only", "", "init or recover")
	stride := flags.Int("stride", 1, "try only every so many steps")
	flags.Parse(args)
	program, err := exec.LookPath(*binary)
	if err != nil {
		return err
	}
	if !sandbox.Inside() {
		if obstacle := riggingObstacle(); obstacle != nil {
			return obstacle
		}
		status, err := sandbox.Rerun(ctx)
		if err == nil {
			os.Exit(status)
		}
		return err
	}
	if err := errors.Join(sandbox.Furnish(), os.MkdirAll(*out, 0o755)); err != nil {
		return err
	}
	for _, p := range procedures {
		if *only != "" && *only != p.name {
			continue
		}
		dir, err := os.MkdirTemp(*out, p.name+"-")
		if err != nil {
			return err
		}
		shape := cluster.Options{Binary: program, Dir: dir, Nodes: 3, Shards: 4, Rigged: true, Config: "memory = \"256 MiB\"\n"}
		if err := p.cutAtEachStep(ctx, shape, max(*stride, 1)); err != nil {
			fmt.Println("the logs are in", dir)
			return err
		}
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	return nil
}

func (p procedure) cutAtEachStep(ctx context.Context, shape cluster.Options, stride int) (err error) {
	c, err := cluster.New(shape, history.NewRecorder(0))
	defer func() { err = errors.Join(err, c.Close()) }()
	if err != nil {
		return err
	}
	nodes, err := p.prepare(c)
	if err != nil {
		return err
	}
	var drives []*disk.Device
	for _, node := range nodes {
		drives = append(drives, node.Disk.Device)
	}
	film := disk.StartFilm(drives...)
	err = p.perform(c)
	returned := film.Shoot()
	err = errors.Join(err, awaitLeaders(c, len(nodes)))
	frames := film.Stop()
	if err != nil {
		return err
	}
	fmt.Printf("%s: %d steps, of which %d before the command returned\n", p.name, len(frames), returned)

	survived, name := 0, c.Name()
	for step := returned % stride; step < len(frames) && ctx.Err() == nil; step += stride {
		for _, node := range nodes {
			node.Kill()
		}
		for i, node := range nodes {
			if err := node.RollBack(frames[step][i]); err != nil {
				return err
			}
		}
		// A name that has been printed must outlast any later cut.
		if c.SetName(""); step >= returned {
			c.SetName(name)
		}
		if err := p.carryOn(c, nodes, step >= returned); err != nil {
			fmt.Printf("%s: the cut at step %d was not survived: %v\n", p.name, step, err)
			return errNotPassed
		}
		survived++
	}
	fmt.Printf("%s: %d cuts were survived\n", p.name, survived)
	return nil
}

// carryOn requires a whole cluster that has all its keys and takes writes, and no node that doubts its disk.
func (p procedure) carryOn(c *cluster.Cluster, nodes []*cluster.Node, hadReturned bool) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	if !hadReturned {
		if err := p.perform(c); err != nil {
			return err
		}
	}
	// An only voter has nobody to confirm its disk after a power loss.
	if len(nodes) == 1 {
		vouch := func() error {
			_, err := c.Command("vouch", nodes[0].Addr, "--yes")
			return err
		}
		if err := insist(vouch); err != nil {
			return err
		}
	}
	if err := awaitLeaders(c, len(nodes)); err != nil {
		return err
	}
	for room := 0; room < cutRooms && p.key != ""; room++ {
		if value, err := c.Command("get", fmt.Sprint(room), p.key, "--timeout", "60s"); strings.TrimSpace(value) != fmt.Sprint(room) {
			return fmt.Errorf("room %d has %q (error: %v)", room, value, err)
		}
	}
	for _, node := range nodes {
		if said := node.NewSuspicion(); said != "" {
			return fmt.Errorf("%v said: %s", node, said)
		}
	}
	return putEverywhere(c, "after")
}

func putEverywhere(c *cluster.Cluster, key string) error {
	for room := range cutRooms {
		if _, err := c.Command("put", fmt.Sprint(room), key, fmt.Sprint(room), "--timeout", "60s"); err != nil {
			return err
		}
	}
	return nil
}

// awaitLeaders waits until the cluster has just so many nodes, all up, and every shard a leader and a replica on each.
func awaitLeaders(c *cluster.Cluster, nodes int) error {
	return insist(func() error {
		printed, err := c.Command("status", "--json")
		var status struct {
			Leaderless      int
			UnderReplicated int  `json:"under_replicated"`
			DirectoryLeader *int `json:"directory_leader"`
			Nodes           []struct{ Up bool }
		}
		if err := errors.Join(err, json.Unmarshal([]byte(printed), &status)); err != nil {
			return err
		}
		isWhole := len(status.Nodes) == nodes && status.Leaderless == 0 && status.DirectoryLeader != nil &&
			(status.UnderReplicated == 0 || nodes < 3)
		for _, node := range status.Nodes {
			isWhole = isWhole && node.Up
		}
		if !isWhole {
			return fmt.Errorf("it is not whole: %s", printed)
		}
		return nil
	})
}

// insist returns the last error, if a minute of tries brings no success.
func insist(try func() error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
