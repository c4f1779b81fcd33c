package flotilla

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// Absent is the version of a key that does not exist.
const Absent = 0

const maxBatchOperations = 4096

// A Batch changes one partition, all or nothing. Its guards are checked first, and then its
// mutations are applied in order.
type Batch struct {
	// ID is from [NewRequestID], or zero for a new one. Batches with the same id take effect at most once, and
	// get the same answer, for 10 minutes by default. A different batch with the same id is refused.
	//
	// If you repeat a write whose outcome was unknown, it stays unknown until you get success,
	// ErrGuardFailed, ErrNotACounter, ErrCounterOverflow, ErrNoSuchRecord or ErrTimeOutOfOrder.
	ID        uuid.UUID
	Guards    []Guard
	Mutations []Mutation
}

// A Guard holds if the key is at the version, which may be [Absent]. [Exists], [Below] and [LogEndsAt] make other kinds.
type Guard struct {
	Key     string
	Version uint64
	kind    guardKind
	bound   int64
}

type guardKind int

const (
	atVersion guardKind = iota
	exists
	logEndsAt
	below
)

// Exists holds if the key does, at any version.
func Exists(key string) Guard { return Guard{Key: key, kind: exists} }

// LogEndsAt holds if the log's [Page.End] is still end. 0 is a log with no record.
func LogEndsAt(log string, end uint64) Guard { return Guard{Key: log, Version: end, kind: logEndsAt} }

// Below holds if the key is absent, or holds a number below bound. Numbers are decimal text, as [Increment]
// stores them, and any other value fails with [ErrNotACounter]. Every position and version fits in an int64.
func Below(key string, bound int64) Guard { return Guard{Key: key, kind: below, bound: bound} }

func (g Guard) condition() *pb.Condition {
	condition := &pb.Condition{Name: []byte(g.Key), Kind: &pb.Condition_Version{Version: g.Version}}
	switch g.kind {
	case exists:
		condition.Kind = &pb.Condition_Exists{Exists: true}
	case logEndsAt:
		condition.Kind = &pb.Condition_LogEndsAt{LogEndsAt: g.Version}
	case below:
		condition.Kind = &pb.Condition_Below{Below: g.bound}
	}
	return condition
}

// call uses BatchIf only for the guards that need it.
func (b Batch) call(partition string) *pb.Call {
	mutations := make([]*pb.Mutation, len(b.Mutations))
	for i, mutation := range b.Mutations {
		mutations[i] = mutation.encoded
	}
	if slices.ContainsFunc(b.Guards, func(guard Guard) bool { return guard.kind != atVersion }) {
		request := &pb.BatchIfRequest{Partition: []byte(partition), RequestId: b.ID[:], Mutations: mutations}
		for _, guard := range b.Guards {
			request.Conditions = append(request.Conditions, guard.condition())
		}
		return &pb.Call{Request: &pb.Call_BatchIf{BatchIf: request}}
	}
	request := &pb.BatchRequest{Partition: []byte(partition), RequestId: b.ID[:], Mutations: mutations}
	for _, guard := range b.Guards {
		request.Guards = append(request.Guards, &pb.Guard{Key: []byte(guard.Key), Version: guard.Version})
	}
	return &pb.Call{Request: &pb.Call_Batch{Batch: request}}
}

// A Mutation is one step of a [Batch]. Each means the same as the [Client] method of its name.
type Mutation struct {
	encoded *pb.Mutation
	invalid error // Why it cannot be sent.
}

// An Effect is what one [Mutation] did.
type Effect struct {
	Version uint64 // A key's new version, a record's or a marker's position, or a log's trim mark.
	Counter int64  // After an increment.
}

// Put copies value, since an attempt may outlive the call that made it.
func Put(key string, value []byte) Mutation {
	return Mutation{encoded: &pb.Mutation{Name: []byte(key), Kind: &pb.Mutation_Put{Put: bytes.Clone(value)}}}
}

