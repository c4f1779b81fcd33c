"""What a call can raise, and what a node's refusal means."""

from uuid import UUID

from .v1 import store_pb2 as pb

# These are the request id's own outcome, and so speak for every attempt of a write.
RECORDED = {
    pb.Error.GUARD_FAILED, pb.Error.NOT_A_COUNTER, pb.Error.COUNTER_OVERFLOW,
    pb.Error.NO_SUCH_RECORD, pb.Error.TIME_OUT_OF_ORDER,
}
RETRYABLE = {
    pb.Error.UNSPECIFIED, pb.Error.NOT_LEADER, pb.Error.NO_QUORUM, pb.Error.OVERLOADED,
    pb.Error.DEADLINE_PASSED, pb.Error.INTERRUPTED,
}
# Any other is tried again, even one from a later release.
FINAL = set(pb.Error.Reason.values()) - RETRYABLE
# A node of another history may take the name that these refuse.
ABOUT_THE_NAME = {pb.Error.UNKNOWN_NAME, pb.Error.RENAMED}
CLOSED = "CLOSED", "the client is closed"


class Error(Exception):
    """A call failed. If it was a write, it had no effect, unless this is an `OutcomeUnknown`.

    `reason` is the last attempt's, as named in store.proto: "DENIED", say. It is "UNSPECIFIED" if
    no node answered, and "ADDRESSES_DISAGREE" if an address with no name leads to two clusters.
    The text names the addresses that refused, or could not be reached.

    `step` is the guard or write at which a batch of several has failed. The guards are counted first, from 0.
    """

    step: int | None = None

    def __init__(self, reason: str, message: str):
        super().__init__(f"{reason}: {message}" if message else reason)
        self.reason, self.message = reason, message

    def __reduce__(self) -> tuple[object, ...]:
        """Pickle would otherwise give the text to `__init__`, which takes other arguments."""
        return Exception.__new__, (type(self), *self.args), vars(self)

    def in_doubt(self, request_id: bytes) -> "OutcomeUnknown":
        return OutcomeUnknown(self.reason, UUID(bytes=request_id), self.message)


class GuardFailed(Error):
    """`guard` is the first that failed, counted from 0. `version` is its key's, or its log's end."""

    def __init__(self, guard: int, version: int):
        super().__init__("GUARD_FAILED", f"guard {guard} found version {version}")
        self.guard, self.version, self.step = guard, version, guard


class Overloaded(Error):
    """`limit` is what was full, as named in docs/using/overload.md: "requests", say."""

    def __init__(self, limit: str, where: str = ""):
        super().__init__("OVERLOADED", joined(f"at the limit `{limit}`", where))
        self.limit = limit


class ForeignPosition(Error):
    """The position is not from its shard's history, as when a recovery has lost writes that were seen.

    Forget the log's records from `resume_from` on, and read again from there.
    """

    def __init__(self, resume_from: int):
        why = f"the position is not from this shard's history; read again from position {resume_from}"
        super().__init__("INVALID", why)
        self.resume_from = resume_from


class OutcomeUnknown(Error):
    """The write may have taken effect, or may yet. To find out, repeat it with `request_id`."""

    def __init__(self, reason: str, request_id: UUID, why: str = ""):
        super().__init__(reason, joined(f"the outcome of write {request_id} is unknown", why))
        self.request_id = request_id


def may_pass(error: Error) -> bool:
    return error.reason.isdigit() or error.reason in map(pb.Error.Reason.Name, RETRYABLE)


def is_about_the_name(error: Error) -> bool:
    return error.reason in map(pb.Error.Reason.Name, ABOUT_THE_NAME)


def joined(*parts: str) -> str:
    return "; ".join(filter(None, parts))


def unanswered(why: str) -> pb.Error:
    """The failure of an attempt that may have arrived."""
    return pb.Error(outcome=pb.Error.OUTCOME_UNKNOWN, message=why)


def exception_for(failure: pb.Error, where: str) -> Error:
    known = failure.reason in pb.Error.Reason.values()
    reason = pb.Error.Reason.Name(failure.reason) if known else str(failure.reason)
    if failure.reason == pb.Error.GUARD_FAILED:
        return GuardFailed(failure.guard, failure.version)
    if failure.HasField("resume_from"):
        return ForeignPosition(failure.resume_from)
    if failure.reason == pb.Error.OVERLOADED:
        known = failure.limit in pb.Error.Limit.values()
        limit = pb.Error.Limit.Name(failure.limit if known else pb.Error.LIMIT_UNKNOWN)
        return Overloaded(limit.removeprefix("LIMIT_").lower(), where)
    error = Error(reason, joined(failure.message, where))
    error.step = failure.step if failure.HasField("step") else None
    return error
