package cluster

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"flotilla/faults/disk"
	"flotilla/faults/history"
)

// A Node is one machine, and the process on it if there is one. One goroutine may use it at a time.
type Node struct {
	Name, IP, Addr string
	DataDir        string
	Join           []string
	Settings       string       // Added to the cluster's configuration from the next start.
	Advertise      string       // If set, the address that it claims from the next start.
	Flags          []string     // Added to its command line from the next start.
	IsSuccessor    bool         // From the next start, the binary claims the next format.
	Disk           *disk.Volume // Nil unless the cluster is rigged.

	cluster    *Cluster
	rack       string
	dice       *rand.Rand
	stampDisk  *disk.Volume
	process    *process
	mayExit    atomic.Bool
	logRead    int // How much of the log NewSuspicion has seen.
	wrongClock int // Its span among the record's wrong clocks, counted from 1.
}

type process struct {
	*os.Process
	killed atomic.Bool
	ended  chan struct{}
	clean  bool // Its exit status was 0.
}

func (n *Node) String() string { return n.Name }

// Rack is empty unless the cluster has racks.
func (n *Node) Rack() string { return n.rack }

// Running reports whether the node has a process, even a paused one.
func (n *Node) Running() bool { return !n.AwaitExit(0) }

// Start starts the node with its usual command line, unless it is running.
func (n *Node) Start() error {
	if n.Running() {
		return nil
	}
	options := n.cluster.options
	config := filepath.Join(options.Dir, n.Name+".toml")
	loops := n.drawLoops()
	if err := os.WriteFile(config, []byte(loops+n.config()), 0o644); err != nil {
		return err
	}
	log, err := os.OpenFile(n.logFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	banner := fmt.Sprintf("---- started %v into the run\n", n.cluster.recorder.Now())
	fmt.Fprint(log, banner, loops)

	cmd := exec.Command(options.Binary, "node", "--data-dir", n.DataDir, "--listen", n.Addr,
		"--http", n.IP+":"+httpPort, "--join", strings.Join(n.Join, ","), "--config", config)
	if n.Advertise != "" {
		cmd.Args = append(cmd.Args, "--advertise", n.Advertise)
	}
	if n.rack != "" {
		cmd.Args = append(cmd.Args, "--rack", n.rack)
	}
	cmd.Args = append(cmd.Args, n.Flags...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), "RUST_BACKTRACE=1", "CACHE_DIRECTORY="+n.cacheDir(), "RUNTIME_DIRECTORY="+n.memoryDir())
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if n.IsSuccessor {
		cmd.Env = append(cmd.Env, "FLOTILLA_REHEARSE_UPGRADE=1")
	}
	if options.Rigged {
		cmd.Env = append(cmd.Env, n.clockEnvironment()...)
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	p := &process{Process: cmd.Process, ended: make(chan struct{})}
	n.process = p
	go func() {
		defer close(p.ended)
		p.clean = cmd.Wait() == nil
		exit := history.Exit{
			At: n.cluster.recorder.Now(), Node: n.Addr, Status: cmd.ProcessState.String(),
			Explained: p.killed.Load() || n.mayExit.Load(), Panic: n.panicSince(banner),
		}
		n.cluster.recorder.Edit(func(record *history.Record) { record.Exits = append(record.Exits, exit) })
	}()
	return nil
}

// WhyNotStoppable returns "" if the node says that its shards can do without it.
func (n *Node) WhyNotStoppable() string {
	direct := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}
	reply, err := direct.Get("http://" + n.IP + ":" + httpPort + "/stoppable")
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		return ""
	}
	why, _ := io.ReadAll(reply.Body)
	return reply.Status + ": " + string(why)
}

// Metric returns the value of a metric that has no labels, or "?" if the node does not give it promptly.
func (n *Node) Metric(name string) string { return valueOf(name, n.metrics()) }

// SaysItIsProved reports whether the node answers, and has no replica that waits to be confirmed. Any goroutine may call it.
func (n *Node) SaysItIsProved() bool {
	page := n.metrics()
	hasRecovered := valueOf("flotilla_peers_up", page) != "0" // Until then every gauge is 0.
	return hasRecovered && valueOf("flotilla_rejoining", page) == "0" && valueOf("flotilla_unproved", page) != "1"
}

func (n *Node) metrics() string {
	direct := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 100 * time.Millisecond}
	reply, err := direct.Get("http://" + n.IP + ":" + httpPort + "/metrics")
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	page, _ := io.ReadAll(reply.Body)
	return string(page)
}

func valueOf(name, page string) string {
	for line := range strings.Lines(page) {
		if value, found := strings.CutPrefix(line, name+" "); found {
			return strings.TrimSpace(value)
		}
	}
	return "?"
}

// MayExit says whether a fault now gives the node a reason to stop by itself.
func (n *Node) MayExit(may bool) { n.mayExit.Store(may) }

// Signal sends a signal, if the node is running.
func (n *Node) Signal(signal syscall.Signal) {
	if n.Running() {
		n.process.killed.CompareAndSwap(false, signal == syscall.SIGKILL)
		_ = n.process.Signal(signal) // It fails only if the process has just ended.
	}
}

// Kill is kill -9. It returns when the process is gone.
func (n *Node) Kill() {
	n.Signal(syscall.SIGKILL)
	for !n.AwaitExit(time.Minute) {
	}
}

// Terminate sends SIGTERM, and reports whether the node then ended in time with status 0.
func (n *Node) Terminate(patience time.Duration) bool {
	n.MayExit(true)
	defer n.MayExit(false)
	defer n.Kill()
	n.Signal(syscall.SIGTERM)
	return n.AwaitExit(patience) && n.process.clean
}

// Pause sends SIGSTOP, and returns once that has taken hold.
func (n *Node) Pause() {
	n.Signal(syscall.SIGSTOP)
	for !n.AwaitExit(time.Millisecond) && !n.process.stopped() {
	}
}

// stopped asks every thread, as one may still be finishing a system call.
func (p *process) stopped() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.Pid))
	return !slices.ContainsFunc(threads, func(thread string) bool {
		status, err := os.ReadFile(thread)
		return err == nil && !bytes.Contains(status, []byte("State:\tT"))
	})
}

// AwaitExit reports whether the node has no process, after waiting for that at most so long.
func (n *Node) AwaitExit(patience time.Duration) bool {
	if n.process == nil {
		return true
	}
	select {
	case <-n.process.ended:
		return true
	case <-time.After(patience):
	}
	select {
	case <-n.process.ended:
		return true
	default:
		return false
	}
}