// PutWithTTL is [Client.PutWithTTL] for a batch.
func PutWithTTL(key string, value []byte, ttl time.Duration) Mutation {
	millis, err := milliseconds(ttl)
	put := &pb.PutWithTtl{Value: bytes.Clone(value), TtlMs: millis}
	return Mutation{encoded: &pb.Mutation{Name: []byte(key), Kind: &pb.Mutation_PutWithTtl{PutWithTtl: put}}, invalid: err}
}

// Delete is [Client.Delete] for a batch.
func Delete(key string) Mutation {
	return Mutation{encoded: &pb.Mutation{Name: []byte(key), Kind: &pb.Mutation_Delete{Delete: true}}}
}

// Increment is [Client.Increment] for a batch.
func Increment(key string, delta int64) Mutation {
	return Mutation{encoded: &pb.Mutation{Name: []byte(key), Kind: &pb.Mutation_Increment{Increment: delta}}}
}

// Append copies record, like [Put].
func Append(log string, record []byte) Mutation {
	return Mutation{encoded: &pb.Mutation{Name: []byte(log), Kind: &pb.Mutation_Append{Append: bytes.Clone(record)}}}
}

// AppendAt is [Client.AppendAt] for a batch.
func AppendAt(log string, record []byte, at time.Time) Mutation {
	dated := &pb.AppendAt{Record: bytes.Clone(record), TimeMs: uint64(max(at.UnixMilli(), 0))}
	return Mutation{encoded: &pb.Mutation{Name: []byte(log), Kind: &pb.Mutation_AppendAt{AppendAt: dated}}}
}

// Trim is [Client.Trim] for a batch.
func Trim(log string, before uint64) Mutation {
	return Mutation{encoded: &pb.Mutation{Name: []byte(log), Kind: &pb.Mutation_TrimBefore{TrimBefore: before}}}
}

// SetMaxAge is [Client.SetMaxAge] for a batch.
func SetMaxAge(log string, age time.Duration) Mutation {
	millis, err := milliseconds(age)
	return Mutation{encoded: &pb.Mutation{Name: []byte(log), Kind: &pb.Mutation_MaxAgeMs{MaxAgeMs: millis}}, invalid: err}
}

// milliseconds rounds an age or a TTL up, so that nothing expires early.
func milliseconds(span time.Duration) (uint64, error) {
	if span < 0 {
		return 0, fmt.Errorf("%w: an age or a TTL cannot be negative, as %v is", ErrInvalid, span)
	}
	millis := uint64(span / time.Millisecond)
	if span%time.Millisecond > 0 { // Adding before dividing would overflow for the longest spans.
		millis++
	}
	return millis, nil
}

// NewRequestID returns a UUIDv7 dated by the clock as it is now. Use it and not [uuid.NewV7], whose
// dates never go back: once the clock has been ahead, its ids are refused until the process restarts.
func NewRequestID() uuid.UUID { return requestIDAt(uint64(time.Now().UnixMilli())) }

func requestIDAt(ms uint64) uuid.UUID {
	id := uuid.New()
	copy(id[:6], binary.BigEndian.AppendUint64(nil, ms)[2:])
	id[6] = 0x70 | id[6]&0x0f
	return id
}

// mostNewIDs is over 1, since a date that one leader has named may not suit the next.
const mostNewIDs = 3

