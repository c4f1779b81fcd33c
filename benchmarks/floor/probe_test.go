package main

import (
	"net"
	"testing"
	"time"
)

// addrs gives three addresses, of which only the first few have a server.
func addrs(t *testing.T, serving int) (all []string) {
	for i := range 3 {
		server, err := newServer(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				if i < serving {
					go server.ServeConn(conn)
				} else {
					conn.Close()
				}
			}
		}()
		all = append(all, listener.Addr().String())
	}
	return all
}

func TestAProbeTimesPingsAndWrites(t *testing.T) {
	r, err := probe(t.Context(), 100*time.Millisecond, addrs(t, 3))
	if err != nil || r.Errors > 0 || r.PingP50 <= 0 || r.WriteP50 <= 0 || len(r.Windows) != 1 {
		t.Fatalf("%+v, %v", r, err)
	}
}

func TestAWriteNeedsTwoOfThreeServers(t *testing.T) {
	for serving := 1; serving <= 3; serving++ {
		all := addrs(t, serving)
		if err := new(caller).call(all[0], "Write", all[1:]); (err == nil) != (serving >= 2) {
			t.Errorf("with %d servers: %v", serving, err)
		}
	}
}
