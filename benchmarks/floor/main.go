// Command floor measures the least time that a replicated write can take on a set of machines. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

func main() {
	err := errors.New("usage: floor serve ADDR DIRECTORY | floor probe DURATION ADDR,ADDR,ADDR...")
	if len(os.Args) == 4 && os.Args[1] == "serve" {
		err = serveCommand(os.Args[2], os.Args[3])
	} else if len(os.Args) == 4 && os.Args[1] == "probe" {
		err = probeCommand(os.Args[2], strings.Split(os.Args[3], ","))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// serveCommand prints its address once it is ready.
func serveCommand(addr, directory string) error {
	server, err := newServer(directory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	server.Accept(listener)
	return nil
}

// probeCommand reports when the duration is over or it is told to stop. A duration of 0 has no end.
func probeCommand(durationText string, servers []string) error {
	duration, err := time.ParseDuration(durationText)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	result, err := probe(ctx, duration, servers)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
