package client

// Consumers of the change feed, which go by docs/using/changes.md.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flotilla/faults/api"
	"flotilla/faults/history"
)

const (
	feedSilence       = 5 * time.Second
	noteCaughtUpEvery = 10 * time.Second
	cursorsKept       = 500
)

// A Consumer keeps one feed's record, and the cursors that it has saved.
type Consumer struct {
	*history.Feed
	Rooms string // Only the partitions with this prefix are recorded.
	// If set, it is asked before each change, and the consumer crashes there unless it agrees.
	MayApply func() bool

	cursors []*api.FeedCursor
}

// Rewind forgets the last few cursors, though neither the oldest nor what was applied after them.
func (k *Consumer) Rewind(cursors int) {
	k.cursors = k.cursors[:max(min(1, len(k.cursors)), len(k.cursors)-cursors)]
}

// Forget has it begin again with an empty copy.
func (k *Consumer) Forget() { k.cursors = nil }

func (k *Consumer) cursor() *api.FeedCursor {
	if len(k.cursors) == 0 {
		return nil
	}
	return k.cursors[len(k.cursors)-1]
}

func (k *Consumer) save(moved *api.FeedCursor) {
	merged := &api.FeedCursor{}
	proto.Merge(merged, k.cursor())
	proto.Merge(merged, moved)
	k.cursors = append(k.cursors[max(0, len(k.cursors)-cursorsKept):], merged)
}

func (k *Consumer) open(cursor *api.FeedCursor, opening history.Change) {
	if len(cursor.GetShards()) == 0 {
		k.Changes = append(k.Changes, history.Change{At: opening.At, Kind: history.CopyEmptied})
	}
	opening.Kind = history.FeedOpened
	k.Changes = append(k.Changes, opening)
}

func (c *Client) apply(k *Consumer, wire *api.Change) {
	change := history.Change{
		At: c.Now(), Kind: history.ChangeKind(strings.ToLower(strings.TrimPrefix(wire.Kind.String(), "KIND_"))), Room: string(wire.Partition),
		Item: history.Item{Name: string(wire.Name), Version: wire.Version}, TimeMs: wire.TimeMs,
	}
	switch s := wire.Scope; {
	case s != nil:
		change.Scope = &history.Scope{FirstToken: s.FirstToken, LastToken: s.LastToken, StartKey: string(s.StartKey), EndKey: string(s.EndKey), Versions: s.Versions}
	case wire.Token != history.TokenOf(change.Room) || !strings.HasPrefix(change.Room, k.Prefix):
		c.Lapse(fmt.Sprintf("the feed %s gave a change with a wrong token or prefix: %.300v", k.Name, wire))
		return
	case !strings.HasPrefix(change.Room, k.Rooms):
		return
	}
	change.Item.Value = deflate(wire.Value)
	k.Changes = append(k.Changes, change)
}

// Consume records one call of Changes until it fails or ctx ends. With `once` it awaits expiry, and ends when it has caught up.
func (c *Client) Consume(ctx context.Context, k *Consumer, addr string, once bool) (caughtUp bool) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	leave, admitted := c.gate.enter(hangUp)
	defer leave()
	if !admitted {
		return false
	}
	watchdog := time.AfterFunc(feedSilence, hangUp)
	defer watchdog.Stop()
	k.open(k.cursor(), history.Change{At: c.Now(), Node: addr, AwaitsExpiry: once})
	replies, err := api.NewFeedClient(c.node(addr).conn).Changes(ctx,
		&api.ChangesRequest{Cursor: k.cursor(), Prefix: []byte(k.Prefix), Slice: k.Slice, Slices: k.Slices, AwaitsExpiry: once})
	for noted := -noteCaughtUpEvery; err == nil && !(once && caughtUp); {
		var reply *api.ChangesReply
		if reply, err = replies.Recv(); err != nil {
			break
		}
		watchdog.Stop()
		for _, change := range reply.Changes {
			if k.MayApply != nil && !once && !k.MayApply() {
				return caughtUp
			}
			c.apply(k, change)
		}
		k.save(reply.Cursor)
		if now := c.Now(); reply.ShardsBehind == 0 && now-noted >= noteCaughtUpEvery {
			k.Changes, noted, caughtUp = append(k.Changes, history.Change{At: now, Kind: history.FeedCaughtUp}), now, true
		}
		watchdog.Reset(feedSilence)
	}
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.Unimplemented {
		c.Lapse(fmt.Sprintf("the feed %s was refused: %v", k.Name, err))
	}
	return caughtUp
}

