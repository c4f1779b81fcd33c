package flotilla;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A call failed. If it would have changed anything, it had no effect, unless {@link #isOutcomeUnknown} is true. */
public final class FlotillaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Reason reason;
  private boolean isOutcomeUnknown;
  private @Nullable UUID requestId;
  private @Nullable Integer guard;
  private @Nullable Integer step;
  private @Nullable Long version;
  private @Nullable String limit;
  private @Nullable Long resumeFrom;

  FlotillaException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.reason = reason;
  }

  FlotillaException(Outcome failure) {
    this(Reason.named(failure.blob().toString()), failure.blob().toString(), null);
    isOutcomeUnknown = failure.flag();
    requestId = failure.optional(it -> it.framed().id());
    guard = failure.optional(Outcome::count);
    step = failure.optional(Outcome::count);
    version = failure.optional(Outcome::number);
    limit = failure.optional(it -> it.blob().toString());
    resumeFrom = failure.optional(Outcome::number);
  }

  static FlotillaException inDoubt(String message, Throwable cause) {
    FlotillaException failure = new FlotillaException(Reason.INTERNAL, message, cause);
    failure.isOutcomeUnknown = true;
    return failure;
  }

  public Reason getReason() {
    return reason;
  }

  /** The write may have taken effect, or may yet. To find out, repeat it with {@link #getRequestId}. A reset or deletion of a group has none. */
  public boolean isOutcomeUnknown() {
    return isOutcomeUnknown;
  }

  /** Of a write that was begun. */
  public @Nullable UUID getRequestId() {
    return requestId;
  }

  /** For {@code GUARD_FAILED}: the first guard that failed, counted from 0. */
  public @Nullable Integer getGuard() {
    return guard;
  }

  /** Of one of many writes: the guard or write of its batch that failed, if one did. The guards are counted first, from 0. */
  public @Nullable Integer getStep() {
    return step;
  }

  /** For {@code GUARD_FAILED}: that key's version, which is 0 if it is absent, or that log's end. */
  public @Nullable Long getVersion() {
    return version;
  }

  /** For {@code OVERLOADED}: what was full, such as "requests". */
  public @Nullable String getLimit() {
    return limit;
  }

  /** For a position that is not from its shard's history: forget the records from here on, and read them again. */
  public @Nullable Long getResumeFrom() {
    return resumeFrom;
  }
}
