package flotilla;

import java.time.Instant;

/**
 * One record of a log.
 *
 * @param value empty unless it is data
 * @param time when it was appended
 * @param target of a marker, the position of the record that was edited, and otherwise 0
 */
public record LogRecord(Kind kind, long position, Bytes value, Instant time, long target) implements Followed {
  /** Only a reader that asks for edits gets any but data. The last two are the markers that edits append. */
  public enum Kind { DATA, ERASED, ERASURE, REPLACEMENT }
}
