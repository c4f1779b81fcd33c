package history

// A Subscription is one consumer of a log, key or prefix. It is added again, on any stream, whenever it has ended.
type Subscription struct {
	Room, Name string
	Of         Subject
	Edits      bool `json:",omitempty"`
	Events     []Event
}

// A Subject is what a subscription is of.
type Subject string

const (
	OfLog    Subject = "log"
	OfKey    Subject = "key"
	OfPrefix Subject = "prefix"
)

// An Event is something that a subscription was told, or its adding.
type Event struct {
	At     Time
	Kind   EventKind
	Item   Item   `json:",omitzero"` // Only the name, for an absence.
	TimeMs uint64 `json:",omitempty"`
	// For an adding, the first position wanted. Otherwise the trim mark, or the version that it has been given all up to.
	Number uint64 `json:",omitempty"`
	Node   string `json:",omitempty"`
	Reason string `json:",omitempty"`
}

// An EventKind is mostly one of the protocol's.
type EventKind string

const (
	Added        EventKind = "added"
	AddedFromNow EventKind = "added from now"
	Delivered    EventKind = "delivered" // A record, or a key's value.
	Trimmed      EventKind = "trimmed"
	NoKey        EventKind = "absent"
	NoKeys       EventKind = "absent prefix"
	Reset        EventKind = "reset"
	CaughtUp     EventKind = "caught up"
	Progress     EventKind = "progress"
	Heard        EventKind = "heard" // Its stream gave a sign of life. Only a few are recorded.
	Ended        EventKind = "ended"
)
