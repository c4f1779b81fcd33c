package flotilla

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// FeedOptions say what [Client.Changes] gives. The zero value asks for everything.
type FeedOptions struct {
	// Cursor is from [ChangeBatch.Cursor], or is several of them joined. With none, begin with an empty copy.
	Cursor []byte
	// Prefix limits the feed to the partitions whose names begin with it.
	Prefix string
	// Slice is this consumer's number, from 0, among the Slices that share the shards.
	Slice, Slices uint32
	// AwaitsExpiry counts a shard as behind until what had expired has been announced too. That reads the
	// whole of each shard that has TTLs or maximum ages, so it is for consumers that run only now and then.
	AwaitsExpiry bool
}

// A ChangeKind says what to do with a [Change]. Ignore one that you do not know.
type ChangeKind int32

const (
	// KeyPut sets the key Name to Value, at Version.
	KeyPut = ChangeKind(pb.Change_KIND_PUT)
	// KeyDeleted removes the key Name.
	KeyDeleted = ChangeKind(pb.Change_KIND_DELETED)
	// KeysDropped removes the partition's keys that begin with Name.
	KeysDropped = ChangeKind(pb.Change_KIND_KEYS_DROPPED)
	// KeysKept removes each key that [Scope.Removes] names.
	KeysKept = ChangeKind(pb.Change_KIND_KEYS_KEPT)
	// RecordAppended sets the record of the log Name, at the position Version, to Value and Time.
	RecordAppended = ChangeKind(pb.Change_KIND_RECORD)
	// RecordReplaced sets that record's Value, if you have it.
	RecordReplaced = ChangeKind(pb.Change_KIND_REPLACED)
	// RecordErased removes that record.
	RecordErased = ChangeKind(pb.Change_KIND_ERASED)
	// LogTrimmed removes the log's records before the position Version. They were trimmed, dropped or expired.
	LogTrimmed = ChangeKind(pb.Change_KIND_TRIMMED)
	// PartitionDropped removes the partition's keys and records from before Version.
	PartitionDropped = ChangeKind(pb.Change_KIND_PARTITION_DROPPED)
	// ScopeReset removes all keys and records with the Scope's tokens. What exists there follows.
	ScopeReset = ChangeKind(pb.Change_KIND_RESET)
	// RecordsMissed tells a group that the log's records before the position Version may have gone before it got
	// them. With no Name, that is true of all the partition's logs.
	RecordsMissed = ChangeKind(pb.Change_KIND_MISSED)
)

// A Change says what was so at one moment, so applying it twice does no harm.
type Change struct {
	Kind      ChangeKind
	Partition string
	Token     uint32 // The partition's. Keep it with each key and record.
	Name      string
	Version   uint64 // For a log, a position.
	Value     []byte
	Time      time.Time
	Scope     *Scope // Only for KeysKept and ScopeReset, which name no partition.
}

// A Scope is a range of tokens, both ends included, and within those a range of keys.
type Scope struct {
	FirstToken, LastToken uint32
	StartKey, EndKey      string   // The end is not included, and is empty if there is none.
	Versions              []uint64 // In rising order.
}

// Removes reports whether a key that you have is gone.
func (s *Scope) Removes(token uint32, key string, version uint64) bool {
	_, isKept := slices.BinarySearch(s.Versions, version)
	return !isKept && s.FirstToken <= token && token <= s.LastToken && s.StartKey <= key && (s.EndKey == "" || key < s.EndKey)
}

// A ChangeBatch is applied in order, before its cursor is saved.
type ChangeBatch struct {
	Changes []Change
	// ShardsBehind is 0 once the feed has given every change that was acknowledged before it was opened.
	ShardsBehind int

	moved *pb.FeedCursor
	steps []step
}

// A step moves one shard's part of a cursor.
type step struct {
	shard    uint32
	position []byte
}

func latest(steps []step) map[uint32][]byte {
	shards := make(map[uint32][]byte)
	for _, s := range steps {
		shards[s.shard] = s.position
	}
	return shards
}

// Cursor covers this batch and those before it. It takes time for each shard, so call it only when you save it.
func (b ChangeBatch) Cursor() []byte { return marshalCursor(b.moved, latest(b.steps)) }

// Moved has a cursor for each shard that this batch has moved. Keep each shard's latest, and join them to resume.
func (b ChangeBatch) Moved() map[uint32][]byte {
	cursors := make(map[uint32][]byte, len(b.moved.GetShards()))
	for shard, position := range b.moved.GetShards() {
		cursors[shard] = marshalCursor(b.moved, map[uint32][]byte{shard: position})
	}
	return cursors
}

