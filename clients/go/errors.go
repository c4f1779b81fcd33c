package flotilla

import (
	"errors"
	"fmt"
	"strings"

	"github.com/google/uuid"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// What went wrong, for use with [errors.Is]. A call that ran out of time matches its context's
// error, and also the last thing that stood in its way.
var (
	// ErrOutcomeUnknown marks a write that may have taken effect, or may yet. To find out, repeat
	// it with the id in its [WriteError]. Any other failed write had no effect.
	ErrOutcomeUnknown = errors.New("outcome unknown")

	ErrNotFound        = errors.New("key not found")
	ErrGuardFailed     = errors.New("guard failed")
	ErrNotACounter     = errors.New("not a counter")
	ErrCounterOverflow = errors.New("counter overflow")
	ErrNoSuchRecord    = errors.New("no record at that position")
	ErrTimeOutOfOrder  = errors.New("the record's time is before that of the log's last one, or in the future")
	ErrInvalid         = errors.New("invalid request")
	ErrDiskFull        = errors.New("disk full")
	ErrExpiredID       = errors.New("request id expired")
	ErrFutureID        = errors.New("request id is ahead of the servers' clocks")
	ErrUnauthenticated = errors.New("unauthenticated")
	ErrDenied          = errors.New("permission denied")
	ErrOverloaded      = errors.New("overloaded")
	ErrUnavailable     = errors.New("no leader could be reached")
	ErrClosed          = errors.New("client closed")

	// ErrUnknownName says that the nodes have never had the name in the client's address.
	ErrUnknownName = errors.New("unknown name")
	// ErrRenamed says that the shard has been recovered, and takes only the address that the recovery printed.
	ErrRenamed = errors.New("the cluster has a new name")
	// ErrAddressesDisagree says that an address with no name leads to more than one cluster.
	ErrAddressesDisagree = errors.New("the addresses disagree")
)

// WriteError is the type of every error from a write.
type WriteError struct {
	// ID is the write's request id, for [Batch.ID].
	ID  uuid.UUID
	Err error
}

func (e *WriteError) Error() string { return fmt.Sprintf("flotilla: write %s: %v", e.ID, e.Err) }
func (e *WriteError) Unwrap() error { return e.Err }

// StepError says which step of a batch has failed, if it has several and the failure is not [ErrGuardFailed].
type StepError struct {
	Step int // The guards are counted first, from 0, and then the mutations.
	Err  error
}

func (e *StepError) Error() string { return fmt.Sprintf("%v, at step %d", e.Err, e.Step) }
func (e *StepError) Unwrap() error { return e.Err }

// GuardError gives the details of [ErrGuardFailed].
type GuardError struct {
	Guard   int    // The first that failed, counted from 0.
	Version uint64 // Its key's version, or 0 if the key is absent. Or else its log's end.
}

func (e *GuardError) Error() string {
	return fmt.Sprintf("guard %d failed: it found version %d", e.Guard, e.Version)
}
func (e *GuardError) Unwrap() error { return ErrGuardFailed }

// OverloadedError gives the details of [ErrOverloaded].
type OverloadedError struct {
	Limit string // What was full, as named in docs/using/overload.md: "requests", say.
}

func (e *OverloadedError) Error() string { return fmt.Sprintf("overloaded, at the limit %q", e.Limit) }
func (e *OverloadedError) Unwrap() error { return ErrOverloaded }

// ForeignPositionError says that a position is not from its shard's history, as when a recovery has lost
// writes that the reader had seen. It matches [ErrInvalid].
type ForeignPositionError struct {
	// Forget the log's records from ResumeFrom on, and read again from there.
	ResumeFrom uint64
}

func (e *ForeignPositionError) Error() string {
	return fmt.Sprintf("the position is not from this shard's history; read again from position %d", e.ResumeFrom)
}
func (e *ForeignPositionError) Unwrap() error { return ErrInvalid }

// misdated is the refusal of a request id's date, for a call of which no attempt can take effect.
type misdated struct {
	error
	usableMs uint64
}

func (e *misdated) Unwrap() error { return e.error }

// finalReasons are those that no retry at the same node can change.
var finalReasons = map[pb.Error_Reason]error{
	pb.Error_GUARD_FAILED:       ErrGuardFailed,
	pb.Error_NOT_A_COUNTER:      ErrNotACounter,
	pb.Error_COUNTER_OVERFLOW:   ErrCounterOverflow,
	pb.Error_NO_SUCH_RECORD:     ErrNoSuchRecord,
	pb.Error_TIME_OUT_OF_ORDER:  ErrTimeOutOfOrder,
	pb.Error_INVALID:            ErrInvalid,
	pb.Error_DISK_FULL:          ErrDiskFull,
	pb.Error_EXPIRED_REQUEST_ID: ErrExpiredID,
	pb.Error_FUTURE_REQUEST_ID:  ErrFutureID,
	pb.Error_UNAUTHENTICATED:    ErrUnauthenticated,
	pb.Error_DENIED:             ErrDenied,
	pb.Error_UNKNOWN_NAME:       ErrUnknownName,
	pb.Error_RENAMED:            ErrRenamed,
}

func isFinal(failure *pb.Error) bool { return finalReasons[failure.GetReason()] != nil }

// isRecorded reports whether a failure is the request id's own outcome, and so speaks for every
// attempt. Any other speaks only for the attempt that got it.
func isRecorded(failure *pb.Error) bool {
	switch failure.GetReason() {
	case pb.Error_GUARD_FAILED, pb.Error_NOT_A_COUNTER, pb.Error_COUNTER_OVERFLOW, pb.Error_NO_SUCH_RECORD, pb.Error_TIME_OUT_OF_ORDER:
		return true
	}
	return false
}

func toError(failure *pb.Error) error {
	err, detail := finalReasons[failure.Reason], failure.Message
	switch {
	case failure.Reason == pb.Error_GUARD_FAILED:
		return &GuardError{Guard: int(failure.Guard), Version: failure.Version}
	case failure.Step != nil && err != nil:
		return &StepError{Step: int(*failure.Step), Err: err}
	case failure.ResumeFrom != nil:
		return &ForeignPositionError{ResumeFrom: *failure.ResumeFrom}
	case failure.Reason == pb.Error_OVERLOADED:
		return &OverloadedError{Limit: strings.ToLower(strings.TrimPrefix(failure.Limit.String(), "LIMIT_"))}
	case err == nil && detail == "":
		err, detail = ErrUnavailable, strings.ToLower(failure.Reason.String())
	case err == nil:
		err = ErrUnavailable
	case detail == "":
		return err
	}
	return fmt.Errorf("%w: %s", err, detail)
}

// errorFrom names the node, unless its answer is the same as any other's would be.
func errorFrom(addr string, failure *pb.Error) error {
	if isRecorded(failure) {
		return toError(failure)
	}
	return fmt.Errorf("%w (at %s)", toError(failure), addr)
}

// explain leaves out gRPC's wrapping.
func explain(err error) error { return errors.New(status.Convert(err).Message()) }

// unanswered is the failure of an attempt that may have arrived.
func unanswered(cause error) *pb.Error {
	return &pb.Error{Outcome: pb.Error_OUTCOME_UNKNOWN, Message: cause.Error()}
}

// failureOf decodes the end of a gRPC call.
func failureOf(err error, trailer metadata.MD) *pb.Error {
	failure := &pb.Error{}
	if encoded := trailer.Get("flotilla-error-bin"); len(encoded) > 0 && proto.Unmarshal([]byte(encoded[0]), failure) == nil {
		return failure
	}
	return unanswered(explain(err))
}
