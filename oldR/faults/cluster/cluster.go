// Package cluster runs real node processes, each with its own loopback address, disk and clock.
package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"flotilla/faults/disk"
	"flotilla/faults/history"
	"flotilla/faults/shell"
)

const port, httpPort = "17400", "17401"

// Options describe a cluster.
type Options struct {
	Binary        string
	Dir           string // Gets the nodes' settings and logs, and under ScratchDir their data.
	Nodes, Shards int
	RackSize      int // If not 0, each run of so many nodes shares a rack.
	Config        string
	// Gives each node a disk.Volume and a clock that can be stepped. Needs a sandbox.
	Rigged bool
}

// ScratchDir is the part of Options.Dir that is of no use after a run.
const ScratchDir = "scratch"

// A Cluster is its members, and one spare machine that can join them.
type Cluster struct {
	Members []*Node
	Spare   *Node

	options  Options
	recorder *history.Recorder
	machines []*Node
}

// New makes the machines, and starts nothing. The caller must Close it, even after an error.
func New(options Options, recorder *history.Recorder) (*Cluster, error) {
	c := &Cluster{options: options, recorder: recorder}
	// Outside a sandbox, this keeps runs that share a machine apart.
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	for i := 1; i <= options.Nodes+1; i++ {
		node, err := c.newNode("n"+strconv.Itoa(i), subnet+strconv.Itoa(i))
		if err != nil {
			return c, err
		}
		if options.RackSize > 0 {
			node.rack = "rack" + strconv.Itoa((i-1)/options.RackSize)
		}
		c.machines = append(c.machines, node)
	}
	c.Members, c.Spare = slices.Clone(c.machines[:options.Nodes]), c.machines[options.Nodes]
	for _, node := range c.Members {
		node.Join = Addrs(c.Members)
	}
	return c, nil
}

// Start is New and Found.
func Start(options Options, recorder *history.Recorder) (*Cluster, error) {
	c, err := New(options, recorder)
	if err != nil {
		return c, err
	}
	return c, c.Found()
}

// Found starts the members and runs `init`.
func (c *Cluster) Found() error {
	for _, node := range c.Members {
		if err := node.Start(); err != nil {
			return err
		}
	}
	_, err := c.Command("init", "--timeout", "60s", "--shards", strconv.Itoa(c.options.Shards), "--nodes", strconv.Itoa(c.options.Nodes))
	return err
}

func (c *Cluster) newNode(name, ip string) (*Node, error) {
	home := filepath.Join(c.options.Dir, ScratchDir, name)
	n := &Node{Name: name, IP: ip, Addr: ip + ":" + port, DataDir: filepath.Join(home, "data"), cluster: c}
	if err := os.MkdirAll(home, 0o755); err != nil || !c.options.Rigged {
		return n, err
	}
	var err error
	if n.Disk, err = disk.Mount(home); err != nil {
		return nil, err
	}
	return n, n.StepClock(0)
}

// Command runs a client command against the members, and returns what it printed.
func (c *Cluster) Command(args ...string) (string, error) {
	return shell.Pipe("", slices.Concat([]string{c.options.Binary}, args, []string{"--addr", strings.Join(Addrs(c.Members), ",")})...)
}

// Close kills every node, and removes their disks.
func (c *Cluster) Close() error {
	var errs []error
	for _, node := range c.machines {
		if node.Disk != nil {
			node.Disk.SetHealth(disk.Health{})
		}
		node.Kill()
	}
	for _, node := range c.machines {
		if node.Disk != nil {
			errs = append(errs, node.Disk.Close())
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(c.options.Dir, ScratchDir))
}

// Addrs returns the nodes' addresses.
func Addrs(nodes []*Node) []string {
	addrs := make([]string, len(nodes))
	for i, node := range nodes {
		addrs[i] = node.Addr
	}
	return addrs
}
