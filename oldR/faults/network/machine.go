package network

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"flotilla/faults/shell"
)

// A Path says what happens to the packets that go one way. The zero value delivers them at once.
type Path struct {
	LossPercent   int // 100 cuts it.
	Delay         time.Duration
	BitsPerSecond int
	Buffer        time.Duration // With a rate, a packet that would queue for longer is dropped.
}

// A Machine is a network namespace for a client. Every packet between it and the loopback addresses
// outside passes through this process, so that each client can have a bad link of its own.
type Machine struct {
	inside, outside *os.File
	errands         chan func()

	mu        sync.Mutex
	spoiled   map[netip.Addr][2]*queue // By the far end; for packets out, and in.
	forgotten map[uint16]bool          // Every local port that was seen, and whether its packets vanish.
	sent      map[uint16]int           // Bytes, by local port.
}

const out, in = 0, 1

var machines atomic.Uint32

// NewMachine returns a machine with a sound link.
func (n *Network) NewMachine() (*Machine, error) {
	m := &Machine{errands: make(chan func()), spoiled: map[netip.Addr][2]*queue{}, forgotten: map[uint16]bool{}, sent: map[uint16]int{}}
	id := machines.Add(1)
	device, addr := fmt.Sprint("client", id), fmt.Sprintf("10.0.%d.%d", id/250, 1+id%250)
	plugIn := func(route string) (*os.File, error) {
		tunnel, err := openTunnel(device)
		return tunnel, errors.Join(err,
			os.WriteFile("/proc/sys/net/ipv4/conf/"+device+"/route_localnet", []byte("1"), 0),
			shell.Run("ip", "link", "set", device, "mtu", "1500", "txqueuelen", "10000", "up"),
			shell.Run("ip", "route", "add", route, "dev", device))
	}
	go func() {
		runtime.LockOSThread() // For good. Were the thread to end, so would any node that it had once started.
		for errand := range m.errands {
			errand()
		}
	}()
	err := m.do(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			m.inside, err = plugIn("default")
		}
		if err == nil {
			err = shell.Run("ip", "addr", "add", addr, "dev", device)
		}
		return err
	})
	if err == nil {
		m.outside, err = plugIn(addr)
	}
	if err != nil {
		return nil, err
	}
	go m.carry(out, m.inside, m.outside)
	go m.carry(in, m.outside, m.inside)
	return m, nil
}

func (m *Machine) do(errand func() error) error {
	result := make(chan error)
	m.errands <- func() { result <- errand() }
	return <-result
}

// Start starts a process on the machine.
func (m *Machine) Start(cmd *exec.Cmd) error { return m.do(cmd.Start) }

// Close unplugs the machine.
func (m *Machine) Close() {
	m.inside.Close()
	m.outside.Close()
}

// Spoil sets the paths to and from some IP addresses, which share their rate.
func (m *Machine) Spoil(ips []string, to, from Path) {
	m.mu.Lock()
	defer m.mu.Unlock()
	queues := [2]*queue{out: {Path: to}, in: {Path: from}}
	for _, ip := range ips {
		m.spoiled[netip.MustParseAddr(ip)] = queues
	}
}

// Mend makes every path sound.
func (m *Machine) Mend() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.spoiled)
}

// ForgetConnections drops, for good and without a word, the packets of every connection so far, as a
// firewall does when it loses its state. New connections work.
func (m *Machine) ForgetConnections() { m.ForgetConnectionsThatSent(0) }

// ForgetConnectionsThatSent spares those that have sent fewer bytes.
func (m *Machine) ForgetConnectionsThatSent(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for port := range m.forgotten {
		m.forgotten[port] = m.forgotten[port] || m.sent[port] >= bytes
	}
}

func (m *Machine) carry(way int, from, to *os.File) {
	const ipv4, headers = 0x45, 24
	buffer := make([]byte, 1<<16)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		packet := buffer[:n]
		if n < headers || packet[0] != ipv4 {
			continue
		}
		far, _ := netip.AddrFromSlice(packet[16-4*way:][:4])
		port := binary.BigEndian.Uint16(packet[20+2*way:])
		m.mu.Lock()
		path, forgotten := m.spoiled[far][way], m.forgotten[port]
		m.forgotten[port] = forgotten
		if way == out {
			m.sent[port] += n
		}
		m.mu.Unlock()
		switch {
		case forgotten:
		case path == nil:
			to.Write(packet) // One that cannot be written is lost, as packets are.
		default:
			path.pass(packet, to)
		}
	}
}

// A queue delivers in order.
type queue struct {
	Path
	busyUntil time.Time

	mu      sync.Mutex
	packets [][]byte
}

func (q *queue) pass(packet []byte, to *os.File) {
	backlog := max(time.Until(q.busyUntil), 0)
	if rand.IntN(100) < q.LossPercent || backlog > q.Buffer {
		return
	}
	if q.BitsPerSecond > 0 {
		backlog += time.Second * time.Duration(8*len(packet)) / time.Duration(q.BitsPerSecond)
		q.busyUntil = time.Now().Add(backlog)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.packets = append(q.packets, bytes.Clone(packet))
	time.AfterFunc(backlog+q.Delay, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		to.Write(q.packets[0])
		q.packets = slices.Delete(q.packets, 0, 1)
	})
}
