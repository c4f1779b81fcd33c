package shipped

import (
	"bytes"
	"context"
	"encoding/json"
	"os/exec"
	"strings"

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

func (r printedRecord) answer() answer { return answer{ok, r.Position, labelOf(r.Value)} }

func newCommandLine(binary string, machine *network.Machine, addrs []string) *commandLine {
	ctx, stop := context.WithCancel(context.Background())
	return &commandLine{binary, strings.Join(addrs, ","), machine, ctx, stop}
}

func (c *commandLine) close() { c.stop() }

// append leaves the puts out: a batch's values are arguments, which cannot be large.
func (c *commandLine) append(room, label string, size, _ int) answer {
	var printed printedRecord
	if failure := c.run(&printed, padded(label, size), "append", room, logName, "-"); failure != nil {
		return *failure
	}
	return printed.answer()
}

func (c *commandLine) latest(room string) answer {
	var printed struct{ Records []printedRecord }
	if failure := c.run(&printed, "", "read", room, logName, "--latest", "1"); failure != nil {
		return *failure
	}
	return append(printed.Records, printedRecord{})[0].answer()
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

func (c *commandLine) run(result any, stdin string, args ...string) (failure *answer) {
	ctx, cancel := context.WithTimeout(c.ctx, hang)
	defer cancel()
	cmd, stderr := c.command(ctx, args...)
	var stdout bytes.Buffer
	cmd.Stdin, cmd.Stdout = strings.NewReader(stdin), &stdout
	if c.machine.Start(cmd) == nil && cmd.Wait() == nil && json.Unmarshal(stdout.Bytes(), result) == nil {
		return nil
	}
	switch text := strings.TrimSpace(stderr.String()); cmd.ProcessState.ExitCode() {
	case 1:
		return &answer{outcome: failed, text: text}
	case 4:
		return &answer{outcome: unknown, text: text}
	}
	return &noAnswer
}

func (c *commandLine) command(ctx context.Context, args ...string) (*exec.Cmd, *bytes.Buffer) {
	cmd, stderr := exec.CommandContext(ctx, c.binary, append(args, "--json", "--addr", c.addrs)...), &bytes.Buffer{}
	cmd.Stderr = stderr
	return cmd, stderr
}
