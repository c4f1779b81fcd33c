// Package cluster runs real node processes, each with its own loopback address, disk and clock.
package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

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
	// Gives each node a `stamp_dir`, on a second disk that loses power with it but is never rolled back.
	StampDirs bool
	// Each start of a node draws its `loops` from these, by Seed. With 0, or none, the node chooses.
	Loops []int
	Seed  uint64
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
	far      []*Node // Made when they are first asked for.
	subnet   string
	name     atomic.Value // A string.
	memory   string       // On a tmpfs, with a folder for each machine.
}

// New makes the machines, and starts nothing. The caller must Close it, even after an error.
func New(options Options, recorder *history.Recorder) (*Cluster, error) {
	c := &Cluster{options: options, recorder: recorder}
	var err error
	if c.memory, err = os.MkdirTemp("/dev/shm", "flotilla-faults-"); err != nil {
		return c, err
	}
	// Outside a sandbox, this keeps runs that share a machine apart.
	c.subnet = fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	for i := 1; i <= options.Nodes+1; i++ {
		node, err := c.newNode(i)
		if err != nil {
			return c, err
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

// FarMachines returns three further machines, for a standby region.
func (c *Cluster) FarMachines() ([]*Node, error) {
	for len(c.far) < 3 {
		node, err := c.newNode(len(c.machines) + len(c.far) + 1)
		if err != nil {
			return nil, err
		}
		c.far = append(c.far, node)
	}
	return slices.Clone(c.far), nil
}

// newNode makes the machine with this number, counted from 1.
func (c *Cluster) newNode(number int) (*Node, error) {
	name, ip := "n"+strconv.Itoa(number), c.subnet+strconv.Itoa(number)
	home := filepath.Join(c.options.Dir, ScratchDir, name)
	n := &Node{Name: name, IP: ip, Addr: ip + ":" + port, DataDir: filepath.Join(home, "data"), cluster: c}
	n.dice = rand.New(rand.NewPCG(c.options.Seed, uint64(number)))
	if c.options.RackSize > 0 {
		n.rack = "rack" + strconv.Itoa((number-1)/c.options.RackSize)
	}
	err := errors.Join(os.MkdirAll(home, 0o755), os.MkdirAll(n.stampDir(), 0o755), n.LoseMemory())
	if err != nil || !c.options.Rigged {
		return n, err
	}
	if c.options.StampDirs {
		if n.stampDisk, err = disk.Mount(n.stampDir()); err != nil {
			return nil, err
		}
	}
	if n.Disk, err = disk.Mount(home); err != nil {
		return nil, err
	}
	return n, n.StepClock(0)
}

// Command runs a client command against the members, and returns what it printed.
func (c *Cluster) Command(args ...string) (string, error) {
	return c.CommandAt(Addrs(c.Members), args...)
}

// CommandAt is Command with only these addresses.
func (c *Cluster) CommandAt(addrs []string, args ...string) (string, error) {
	return shell.Pipe("", c.argv(addrs, args)...)
}

// Prepare returns a client command, for the caller to start.
func (c *Cluster) Prepare(args ...string) *exec.Cmd {
	return exec.Command(c.options.Binary, c.argv(Addrs(c.Members), args)[1:]...)
}

// PrepareLasting is Prepare for a command that outlasts changes of membership. Any goroutine may call it.
func (c *Cluster) PrepareLasting(args ...string) *exec.Cmd {
	command := exec.Command(c.options.Binary, c.argv(Addrs(c.machines), args)[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (c *Cluster) argv(addrs, args []string) []string {
	address := strings.Join(addrs, ",")
	if name := c.Name(); name != "" {
		address = name + "@" + address
	}
	return slices.Concat([]string{c.options.Binary}, args, []string{"--addr", address})
}

// Name is what commands are given before the addresses. It is empty until the first recovery.
func (c *Cluster) Name() string {
	name, _ := c.name.Load().(string)
	return name
}

// SetName takes effect for commands that start later.
func (c *Cluster) SetName(name string) { c.name.Store(name) }

// Dir is where the run leaves its files.
func (c *Cluster) Dir() string { return c.options.Dir }

// Recover runs `flotilla recover`, and gives later commands the name that it prints.
func (c *Cluster) Recover(flags ...string) error { return c.rename("recover", flags...) }

// Promote does the same with `flotilla promote`.
func (c *Cluster) Promote() error { return c.rename("promote") }

func (c *Cluster) rename(command string, flags ...string) error {
	said, err := c.Command(append([]string{command, "--accept-data-loss", "--json", "--save-to", c.Dir()}, flags...)...)
	if err != nil {
		return err
	}
	var printed struct{ Name string }
	if err := json.Unmarshal([]byte(said), &printed); err != nil {
		return err
	}
	c.SetName(printed.Name)
	return nil
}

// FoundAnother starts an empty cluster of one node, with so many times the shards. The caller must Close it, even after an error.
func (c *Cluster) FoundAnother(times int) (*Cluster, error) {
	dir := filepath.Join(c.options.Dir, ScratchDir, fmt.Sprint("another-", rand.Uint32()))
	return Start(Options{Binary: c.options.Binary, Dir: dir, Nodes: 1, Shards: times * c.options.Shards, Config: c.options.Config}, history.NewRecorder(0))
}

// FoundTwin is FoundAnother with three nodes like this cluster's, any two of which resume after a power cut.
func (c *Cluster) FoundTwin() (*Cluster, error) {
	options := c.options
	options.Dir, options.Nodes, options.StampDirs = filepath.Join(options.Dir, fmt.Sprint("twin-", rand.Uint32())), 3, true
	return Start(options, c.recorder)
}

// Close kills every node, and removes their disks.
func (c *Cluster) Close() error {
	var errs []error
	machines := slices.Concat(c.machines, c.far)
	for _, node := range machines {
		for _, volume := range node.Disks() {
			volume.SetHealth(disk.Health{})
		}
		node.Kill()
	}
	for _, node := range machines {
		for _, volume := range node.Disks() {
			errs = append(errs, volume.Close())
		}
	}
	if err := errors.Join(append(errs, os.RemoveAll(c.memory))...); err != nil {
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
