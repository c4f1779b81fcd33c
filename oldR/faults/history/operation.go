// Package history is the record of a run: all that clients sent and received, and what was being
// done to the cluster meanwhile. The checks see nothing else.
package history

import (
	"math"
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

	ID        string     `json:",omitempty"`
	Guards    []Guard    `json:",omitempty"`
	Mutations []Mutation `json:",omitempty"`
}

// IsWrite tells writes from gets, scans and reads.
func (r *Request) IsWrite() bool { return len(r.Mutations) > 0 }

// A Guard wants a key at a version, or absent if that is 0.
type Guard struct {
	Key     string
	Version uint64
}

// A Mutation changes one key or log. No two in a room have the same Value.
type Mutation struct {
	Kind   Kind
	Name   string
	Value  string `json:",omitempty"`
	Delta  int64  `json:",omitempty"`
	Before uint64 `json:",omitempty"`
}

// TakesVersion reports whether the mutation draws a number from the shard's counter.
func (m Mutation) TakesVersion() bool {
	return m.Kind == Put || m.Kind == Increment || m.Kind == Append
}

// An Outcome is what one attempt told the client.
type Outcome string

const (
	Done       Outcome = "done"
	Rejected   Outcome = "rejected" // A failed guard or increment: final, and kept under the request id.
	NotApplied Outcome = "not applied"
	Unknown    Outcome = "unknown"
)

// The reasons for errors that the checks tell apart.
const (
	GuardFailed = "GUARD_FAILED"
	NotACounter = "NOT_A_COUNTER"
	ExpiredID   = "EXPIRED_REQUEST_ID"
	FutureID    = "FUTURE_REQUEST_ID"
	Invalid     = "INVALID"
)

// An Attempt is one sending of a request, and its reply.
type Attempt struct {
	Node           string
	Streamed       bool `json:",omitempty"`
	Sent, Received Time
	Outcome        Outcome
	Reason         string `json:",omitempty"`

	Items         []Item `json:",omitempty"`
	More          bool   `json:",omitempty"`
	Next          string `json:",omitempty"`
	TrimmedBefore uint64 `json:",omitempty"`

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
}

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
	TrimmedBefore uint64 `json:",omitempty"`
	Records       []Item `json:",omitempty"`
}
