// Package shipped runs the same faults against every client that Flotilla ships, and judges each
// on what its caller sees.
//
// A library is driven through a small program, its driver, which is given the addresses as its
// last argument and leaves the client's options alone. It prints an empty line before it connects.
// Then it reads requests from stdin, runs them all at once on one client, and answers, a line each:
//
//	ID append ROOM LABEL SIZE PUTS    a record of LABEL, padded with dots, and as many puts of it in one batch
//	ID latest ROOM                    the last record
//	ID follow ROOM                    every record, as an answer each
//	ID step ROOM KIND LAST            a step of the tour in tour.go, whose answer goes in POSITION
//
//	ID ok POSITION LABEL              0 and - if there is no record
//	ID failed TEXT                    not applied
//	ID unknown TEXT
package shipped

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"flotilla/faults/network"
)

// hang is well past every client's default timeout.
const hang = 20 * time.Second

// A Client is one of those that are judged.
type Client struct {
	Name string
	// Argv starts its driver. For the command line it is the binary, which is run for each call.
	Argv          []string
	IsCommandLine bool
}

type outcome string

const (
	ok      outcome = "ok"
	failed  outcome = "failed"
	unknown outcome = "unknown"
)

type answer struct {
	outcome  outcome
	position uint64
	text     string // A record's label, or an error.
	// How long the call waited for the suite to start its process, which it does one at a time.
	delay time.Duration
}

var noAnswer = answer{outcome: unknown, text: "the client never answered"}

// A session is a client that is running on a machine.
type session interface {
	append(room, label string, size, puts int) answer
	latest(room string) answer
	follow(room string, deliver func(answer))
	close()
}

func (c Client) start(machine *network.Machine, addrs []string) (session, error) {
	if c.IsCommandLine {
		return newCommandLine(c.Argv[0], machine, addrs), nil
	}
	cmd := exec.Command(c.Argv[0], append(slices.Clone(c.Argv[1:]), strings.Join(addrs, ","))...)
	cmd.Stderr = os.Stderr
	requests, _ := cmd.StdinPipe() // Were there no pipe, it would not start.
	stdout, _ := cmd.StdoutPipe()
	if err := machine.Start(cmd); err != nil {
		return nil, err
	}
	// The time that an interpreter takes to start is not the client's.
	answers := bufio.NewScanner(stdout)
	if !answers.Scan() {
		return nil, fmt.Errorf("%s did not start: %v", c.Name, cmd.Wait())
	}
	d := &driver{cmd: cmd, requests: requests}
	go d.listen(answers)
	return d, nil
}

type driver struct {
	cmd      *exec.Cmd
	requests io.Writer

	mu        sync.Mutex
	listeners []func(answer) // By id.
}

func (d *driver) append(room, label string, size, puts int) answer {
	return d.call(fmt.Sprintf("append %s %s %d %d", room, label, size, puts))
}

func (d *driver) latest(room string) answer { return d.call("latest " + room) }

func (d *driver) follow(room string, deliver func(answer)) { d.send("follow "+room, deliver) }

func (d *driver) close() {
	d.cmd.Process.Kill()
	d.cmd.Wait()
}

func (d *driver) call(request string) answer {
	answered := make(chan answer, 1)
	d.send(request, func(a answer) { answered <- a })
	select {
	case a := <-answered:
		return a
	case <-time.After(hang):
		return noAnswer
	}
}

func (d *driver) send(request string, listener func(answer)) {
	d.mu.Lock()
	id := len(d.listeners)
	d.listeners = append(d.listeners, listener)
	d.mu.Unlock()
	fmt.Fprintln(d.requests, id, request)
}

func (d *driver) listen(lines *bufio.Scanner) {
	for lines.Scan() {
		fields := strings.SplitN(lines.Text(), " ", 3)
		id, err := strconv.Atoi(fields[0])
		if err != nil || len(fields) < 3 {
			continue // The rest of an error's text.
		}
		a := answer{outcome: outcome(fields[1]), text: fields[2]}
		if a.outcome == ok {
			fmt.Sscan(fields[2], &a.position, &a.text)
		}
		d.mu.Lock()
		listener := d.listeners[id]
		d.mu.Unlock()
		listener(a)
	}
}
