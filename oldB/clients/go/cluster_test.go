package flotilla_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	flotilla "flotilla/clients/go"
)

var binary = cmp.Or(os.Getenv("FLOTILLA_BIN"), "../../target/release/flotilla")

// A cluster is three real nodes, which end with the test.
type cluster struct {
	*testing.T
	dir   string
	Nodes []struct {
		ID, Pid int
		Addr    string
	}
}

var firstPort, portsUsed = 20000 + 6*rand.IntN(1900), atomic.Int32{}

// nextPort gives each cluster six ports of its own: two that start at once would both find them free.
func nextPort() int { return firstPort + int(portsUsed.Add(6)) }

func startCluster(t *testing.T, flags ...string) *cluster {
	t.Parallel()
	for range 5 { // The ports may be taken.
		if c := (&cluster{T: t, dir: t.TempDir()}); c.start(nextPort(), flags) {
			return c
		}
	}
	t.Fatal("the cluster did not start")
	return nil
}

func (c *cluster) start(port int, flags []string) bool {
	local := exec.Command(binary, "local", "--dir", c.dir, "--shards", "8", "--port", fmt.Sprint(port))
	local.Args, local.Stderr = append(local.Args, flags...), c.Output()
	check(c.T, local.Start())
	exited := make(chan struct{})
	go func() { local.Wait(); close(exited) }()
	c.Cleanup(func() {
		for _, node := range c.Nodes {
			syscall.Kill(node.Pid, syscall.SIGCONT)
		}
		local.Process.Signal(syscall.SIGTERM)
		<-exited
	})
	for {
		if manifest, err := os.ReadFile(filepath.Join(c.dir, "cluster.json")); err == nil {
			check(c.T, json.Unmarshal(manifest, c))
			return true
		}
		select {
		case <-exited:
			return false
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (c *cluster) addrs() (addrs []string) {
	for _, node := range c.Nodes {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

func (c *cluster) connect(options flotilla.Options) *flotilla.Client {
	client, err := flotilla.Connect(c.Context(), c.addrs(), options)
	check(c.T, err)
	c.Cleanup(func() { client.Close() })
	return client
}

func (c *cluster) run(args ...string) []byte {
	output, err := exec.Command(binary, args...).Output()
	check(c.T, err)
	return output
}

// signal sends a signal to the partition's leader, or else to its followers.
func (c *cluster) signal(partition string, leader bool, signal syscall.Signal) {
	var place struct{ Leader int }
	check(c.T, json.Unmarshal(c.run("locate", partition, "--json", "--addr", strings.Join(c.addrs(), ",")), &place))
	if place.Leader == 0 {
		c.Fatal("the partition has no leader")
	}
	for _, node := range c.Nodes {
		if (node.ID == place.Leader) == leader {
			check(c.T, syscall.Kill(node.Pid, signal))
			for signal == syscall.SIGSTOP && !c.isStopped(node.Pid) {
				time.Sleep(time.Millisecond)
			}
		}
	}
}

// isStopped is false until one of the process's threads has taken the signal. The rest run till then.
func (c *cluster) isStopped(pid int) bool {
	state, err := exec.Command("ps", "-o", "state=", "-p", fmt.Sprint(pid)).Output()
	check(c.T, err)
	return strings.HasPrefix(strings.TrimSpace(string(state)), "T")
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
