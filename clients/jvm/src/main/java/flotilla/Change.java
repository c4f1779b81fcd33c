package flotilla;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of the feed. It says what was so at one moment, so applying it twice does no harm.
 *
 * @param token the partition's. Keep it with each key and record
 * @param version for a log, a position
 * @param time of a record
 * @param scope only for {@code KEYS_KEPT} and {@code RESET}, which name no partition
 */
public record Change(Kind kind, Bytes partition, long token, Bytes name, long version, Bytes value, @Nullable Instant time, @Nullable Scope scope) {
  /** docs/using/changes.md says what to do for each. Only a member of a group gets the last. */
  public enum Kind { PUT, DELETED, KEYS_DROPPED, KEYS_KEPT, RECORD, REPLACED, ERASED, TRIMMED, PARTITION_DROPPED, RESET, MISSED }

  /**
   * A range of tokens, both ends included, and within those a range of keys.
   *
   * @param endKey it is not included
   * @param versions those that are left, in rising order
   */
  public record Scope(long firstToken, long lastToken, Bytes startKey, @Nullable Bytes endKey, List<Long> versions) {
    /** Whether a key that you have is gone. */
    public boolean removes(long token, Bytes key, long version) {
      boolean isWithin = startKey.compareTo(key) <= 0 && (endKey == null || endKey.compareTo(key) > 0);
      return firstToken <= token && token <= lastToken && isWithin && Collections.binarySearch(versions, version) < 0;
    }
  }
}
