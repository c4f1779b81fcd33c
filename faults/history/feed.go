package history

import (
	"math"

	"github.com/zeebo/xxh3"
)

// TokenOf returns a room's token, as the protocol defines it.
func TokenOf(room string) uint32 { return uint32(xxh3.HashString(room) >> 32) }

// A Feed is all that one consumer of the change feed applied to its copy, in order.
type Feed struct {
	Name, Prefix  string
	Slice, Slices uint32 `json:",omitempty"`
	Changes       []Change
	// If set, its members share the changes, and keep no copy.
	Group *Group `json:",omitempty"`
}

// A Group is what the members of a consumer group did with their batches.
type Group struct {
	Log     string `json:",omitempty"` // The only one that it gets, if any.
	FromNow bool   `json:",omitempty"`
	// When the first member asked to join, and when any got its first batch.
	Asked, Started Time
	// When its lag showed that it had acknowledged the last write, or Never.
	Finished Time
	Batches  []GroupBatch
}

// A GroupBatch is named in its changes by its place.
type GroupBatch struct {
	Member           int // A new one for each call.
	Joined, Received Time
	Acknowledged     Time // When that was sent, or Never.
	Confirmed        bool
}

// A Change is one of the protocol's, or a step in the consumer's own life.
type Change struct {
	At     Time
	Kind   ChangeKind
	Room   string `json:",omitempty"`
	Item   Item   `json:",omitzero"`
	TimeMs uint64 `json:",omitempty"`
	Scope  *Scope `json:",omitempty"` // With neither this nor a room, it concerns every room.

	Batch int `json:",omitempty"` // In a group.

	// Of an opening.
	Node         string `json:",omitempty"`
	AwaitsExpiry bool   `json:",omitempty"`
}

// A Scope is some keys of the rooms in a range of tokens.
type Scope struct {
	FirstToken, LastToken uint32
	StartKey, EndKey      string   `json:",omitempty"`
	Versions              []uint64 `json:",omitempty"`
}

// Everything is the scope of every key.
var Everything = Scope{LastToken: math.MaxUint32}

// A ChangeKind is mostly one of the protocol's.
type ChangeKind string

const (
	KeyPut           ChangeKind = "put"
	KeyDeleted       ChangeKind = "deleted"
	KeysDropped      ChangeKind = "keys_dropped"
	KeysKept         ChangeKind = "keys_kept"
	RecordAdded      ChangeKind = "record"
	RecordReplaced   ChangeKind = "replaced"
	RecordErased     ChangeKind = "erased"
	LogTrimmed       ChangeKind = "trimmed"
	PartitionDropped ChangeKind = "partition_dropped"
	CopyReset        ChangeKind = "reset"
	RecordsMissed    ChangeKind = "missed"

	CopyEmptied  ChangeKind = "emptied" // By the consumer, which has no cursor.
	FeedOpened   ChangeKind = "opened"
	FeedCaughtUp ChangeKind = "caught up" // No shard is behind. Only a few are recorded.
	CopyFinished ChangeKind = "finished"  // It has caught up since the last write.
)
