// Measures one gateway in front of three nodes: appends a second for each of its cores, and the memory of idle
// event streams. Every append is read back, and every event stream must get one.
//
//	make build && go -C benchmarks/gateway run . [-streams 50000] [-duration 5s]
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	binary      = flag.String("flotilla", "../../target/release/flotilla", "the binary")
	nodeCPUs    = flag.String("node-cpus", "0-5", "shared among the three nodes")
	gatewayCPUs = flag.String("gateway-cpus", "6", "the gateway's")
	port        = flag.String("port", "7400", "the nodes' first")
	duration    = flag.Duration("duration", 5*time.Second, "of each kind of appends")
	streams     = flag.Int("streams", 50_000, "event streams over HTTP/2, each of a room of its own")
	connections = flag.Int("connections", 15_000, "event streams over HTTP/1.1, each of which needs an open file")
)

const (
	writers, rooms, recordBytes = 512, 10_000, 200
	streamsPerConnection        = 200
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// start runs a command that ends when this program does.
func start(command *exec.Cmd) (stop func()) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	must(0, command.Start())
	return func() { command.Process.Signal(syscall.SIGTERM); command.Wait() }
}

// each does the numbers below count, so many at a time as there are writers.
func each(count int, do func(int)) {
	var group sync.WaitGroup
	for first := range writers {
		group.Go(func() {
			for n := first; n < count; n += writers {
				do(n)
			}
		})
	}
	group.Wait()
}

type gateway struct {
	url    string // Of a room, but for its number.
	pid    int
	client *http.Client
	stop   func()
}

// newGateway starts one, and makes rooms through it.
func newGateway(rooms int) *gateway {
	command := exec.Command("taskset", "-c", *gatewayCPUs, *binary, "gateway", "--listen", "127.0.0.1:0", "--addr", "127.0.0.1:"+*port)
	said := bufio.NewReader(must(command.StdoutPipe()))
	stop := start(command)
	url := fmt.Sprintf("%s/v1/stream/%d-", strings.Fields(must(said.ReadString('\n')))[1], command.Process.Pid)
	g := &gateway{url, command.Process.Pid, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: writers, MaxConnsPerHost: writers}}, stop}
	each(rooms, func(room int) { g.call("PUT", room, "", "", 201) })
	return g
}

func (g *gateway) call(method string, room int, query, body string, status int, headers ...string) (http.Header, []byte) {
	request := must(http.NewRequest(method, g.url+strconv.Itoa(room)+query, strings.NewReader(body)))
	for pair := range slices.Chunk(append(headers, "Content-Type", "text/plain"), 2) {
		request.Header.Set(pair[0], pair[1])
	}
	reply := must(g.client.Do(request))
	defer reply.Body.Close()
	bytes := must(io.ReadAll(reply.Body))
	if reply.StatusCode != status {
		panic(fmt.Sprintf("%s: %s: %s", method, reply.Status, bytes))
	}
	return reply.Header, bytes
}

// usage gives its CPU seconds so far, and its resident MiB.
func (g *gateway) usage() (float64, float64) {
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", g.pid)))))
	field := func(number int) float64 { return must(strconv.ParseFloat(fields[number-1], 64)) }
	return (field(14) + field(15)) / 100, field(24) * float64(os.Getpagesize()) / (1 << 20)
}

// busyRoom gives the room of rank k a weight of about 1/(k+40).
func busyRoom() int { return int(40 * (math.Pow(1+rooms/40, rand.Float64()) - 1)) }

// appends has each writer send one record at a time. A producer keeps to one room.
func appends(name string, asProducers bool) {
	g := newGateway(rooms)
	defer g.stop()
	var sums [rooms]atomic.Int64
	add := func(room int, bytes []byte, sign int64) {
		sum := int64(0)
		for _, b := range bytes {
			sum += int64(b)
		}
		sums[room].Add(sign * sum)
	}
	waits := make([][]time.Duration, writers)
	before, _ := g.usage()
	began := time.Now()
	each(writers, func(writer int) {
		room, record := busyRoom(), make([]byte, recordBytes)
		for seq := 0; time.Since(began) < *duration; seq++ {
			for i := range record {
				record[i] = byte('!' + rand.IntN(94))
			}
			sent := time.Now()
			if asProducers {
				g.call("POST", room, "", string(record), 200, "Producer-Id", strconv.Itoa(writer), "Producer-Epoch", "0", "Producer-Seq", strconv.Itoa(seq))
			} else {
				room = busyRoom()
				g.call("POST", room, "", string(record), 204)
			}
			waits[writer] = append(waits[writer], time.Since(sent))
			add(room, record, 1)
		}
	})
	seconds := time.Since(began).Seconds()
	after, _ := g.usage()
	each(rooms, func(room int) {
		for offset, done := "-1", false; !done; {
			header, bytes := g.call("GET", room, "?offset="+offset, "", 200)
			offset, done = header.Get("Stream-Next-Offset"), header.Get("Stream-Up-To-Date") == "true"
			add(room, bytes, -1)
		}
		if sums[room].Load() != 0 {
			panic(fmt.Sprintf("room %d does not hold what was appended", room))
		}
	})
	all := slices.Concat(waits...)
	slices.Sort(all)
	count := float64(len(all))
	fmt.Printf("%s: %.0f appends/s on %.2f cores, %.0f for each core, p99 %v\n",
		name, count/seconds, (after-before)/seconds, count/(after-before), all[len(all)*99/100].Round(time.Millisecond))
}

func idle(name string, count, perConnection int) {
	g := newGateway(count)
	defer g.stop()
	var protocols http.Protocols
	protocols.SetHTTP1(perConnection == 1)
	protocols.SetUnencryptedHTTP2(perConnection > 1)
	clients, readers := make([]http.Client, count/perConnection+1), make([]*bufio.Reader, count)
	for i := range clients {
		clients[i] = http.Client{Transport: &http.Transport{Protocols: &protocols, MaxConnsPerHost: 1}, Timeout: *duration + 5*time.Minute}
	}
	await := func(room int, text string) {
		for !strings.Contains(must(readers[room].ReadString('\n')), text) {
		}
	}
	began := time.Now()
	each(count, func(room int) {
		reply := must(clients[room/perConnection].Get(g.url + strconv.Itoa(room) + "?offset=now&live=sse"))
		readers[room] = bufio.NewReaderSize(reply.Body, 512)
		await(room, "upToDate")
	})
	opening := time.Since(began)
	time.Sleep(time.Second) // The last subscriptions are still being added.
	before, _ := g.usage()
	time.Sleep(*duration)
	after, resident := g.usage()
	began = time.Now()
	each(count, func(room int) {
		g.call("POST", room, "", fmt.Sprint("for ", room), 204)
		await(room, fmt.Sprint("data:for ", room, "\n"))
	})
	fmt.Printf("%s: %d event streams opened in %.1f s, idle in %.0f MiB and %.3f cores, and each got a record in %.1f s\n",
		name, count, opening.Seconds(), resident, (after-before)/duration.Seconds(), time.Since(began).Seconds())
}

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "flotilla-"))
	defer os.RemoveAll(dir)
	local := exec.Command(*binary, "local", "--dir", dir, "--port", *port, "--cpus", *nodeCPUs)
	local.Stderr = os.Stderr
	defer start(local)()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(dir, "cluster.json")); err == nil {
			break
		} else if time.Since(began) > time.Minute {
			panic("the cluster did not start")
		}
	}
	appends("plain", false)
	appends("producers", true)
	idle("HTTP/2", *streams, streamsPerConnection)
	idle("HTTP/1.1", *connections, 1)
}