// Write applies a batch, and returns the effect of each mutation.
func (c *Client) Write(ctx context.Context, partition string, batch Batch) ([]Effect, error) {
	isOurID, began := batch.ID == uuid.Nil, time.Now()
	if isOurID {
		batch.ID = NewRequestID()
	}
	// A node would refuse a far larger batch without saying that it was not applied.
	if count := len(batch.Guards) + len(batch.Mutations); count > maxBatchOperations {
		err := fmt.Errorf("%w: %d guards and mutations, over the limit of %d", ErrInvalid, count, maxBatchOperations)
		return nil, &WriteError{ID: batch.ID, Err: err}
	}
	for _, mutation := range batch.Mutations {
		if mutation.invalid != nil {
			return nil, &WriteError{ID: batch.ID, Err: mutation.invalid}
		}
	}
	reply, unknown, err := c.do(ctx, partition, batch.call(partition))
	for range mostNewIDs {
		refusal, isMisdated := err.(*misdated)
		if !isMisdated || !isOurID {
			break
		}
		ctx, cancel := context.WithDeadline(ctx, began.Add(c.options.Timeout))
		batch.ID = requestIDAt(refusal.usableMs)
		reply, unknown, err = c.do(ctx, partition, batch.call(partition))
		cancel()
	}
	if unknown {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if err != nil {
		return nil, &WriteError{ID: batch.ID, Err: err}
	}

	written := reply.GetWrite()
	if len(written.GetEffects()) == 0 {
		return []Effect{{written.GetVersion(), written.GetCounter()}}, nil
	}
	effects := make([]Effect, len(written.Effects))
	for i, effect := range written.Effects {
		effects[i] = Effect{effect.Version, effect.GetCounter()}
	}
	return effects, nil
}

func (c *Client) writeOne(ctx context.Context, partition string, mutation Mutation, guards ...Guard) (Effect, error) {
	effects, err := c.Write(ctx, partition, Batch{Guards: guards, Mutations: []Mutation{mutation}})
	if err != nil {
		return Effect{}, err
	}
	return effects[0], nil
}

// Put sets a key, and returns its new version.
func (c *Client) Put(ctx context.Context, partition, key string, value []byte) (uint64, error) {
	effect, err := c.writeOne(ctx, partition, Put(key, value))
	return effect.Version, err
}

// PutIf sets a key only if it is at the given version, which may be [Absent].
func (c *Client) PutIf(ctx context.Context, partition, key string, value []byte, version uint64) (uint64, error) {
	effect, err := c.writeOne(ctx, partition, Put(key, value), Guard{Key: key, Version: version})
	return effect.Version, err
}

// PutWithTTL sets a key that is absent some time after ttl has passed, and never before. It returns the key's new version.
func (c *Client) PutWithTTL(ctx context.Context, partition, key string, value []byte, ttl time.Duration) (uint64, error) {
	effect, err := c.writeOne(ctx, partition, PutWithTTL(key, value, ttl))
	return effect.Version, err
}

// Delete removes a key. It succeeds if the key is absent.
func (c *Client) Delete(ctx context.Context, partition, key string) error {
	_, err := c.writeOne(ctx, partition, Delete(key))
	return err
}

// Increment adds to a counter, which is kept as decimal text and starts at 0, and returns the sum.
func (c *Client) Increment(ctx context.Context, partition, key string, delta int64) (int64, error) {
	effect, err := c.writeOne(ctx, partition, Increment(key, delta))
	return effect.Counter, err
}

// Append adds a record to a log, and returns its position. Positions rise, but not one by one.
func (c *Client) Append(ctx context.Context, partition, log string, record []byte) (uint64, error) {
	effect, err := c.writeOne(ctx, partition, Append(log, record))
	return effect.Version, err
}

// AppendAt adds a record with its original time. It fails with [ErrTimeOutOfOrder] if that is before
// the time of the log's last record, or in the future.
func (c *Client) AppendAt(ctx context.Context, partition, log string, record []byte, at time.Time) (uint64, error) {
	effect, err := c.writeOne(ctx, partition, AppendAt(log, record, at))
	return effect.Version, err
}

// Trim drops a log's records before a position.
func (c *Client) Trim(ctx context.Context, partition, log string, before uint64) error {
	_, err := c.writeOne(ctx, partition, Trim(log, before))
	return err
}

// SetMaxAge has a log's records expire at an age. With 0 the log falls back on the cluster's rules.
// To keep a log whatever they say, give it the longest age, [math.MaxInt64]. A negative one fails with [ErrInvalid].
func (c *Client) SetMaxAge(ctx context.Context, partition, log string, age time.Duration) error {
	_, err := c.writeOne(ctx, partition, SetMaxAge(log, age))
	return err
}
