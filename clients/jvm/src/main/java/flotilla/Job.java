package flotilla;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes a job, or a part of one, as {@code clients/bindings/jobs/src/wire/jobs.rs} reads it. It refuses what would be wrapped. */
final class Job {
  enum Work { CONNECT, WRITE, READ, READ_MANY, FOLLOW, WATCH, FEED, NEXT, WRITE_MANY, JOIN, ACKNOWLEDGE, RENEW, LEAVE, GROUPS, RESET_GROUP, DELETE_GROUP }

  enum Guard { VERSION, EXISTS, BELOW, LOG_ENDS_AT }

  enum Mutation { PUT, PUT_WITH_TTL, DELETE, INCREMENT, APPEND, APPEND_AT, TRIM, SET_MAX_AGE, ERASE, REPLACE, DROP_LOG, DROP_KEYS, DROP_PARTITION }

  enum Read { GET, SCAN, LOG, LOGS, PARTITIONS }

  enum Range { LATEST, FROM, BEFORE, SINCE }

  private static final Duration LONGEST = Duration.ofMillis(Long.MAX_VALUE);

  private ByteBuffer out = ByteBuffer.allocate(0);

  static long natural(String what, long value) {
    if (value < 0) {
      throw new IllegalArgumentException("the " + what + " must not be negative");
    }
    return value;
  }

  /** Rounds up. */
  static long millis(String what, Duration duration) {
    natural(what, duration.toSeconds());
    return duration.compareTo(LONGEST) >= 0 ? Long.MAX_VALUE : duration.plusNanos(999_999).toMillis();
  }

  /** Rounds down, as the nodes do when they date a record. */
  static long millis(Instant time) {
    return millis("time since 1970", Duration.between(Instant.EPOCH, time.truncatedTo(ChronoUnit.MILLIS)));
  }

  private ByteBuffer room(int bytes) {
    if (out.remaining() < bytes) {
      int needed = Math.addExact(out.position(), bytes);
      out = ByteBuffer.allocate(Math.max(needed, 2 * out.capacity() + 64)).put(out.flip());
    }
    return out;
  }

  @SuppressWarnings("EnumOrdinal") // Both sides come from one build.
  Job tag(Enum<?> tag) {
    room(1).put((byte) tag.ordinal());
    return this;
  }

  Job flag(boolean value) {
    room(1).put((byte) (value ? 1 : 0));
    return this;
  }

  Job count(int value) {
    room(Integer.BYTES).putInt(value);
    return this;
  }

  Job number(long value) {
    room(Long.BYTES).putLong(value);
    return this;
  }

  Job blob(Bytes bytes) {
    count(bytes.size()).room(bytes.size()).put(bytes.array);
    return this;
  }

  Job optional(@Nullable Bytes bytes) {
    return bytes == null ? flag(false) : flag(true).blob(bytes);
  }

  Job text(@Nullable Object text) {
    return optional(text == null ? null : Bytes.of(text.toString()));
  }

  Job id(@Nullable UUID id) {
    return id == null ? flag(false) : flag(true).count(2 * Long.BYTES).number(id.getMostSignificantBits()).number(id.getLeastSignificantBits());
  }

  Job append(Job part) {
    room(part.out.position()).put(part.out.array(), 0, part.out.position());
    return this;
  }

  byte[] toArray() {
    return Arrays.copyOf(out.array(), out.position());
  }
}
