package network

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"flotilla/faults/shell"
)

const (
	tunnelName = "delay0"
	delayMark  = "7"
	mtu        = "16000"
)

// A DelayLine holds packets back, without needing netem in the kernel. Marked packets are routed
// into a tunnel device, and written back to it later, which delivers them.
type DelayLine struct {
	tunnel *os.File
	delay  atomic.Int64
}

// SetDelay makes each packet wait for delay and up to a quarter more, so some overtake others.
func (l *DelayLine) SetDelay(delay time.Duration) { l.delay.Store(int64(delay)) }

func openDelayLine() (*DelayLine, error) {
	tunnel, err := openTunnel(tunnelName)
	if err != nil {
		return nil, err
	}
	line := &DelayLine{tunnel: tunnel}
	go line.run()
	return line, routeIntoTunnel()
}

// openTunnel makes a device whose packets are read from the file, and arrive by being written to it.
func openTunnel(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

func routeIntoTunnel() error {
	set := func(name, value string) error {
		return os.WriteFile("/proc/sys/net/ipv4/conf/"+name, []byte(value), 0)
	}
	return errors.Join(
		set("all/route_localnet", "1"), set("all/accept_local", "1"),
		set("all/rp_filter", "0"), set(tunnelName+"/rp_filter", "0"),
		shell.Script(
			[]string{"ip", "link", "set", "lo", "mtu", mtu},
			[]string{"ip", "link", "set", tunnelName, "mtu", mtu, "txqueuelen", "10000", "up"},
			[]string{"ip", "route", "add", "127.0.0.0/8", "dev", tunnelName, "table", delayMark},
			// The mark must be looked at before the table of local addresses, which comes first.
			[]string{"ip", "rule", "add", "pref", "1", "fwmark", delayMark, "table", delayMark},
			[]string{"ip", "rule", "add", "pref", "2", "table", "local"},
			[]string{"ip", "rule", "del", "pref", "0"},
		))
}

func (l *DelayLine) run() {
	buffer := make([]byte, 1<<16)
	for {
		n, err := l.tunnel.Read(buffer)
		if err != nil {
			return
		}
		packet, delay := bytes.Clone(buffer[:n]), time.Duration(l.delay.Load())
		// A packet that cannot be written back is lost, as packets are.
		time.AfterFunc(delay+rand.N(delay/4+1), func() { l.tunnel.Write(packet) })
	}
}
