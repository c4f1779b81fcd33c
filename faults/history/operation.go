// Package history is the record of a run: all that clients sent and received, and what was being
// done to the cluster meanwhile. The checks see nothing else.
package history

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"
)

// Time is counted from the start of the run, on the recorder's monotonic clock.
type Time = time.Duration

// Never is later than everything.
const Never Time = math.MaxInt64

// A Kind is a call of the API.
type Kind string

const (
	Get       Kind = "get"
	Scan      Kind = "scan"
	Read      Kind = "read"
	Put       Kind = "put"
	Delete    Kind = "delete"
	Increment Kind = "increment"
	Append    Kind = "append"
	Trim      Kind = "trim"
	MaxAge    Kind = "max-age"
	Batch     Kind = "batch"

	ReadLog  Kind = "read-log"
	ListLogs Kind = "list-logs"
	BatchIf  Kind = "batch-if"

	// Only in batches.
	Erase         Kind = "erase"
	Replace       Kind = "replace"
	AppendAt      Kind = "append-at"
	DropLog       Kind = "drop-log"
	DropKeys      Kind = "drop-keys"
	DropPartition Kind = "drop-partition"
)

// A Request is one call to one partition, here called a room.
// A write other than a batch has one mutation and at most one guard.
type Request struct {
	Room string
	Kind Kind

	Name  string `json:",omitempty"` // A get's key, a scan's prefix or a read's log.
	Start string `json:",omitempty"`
	End   string `json:",omitempty"` // Empty for a scan without an end.
	// A read goes forward from Position, or else backward from it. Backward from 0 means the latest.
	Forward  bool   `json:",omitempty"`
	Position uint64 `json:",omitempty"`
	Limit    int    `json:",omitempty"`
	Reverse  bool   `json:",omitempty"` // Of a scan.
	// Only for ReadLog. SinceMs goes forward from a time.
	SinceMs uint64 `json:",omitempty"`
	Edits   bool   `json:",omitempty"`

	ID        string     `json:",omitempty"`
	Guards    []Guard    `json:",omitempty"`
	Mutations []Mutation `json:",omitempty"`
}

// IsWrite tells writes from gets, scans and reads.
func (r *Request) IsWrite() bool { return len(r.Mutations) > 0 }

// ReadsLog tells the two calls that return records from those that return keys or names.
func (r *Request) ReadsLog() bool { return r.Kind == Read || r.Kind == ReadLog }

// A Guard wants a key at a version, or absent if that is 0, unless it has a Test.
type Guard struct {
	Key     string
	Version uint64
	Test    Test `json:",omitempty"`
}

// A Test is a kind of guard that only BatchIf has.
type Test string

const (
	Exists Test = "exists"
	Absent Test = "absent"
	EndsAt Test = "ends-at" // Key is a log, and Version its end.
)

// A Mutation changes one key or log. No two in a room have the same Value.
type Mutation struct {
	Kind   Kind
	Name   string
	Value  string        `json:",omitempty"`
	Delta  int64         `json:",omitempty"`
	Before uint64        `json:",omitempty"`
	Target uint64        `json:",omitempty"` // The position to erase or replace.
	TimeMs uint64        `json:",omitempty"`
	TTL    time.Duration `json:",omitempty"` // Of a put.
}

// TakesVersion reports whether the mutation is answered with a new number from the shard's counter.
func (m Mutation) TakesVersion() bool {
	return m.Kind != Delete && m.Kind != Trim && m.Kind != MaxAge
}

// Appends reports whether the mutation adds data to the end of a log.
func (m Mutation) Appends() bool { return m.Kind == Append || m.Kind == AppendAt }

// Edits reports whether the mutation changes a record, and adds a marker.
func (m Mutation) Edits() bool { return m.Kind == Erase || m.Kind == Replace }

// Marker is what an edit that was given this position leaves at the end of the log.
func (m Mutation) Marker(position uint64) Item {
	marker := Item{Name: m.Name, Version: position, Form: Erasure, Target: m.Target}
	if m.Kind == Replace {
		marker.Form = Replacement
	}
	return marker
}

// Removes reports whether the mutation deletes the key.
func (m Mutation) Removes(key string) bool {
	return m.Kind == Delete && m.Name == key || m.Kind == DropKeys && strings.HasPrefix(key, m.Name) || m.Kind == DropPartition
}

// An Outcome is what one attempt told the client.
type Outcome string