func marshalCursor(of *pb.FeedCursor, shards map[uint32][]byte) []byte {
	encoded, _ := proto.Marshal(&pb.FeedCursor{ClusterId: of.ClusterId, Prefix: of.Prefix, Shards: shards}) // Only text can fail.
	return encoded
}

// Changes yields all that the cluster holds, and then each change, until ctx ends. A batch, if only an
// empty one, comes about every second. docs/using/changes.md says what is promised.
//
// It goes through one node, and carries on through another if that fails. It ends with an error if it is
// refused for good, or no node has served it for the client's timeout.
func (c *Client) Changes(ctx context.Context, options FeedOptions) iter.Seq2[ChangeBatch, error] {
	options.Cursor = bytes.Clone(options.Cursor) // It is read only when the sequence is.
	return func(yield func(ChangeBatch, error) bool) {
		ctx, cancel := c.untilClosed(ctx)
		defer cancel()
		f := &feed{anyNode: anyNode{client: c, first: int(options.Slice), heard: time.Now()}, yield: yield, request: &pb.ChangesRequest{
			Cursor: &pb.FeedCursor{}, Prefix: []byte(options.Prefix),
			Slice: options.Slice, Slices: max(options.Slices, 1), AwaitsExpiry: options.AwaitsExpiry,
		}}
		if proto.Unmarshal(options.Cursor, f.request.Cursor) != nil || (len(options.Cursor) > 0 && f.request.Cursor.ClusterId == 0) {
			yield(ChangeBatch{}, fmt.Errorf("%w: the cursor is not one that a feed returned", ErrInvalid))
		} else if err := f.run(ctx, f.readFrom); err != nil {
			yield(ChangeBatch{}, fmt.Errorf("flotilla: changes: %w", err))
		}
	}
}

type feed struct {
	anyNode
	request *pb.ChangesRequest // With the cursor, as far as it has got.
	yield   func(ChangeBatch, error) bool
	// They add up to that cursor. None is ever changed, so each batch can keep those up to its own.
	steps []step
}

func (f *feed) advance(moved *pb.FeedCursor) {
	proto.Merge(f.request.Cursor, moved)
	if len(f.steps) == 0 || len(f.steps) > 2*len(f.request.Cursor.Shards) {
		f.steps, moved = nil, f.request.Cursor
	}
	for shard, position := range moved.GetShards() {
		// Those of other slices would undo their progress, when the cursors are next joined.
		if shard%f.request.Slices == f.request.Slice {
			f.steps = append(f.steps, step{shard, position})
		}
	}
}

func (f *feed) readFrom(ctx context.Context, addr string, toConnect time.Duration) *pb.Error {
	line, err := f.client.dialWatched(ctx, addr, toConnect)
	if err != nil {
		return unanswered(err)
	}
	defer line.close()
	call, err := pb.NewFeedClient(line.conn).Changes(line.ctx, proto.CloneOf(f.request))
	for isServed := false; err == nil; {
		var reply *pb.ChangesReply
		if reply, err = call.Recv(); err != nil {
			break
		}
		if err := f.hear(reply.RoutesVersion, reply.Epoch); err != nil {
			return unanswered(err)
		}
		f.advance(reply.Cursor)
		line.isIdle.Store(true)
		if !f.yield(ChangeBatch{toChanges(reply.Changes), int(reply.ShardsBehind), reply.Cursor, f.steps}, nil) {
			return nil
		}
		line.isIdle.Store(false)
		if reply.ShardsBehind == 0 {
			f.refused = time.Time{}
		}
		// A node that reaches no leader sends heartbeats too, until it gives up.
		if isServed = isServed || reply.ShardsBehind == 0 || len(reply.Cursor.GetShards()) > 0; isServed {
			f.heard = time.Now()
		}
	}
	return line.failure(call, err)
}

func toChanges(wire []*pb.Change) []Change {
	changes := make([]Change, len(wire))
	for i, w := range wire {
		changes[i] = Change{Kind: ChangeKind(w.Kind), Partition: string(w.Partition), Token: w.Token, Name: string(w.Name), Version: w.Version, Value: w.Value}
		if s := w.Scope; s != nil {
			changes[i].Scope = &Scope{s.FirstToken, s.LastToken, string(s.StartKey), string(s.EndKey), s.Versions}
		} else if w.TimeMs > 0 {
			changes[i].Time = time.UnixMilli(int64(w.TimeMs))
		}
	}
	return changes
}
