package shipped

import (
	"io"
	"net"
	"sync/atomic"
)

// A proxy passes each connection on to the next of its backends.
type proxy struct {
	net.Listener
	backends atomic.Pointer[[]string]
}

func listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		panic(err) // The sandbox has ports to spare.
	}
	return listener
}

func startProxy(backends []string) *proxy {
	p := &proxy{Listener: listen()}
	p.use(backends)
	go func() {
		for turn := 0; ; turn++ {
			front, err := p.Accept()
			if err != nil {
				return
			}
			backends := *p.backends.Load()
			go splice(front, backends[turn%len(backends)])
		}
	}()
	return p
}

// use affects only new connections.
func (p *proxy) use(backends []string) { p.backends.Store(&backends) }

func splice(front net.Conn, backend string) {
	defer front.Close()
	back, err := net.Dial("tcp", backend)
	if err != nil {
		return
	}
	go func() {
		defer back.Close()
		io.Copy(back, front)
	}()
	io.Copy(front, back)
}