const (
	Done       Outcome = "done"
	Rejected   Outcome = "rejected" // A failed guard or mutation: final, and kept under the request id.
	NotApplied Outcome = "not applied"
	Unknown    Outcome = "unknown"
)

// The reasons for errors that the checks tell apart.
const (
	GuardFailed  = "GUARD_FAILED"
	NotACounter  = "NOT_A_COUNTER"
	NoSuchRecord = "NO_SUCH_RECORD"
	OutOfOrder   = "TIME_OUT_OF_ORDER"
	ExpiredID    = "EXPIRED_REQUEST_ID"
	FutureID     = "FUTURE_REQUEST_ID"
	Invalid      = "INVALID"
)

// An Attempt is one sending of a request, and its reply.
type Attempt struct {
	Node           string
	Streamed       bool `json:",omitempty"`
	ByGateway      bool `json:",omitempty"`
	AmongMany      bool `json:",omitempty"` // In one ReadMany with other rooms' reads.
	Sent, Received Time
	Outcome        Outcome
	Reason         string `json:",omitempty"`

	Items         []Item   `json:",omitempty"`
	More          bool     `json:",omitempty"`
	Next          string   `json:",omitempty"`
	TrimmedBefore uint64   `json:",omitempty"`
	TimesMs       []uint64 `json:",omitempty"` // One for each record.
	End           *uint64  `json:",omitempty"`
	Names         []string `json:",omitempty"`

	Effects      []Effect `json:",omitempty"` // One for each mutation.
	Shard        uint32   `json:",omitempty"`
	Term         uint64   `json:",omitempty"`
	Leader       uint32   `json:",omitempty"` // Who acknowledged the write, or whom to try instead.
	FailedGuard  int      `json:",omitempty"`
	FoundVersion uint64   `json:",omitempty"`
}

// IsAnswer reports whether the attempt learned the request's outcome.
func (a *Attempt) IsAnswer() bool { return a.Outcome == Done || a.Outcome == Rejected }

// An Item is a key with its value and version, or a record with its log's name and its position.
type Item struct {
	Name    string
	Value   string
	Version uint64
	Form    Form   `json:",omitempty"`
	Target  uint64 `json:",omitempty"` // Of a marker.
}

func (item Item) String() string {
	if item.Form == Data {
		return fmt.Sprintf("{%s %s %d}", item.Name, item.Value, item.Version)
	}
	return fmt.Sprintf("{%s %s%s %d, of %d}", item.Name, item.Form, item.Value, item.Version, cmp.Or(item.Target, item.Version))
}

// A Form tells data from what edits leave in a log.
type Form string

const (
	Data        Form = ""
	Erased      Form = "ERASED"
	Erasure     Form = "ERASURE"
	Replacement Form = "REPLACEMENT"
)

// An Effect is a mutation's version, position or trim mark, and for an increment the sum.
type Effect struct {
	Version uint64
	Counter int64 `json:",omitempty"`
}

// An Operation is a request and all its attempts, which may overlap.
type Operation struct {
	Client int
	Shard  uint32 // As the client worked it out.
	Request
	Attempts []Attempt
}

// Answer returns the first attempt to learn the outcome, or nil.
func (op *Operation) Answer() *Attempt {
	var first *Attempt
	for i := range op.Attempts {
		if a := &op.Attempts[i]; a.IsAnswer() && (first == nil || a.Received < first.Received) {
			first = a
		}
	}
	return first
}

// Success returns the operation's answer if that is Done, and otherwise nil.
func (op *Operation) Success() *Attempt {
	if answer := op.Answer(); answer != nil && answer.Outcome == Done {
		return answer
	}
	return nil
}

// Earliest is the soonest that the operation can have taken effect: Never, if every attempt was refused.
func (op *Operation) Earliest() Time {
	start := Never
	for i := range op.Attempts {
		if a := &op.Attempts[i]; a.Outcome != NotApplied {
			start = min(start, a.Sent)
		}
	}
	return start
}

// A Follow is one call of that name, until it failed or was hung up.
type Follow struct {
	Room, Log, Node string
	From            uint64
	Sent            Time
	Replies         []FollowReply
}

// A FollowReply is one message of a Follow.
type FollowReply struct {
	Received      Time
	TrimmedBefore uint64   `json:",omitempty"`
	Records       []Item   `json:",omitempty"`
	TimesMs       []uint64 `json:",omitempty"`
}

// A Listing is every page of one walk through the partitions with a prefix.
type Listing struct {
	Prefix         string
	Sent, Received Time
	Names          []string
	Whole          bool // It came to its last page.
}
