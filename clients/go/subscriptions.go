package flotilla

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"
)

// unreadBytes is how much a set keeps for its reader. Past that, each subscription that gets an event
// is paused, so that it holds up no other set. They are resumed in turn, at the reader's pace, and each
// may then add its share of as much again, or others could always get there first.
const unreadBytes = 4 << 20

const maxNameBytes = 1 << 10

// Of says what a [Target] names.
type Of uint8

const (
	OfLog Of = iota
	OfKey
	OfPrefix
)

// FromNow, as [Target.From], asks only for what is appended from now on.
const FromNow = math.MaxUint64 - 1

// Any position from endOfLog on means the same, and so does the largest whole number that JavaScript holds.
const endOfLog, largestSafeNumber = 1 << 62, 1<<53 - 1

// A Target is a log to follow, or a key or prefix to watch.
type Target struct {
	Partition, Name string
	From            uint64 // Of a log: the first position wanted, or [FromNow].
	Of              Of
	Edits           bool // Of a log: also deliver erased records and markers.
}

// An EventKind says which of an [Event]'s fields are set.
type EventKind uint8

const (
	// Appended has a Record.
	Appended EventKind = iota + 1
	// Trimmed says that any records that were still to come from below Before are gone.
	Trimmed
	// Changed has an Item.
	Changed
	// KeyAbsent says that the Item's key is deleted, dropped or expired, or never was.
	KeyAbsent
	// PrefixAbsent says that every key that starts with the Item's key has been dropped.
	PrefixAbsent
	// Reset says to forget all of a prefix's keys, since its whole state follows.
	Reset
	// CaughtUp follows all that was acknowledged before the subscription began, or last resumed.
	CaughtUp
	// Ended has an Err, and is the last. The subscription was refused for good, or no node has
	// served it for the client's timeout.
	Ended
	// Rewound has a [*ForeignPositionError] as its Err. Records that have been given may have been lost in a
	// recovery, so forget those from its ResumeFrom on. The log is followed again from there.
	Rewound
)

// An Event is news for one subscription. Each one's events come in order.
type Event struct {
	Subscription *Subscription
	Kind         EventKind
	Record       Record
	Item         Item
	Before       uint64
	Err          error
}

func (e *Event) bytes() int { return 192 + len(e.Record.Value) + len(e.Item.Key) + len(e.Item.Value) }

// Subscriptions is any number of subscriptions with one queue of events, and no goroutine for each.
// All of a client's sets share one stream to each node, and carry on by themselves after a failover.
type Subscriptions struct {
	hub   *hub
	ready chan struct{}
	// The hub's lock guards the rest.
	events []Event
	bytes  int
	paused []pause
	freed  int // Bytes that the reader has taken, and no pause has been ended for.
}

type pause struct {
	subscription *Subscription
	bytes        int // Of the event that found no room.
}

// A Subscription is one member of a set. The hub's lock guards its fields.
type Subscription struct {
	set *Subscriptions
	// Its From is one past everything that has been queued. A watch with 0 has no cursor.
	target     Target
	epochStart uint64 // The history of that cursor.
	// Of a log: one past its last record, or where it started. A restore may yet fill the positions from here on.
	wanted   uint64
	stream   *subscribeStream
	id       uint64
	unserved time.Duration // Since when, on the hub's clock, or 0 after an event.
	cutShort time.Duration // When it first failed amid its state, or 0 once it has caught up.
	credit   int32         // What is left of its share of bytes since it was resumed.
	shard    uint32
	place    stage
	failures uint8 // Since its last event.
	// A prefix's state, or what a resumed watch lacks of it, is taken whole, since after a pause it would begin again.
	takesState bool
}

// Subscriptions returns an empty set.
func (c *Client) Subscriptions() *Subscriptions {
	return &Subscriptions{hub: &c.hub, ready: make(chan struct{}, 1)}
}

