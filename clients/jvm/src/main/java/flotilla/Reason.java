package flotilla;

import java.util.Arrays;

/** Why a call failed. docs/using/api.md explains those that nodes give. */
public enum Reason {
  NOT_LEADER, NO_QUORUM, OVERLOADED, DEADLINE_PASSED, INTERRUPTED,
  GUARD_FAILED, NOT_A_COUNTER, COUNTER_OVERFLOW, NO_SUCH_RECORD, TIME_OUT_OF_ORDER,
  INVALID, DISK_FULL, FUTURE_REQUEST_ID, EXPIRED_REQUEST_ID, UNAUTHENTICATED, DENIED, UNKNOWN_NAME, RENAMED,
  CANNOT_CONNECT, CLOSED,
  /** The client itself has failed. */
  INTERNAL,
  /** One that this version does not know. */
  OTHER;

  static Reason named(String name) {
    return Arrays.stream(values()).filter(it -> it.name().equals(name)).findAny().orElse(OTHER);
  }
}
