package main

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/rpc"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	blockBytes  = 4096
	blocks      = 1024
	callTimeout = 5 * time.Second
)

// A caller keeps a connection to each address, and makes a new one after an error.
type caller struct{ connections sync.Map }

func (c *caller) call(addr, method string, followers []string) error {
	kept, known := c.connections.Load(addr)
	if !known {
		conn, err := net.DialTimeout("tcp", addr, callTimeout)
		if err != nil {
			return err
		}
		if kept, known = c.connections.LoadOrStore(addr, rpc.NewClient(conn)); known {
			conn.Close()
		}
	}
	client := kept.(*rpc.Client)
	defer time.AfterFunc(callTimeout, func() { client.Close() }).Stop()
	err := client.Call("Server."+method, followers, new(bool))
	if err != nil && c.connections.CompareAndDelete(addr, kept) {
		client.Close()
	}
	return err
}

// Server has the methods that are called remotely.
type Server struct {
	file *os.File
	caller
}

// newServer fills a file, so that no later sync has to allocate. The file has no name, and goes with the process.
func newServer(directory string) (*rpc.Server, error) {
	file, err := os.CreateTemp(directory, "floor")
	if err != nil {
		return nil, err
	}
	for range blocks {
		if _, err := file.Write(make([]byte, blockBytes)); err != nil {
			return nil, errors.Join(err, os.Remove(file.Name()))
		}
	}
	server := rpc.NewServer()
	return server, errors.Join(os.Remove(file.Name()), file.Sync(), server.Register(&Server{file: file}))
}

func (s *Server) Ping([]string, *bool) error { return nil }

func (s *Server) Sync([]string, *bool) error {
	if _, err := s.file.WriteAt(make([]byte, blockBytes), rand.Int64N(blocks)*blockBytes); err != nil {
		return err
	}
	return syscall.Fdatasync(int(s.file.Fd()))
}

// Write returns once two of this server and its followers have synced.
func (s *Server) Write(followers []string, _ *bool) (failures error) {
	done := make(chan error, 1+len(followers))
	go func() { done <- s.Sync(nil, nil) }()
	for _, follower := range followers {
		go func() { done <- s.call(follower, "Sync", nil) }()
	}
	synced := 0
	for range cap(done) {
		if err := <-done; err != nil {
			failures = errors.Join(failures, err)
		} else if synced++; synced == 2 {
			return nil
		}
	}
	return errors.Join(errors.New("fewer than two servers synced"), failures)
}
