package shipped

import (
	"bytes"
	"context"
	"encoding/json"
	"os/exec"
	"strings"
	"time"

	"flotilla/faults/network"
)

// A commandLine runs a process for each call, so each starts from the given addresses alone.
type commandLine struct {
	binary, addrs string
	machine       *network.Machine
	ctx           context.Context
	stop          context.CancelFunc
}

type printedRecord struct {
	Position uint64
	Value    string
}

func (r printedRecord) answer() answer {
	return answer{outcome: ok, position: r.Position, text: labelOf(r.Value)}
}

func newCommandLine(binary string, machine *network.Machine, addrs []string) *commandLine {
	ctx, stop := context.WithCancel(context.Background())
	return &commandLine{binary, strings.Join(addrs, ","), machine, ctx, stop}
}

func (c *commandLine) close() { c.stop() }

// append leaves the puts out: a batch's values are arguments, which cannot be large.
func (c *commandLine) append(room, label string, size, _ int) answer {
	var printed printedRecord
	got := c.run(&printed, padded(label, size), "append", room, logName, "-")
	got.position = printed.Position
	return got
}

func (c *commandLine) latest(room string) answer {
	var printed struct{ Records []printedRecord }
	got := c.run(&printed, "", "read", room, logName, "--latest", "1")
	for _, record := range printed.Records {
		got.position, got.text = record.Position, labelOf(record.Value)
	}
	return got
}

func (c *commandLine) follow(room string, deliver func(answer)) {
	cmd, stderr := c.command(c.ctx, "follow", room, logName, "--from", "0")
	stdout, _ := cmd.StdoutPipe()
	if err := c.machine.Start(cmd); err != nil {
		deliver(answer{outcome: failed, text: err.Error()})
		return
	}
	go func() {
		var printed printedRecord
		for records := json.NewDecoder(stdout); records.Decode(&printed) == nil; {
			deliver(printed.answer())
		}
		if cmd.Wait(); c.ctx.Err() == nil {
			deliver(answer{outcome: failed, text: stderr.String()})
		}
	}()
}

func (c *commandLine) run(result any, stdin string, args ...string) answer {
	ctx, cancel := context.WithTimeout(c.ctx, hang)
	defer cancel()
	cmd, stderr := c.command(ctx, args...)
	var stdout bytes.Buffer
	cmd.Stdin, cmd.Stdout = strings.NewReader(stdin), &stdout
	asked := time.Now()
	err := c.machine.Start(cmd)
	delay := time.Since(asked)
	if err == nil && cmd.Wait() == nil && json.Unmarshal(stdout.Bytes(), result) == nil {
		return answer{outcome: ok, delay: delay}
	}
	switch text := strings.TrimSpace(stderr.String()); cmd.ProcessState.ExitCode() {
	case 1:
		return answer{outcome: failed, text: text, delay: delay}
	case 4:
		return answer{outcome: unknown, text: text, delay: delay}
	}
	return noAnswer
}

func (c *commandLine) command(ctx context.Context, args ...string) (*exec.Cmd, *bytes.Buffer) {
	cmd, stderr := exec.CommandContext(ctx, c.binary, append(args, "--json", "--addr", c.addrs)...), &bytes.Buffer{}
	cmd.Stderr = stderr
	return cmd, stderr
}