// ConsumeByCommand is Consume with one run of `flotilla changes`, which is stopped or killed when ctx ends.
func (c *Client) ConsumeByCommand(ctx context.Context, k *Consumer, prepare func(...string) *exec.Cmd, cursorFile string, once bool) (caughtUp bool) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	leave, admitted := c.gate.enter(hangUp)
	defer leave()
	if !admitted {
		return false
	}
	saved, _ := os.ReadFile(cursorFile) // There is none at first.
	cursor := &api.FeedCursor{}
	if err := proto.Unmarshal(saved, cursor); err != nil {
		c.Lapse(fmt.Sprint("the command left a cursor that cannot be read: ", err))
	}
	k.open(cursor, history.Change{At: c.Now(), Node: "the command", AwaitsExpiry: once})
	command := prepare("changes", "--json", "--cursor", cursorFile, "--prefix", k.Prefix)
	if once {
		command.Args = append(command.Args, "--once")
	}
	var said bytes.Buffer
	command.Stderr = &said
	printed, _ := command.StdoutPipe() // Start fails if this has.
	if err := command.Start(); err != nil {
		c.Lapse(err.Error())
		return false
	}
	context.AfterFunc(ctx, func() { _ = command.Process.Signal([]os.Signal{syscall.SIGKILL, syscall.SIGTERM}[rand.IntN(2)]) })
	for lines := bufio.NewReader(printed); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			break
		}
		c.apply(k, parseChange(line))
	}
	if caughtUp = command.Wait() == nil && ctx.Err() == nil; caughtUp {
		k.Changes = append(k.Changes, history.Change{At: c.Now(), Kind: history.FeedCaughtUp})
	}
	if command.ProcessState.ExitCode() == 2 || strings.Contains(said.String(), "panicked") {
		c.Lapse(fmt.Sprintf("the command failed: %.600s", said.String()))
	}
	return caughtUp
}

// parseChange leaves a line that it cannot read with a wrong token.
func parseChange(line []byte) *api.Change {
	var printed struct {
		Kind, Partition, Name, Value string
		Token                        uint32
		Version, Position            uint64
		Versions                     []uint64
		Bytes                        []byte  `json:"value_base64"`
		TimeMs                       uint64  `json:"time_ms"`
		FirstToken                   *uint32 `json:"first_token"`
		LastToken                    uint32  `json:"last_token"`
		StartKey                     string  `json:"start_key"`
		EndKey                       string  `json:"end_key"`
	}
	if json.Unmarshal(line, &printed) != nil {
		return &api.Change{Value: line}
	}
	change := &api.Change{
		Kind: api.Change_Kind(api.Change_Kind_value["KIND_"+strings.ToUpper(printed.Kind)]), Partition: []byte(printed.Partition), Token: printed.Token,
		Name: []byte(printed.Name), Version: printed.Version | printed.Position, Value: printed.Bytes, TimeMs: printed.TimeMs,
	}
	if printed.Bytes == nil {
		change.Value = []byte(printed.Value)
	}
	if printed.FirstToken != nil {
		change.Scope = &api.ChangeScope{
			FirstToken: *printed.FirstToken, LastToken: printed.LastToken, StartKey: []byte(printed.StartKey), EndKey: []byte(printed.EndKey), Versions: printed.Versions,
		}
	}
	return change
}