// Add begins a subscription. It lasts until it is cancelled or has [Ended].
func (s *Subscriptions) Add(target Target) *Subscription {
	if target.Of != OfLog {
		target.From = 0
	} else if target.From >= endOfLog || target.From == largestSafeNumber {
		target.From = FromNow
	}
	added := &Subscription{set: s, target: target, wanted: max(target.From, 1)}
	s.hub.locked(func() {
		// A node would end the stream, which others share, for a far longer one.
		if len(target.Partition) > maxNameBytes || len(target.Name) > maxNameBytes {
			added.end(fmt.Errorf("%w: a name may have %d bytes", ErrInvalid, maxNameBytes))
		} else {
			s.hub.resume(added)
		}
	})
	return added
}

// Partition and Name are those of its [Target].
func (s *Subscription) Partition() string { return s.target.Partition }
func (s *Subscription) Name() string      { return s.target.Name }

// Cancel ends it. [Subscriptions.Next] gives none of its events after that.
func (s *Subscription) Cancel() {
	s.set.hub.locked(func() {
		s.detach()
		s.place = cancelled
	})
}

// Next waits for an event. It fails only with the end of ctx or of the client.
func (s *Subscriptions) Next(ctx context.Context) (Event, error) {
	for ctx.Err() == nil {
		if event, found := s.pop(); found {
			return event, nil
		}
		select {
		case <-s.ready:
		case <-ctx.Done():
		case <-s.hub.client.ctx.Done():
			return Event{}, fmt.Errorf("flotilla: follow: %w", ErrClosed)
		}
	}
	return Event{}, fmt.Errorf("flotilla: follow: %w", ctx.Err())
}

func (s *Subscriptions) pop() (Event, bool) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	for len(s.events) > 0 {
		event := s.events[0]
		s.events[0], s.events, s.bytes = Event{}, s.events[1:], s.bytes-event.bytes()
		s.freed += event.bytes()
		s.endPauses()
		if event.Subscription.place != cancelled {
			if len(s.events) > 0 {
				signal(s.ready) // For another goroutine that waits.
			}
			return event, true
		}
	}
	s.events, s.paused = nil, nil
	return Event{}, false
}

func (s *Subscriptions) endPauses() {
	for share := unreadBytes / max(len(s.paused), 1); len(s.paused) > 0; {
		subscription, credit := s.paused[0].subscription, max(share, s.paused[0].bytes)
		if s.freed < credit && len(s.events) > 0 {
			return
		}
		if s.paused = s.paused[1:]; subscription.place == resting {
			s.freed, subscription.credit = s.freed-credit, int32(credit)
			s.hub.resume(subscription)
		}
	}
	s.freed = 0
}

// offer queues an event, and reports whether there was room. If not, the subscription is paused.
func (s *Subscription) offer(event Event) bool {
	set, room := s.set, unreadBytes
	if s.credit > 0 {
		room *= 2
	}
	// Each resumption brings one CaughtUp, so refusing those would only bring more.
	if set.bytes >= room && event.Kind != Ended && event.Kind != Rewound && event.Kind != CaughtUp && !s.takesState {
		s.detach()
		place := len(set.paused)
		if s.credit > 0 { // It has not had its turn.
			place = 0
		}
		set.paused = slices.Insert(set.paused, place, pause{s, event.bytes()})
		return false
	}
	s.credit = max(s.credit-int32(event.bytes()), 0)
	event.Subscription = s
	set.events, set.bytes = append(set.events, event), set.bytes+event.bytes()
	s.takesState = event.Kind == Reset || s.target.Of == OfPrefix && s.place == catchingUp && event.Kind != CaughtUp
	if event.Kind != Reset { // A node sends that before it has read anything.
		s.failures, s.unserved = 0, 0
	}
	if event.Kind == CaughtUp {
		s.cutShort = 0
	}
	signal(set.ready)
	return true
}

// passRecord moves its cursor past a record that has been queued.
func (s *Subscription) passRecord(position, epochStart uint64) {
	s.pass(position, epochStart)
	s.wanted = position + 1
}

// pass moves its cursor to a version that it has been given everything up to, unless that is behind.
func (s *Subscription) pass(through, epochStart uint64) {
	if s.target.From == FromNow {
		s.wanted = through + 1
	}
	if s.target.From == FromNow || through >= s.target.From {
		s.target.From, s.epochStart = through+1, epochStart
	}
}
