package flotilla;

import static flotilla.Job.natural;

import flotilla.Job.Range;
import flotilla.Job.Read;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read of one partition. A query never changes, so each of its methods returns another.
 *
 * @param <T> its answer
 */
public abstract sealed class Query<T> {
  private Query() {}

  abstract Job appendTo(Job job);

  abstract T answer(Outcome outcome);

  /** One key. */
  public static Query<Optional<Item>> key(Bytes partition, Bytes key) {
    return new Key(partition, key);
  }

  public static Query<Optional<Item>> key(String partition, String key) {
    return key(Bytes.of(partition), Bytes.of(key));
  }

  /** The first page of a partition's keys. */
  public static Keys keys(Bytes partition) {
    return new Keys(partition, Bytes.EMPTY, Bytes.EMPTY, null, false, 0);
  }

  public static Keys keys(String partition) {
    return keys(Bytes.of(partition));
  }

  /** The latest page of a log. */
  public static Log log(Bytes partition, Bytes log) {
    return new Log(partition, log, Range.LATEST, 0, 0, false);
  }

  public static Log log(String partition, String log) {
    return log(Bytes.of(partition), Bytes.of(log));
  }

  private static int positive(int limit) {
    if (limit <= 0) {
      throw new IllegalArgumentException("the limit must be above 0");
    }
    return limit;
  }

  private static final class Key extends Query<Optional<Item>> {
    private final Job bytes;

    Key(Bytes partition, Bytes key) {
      bytes = new Job().tag(Read.GET).blob(partition).blob(key);
    }

    @Override
    Job appendTo(Job job) {
      return job.append(bytes);
    }

    @Override
    Optional<Item> answer(Outcome outcome) {
      return outcome.itemIfAny();
    }
  }

  /** A range of keys. */
  public static final class Keys extends Query<KeyPage> {
    private final Bytes partition;
    private final Bytes prefix;
    private final Bytes start;
    private final @Nullable Bytes end;
    private final boolean reverse;
    /** 0 for none. */
    private final int limit;

    private Keys(Bytes partition, Bytes prefix, Bytes start, @Nullable Bytes end, boolean reverse, int limit) {
      this.partition = partition;
      this.prefix = prefix;
      this.start = start;
      this.end = end;
      this.reverse = reverse;
      this.limit = limit;
    }

    public Keys prefix(Bytes prefix) {
      return new Keys(partition, prefix, start, end, reverse, limit);
    }

    public Keys prefix(String prefix) {
      return prefix(Bytes.of(prefix));
    }

    /** The lowest key, which is included. */
    public Keys start(Bytes start) {
      return new Keys(partition, prefix, start, end, reverse, limit);
    }

    /** The key above the highest, which is not included. */
    public Keys end(Bytes end) {
      return new Keys(partition, prefix, start, end, reverse, limit);
    }

    /** From the highest key down. */
    public Keys reverse() {
      return new Keys(partition, prefix, start, end, true, limit);
    }

    public Keys limit(int limit) {
      return new Keys(partition, prefix, start, end, reverse, positive(limit));
    }

    /** What is left of the range and the limit, if anything is. */
    @Nullable Keys after(KeyPage page) {
      Bytes next = page.next();
      if (next == null || (limit > 0 && page.items().size() >= limit)) {
        return null;
      }
      Keys rest = reverse ? end(next) : start(next);
      return limit > 0 ? rest.limit(limit - page.items().size()) : rest;
    }

    @Override
    Job appendTo(Job job) {
      return job.tag(Read.SCAN).blob(partition).blob(prefix).blob(start).optional(end).flag(reverse).count(limit);
    }

    @Override
    KeyPage answer(Outcome outcome) {
      return outcome.keyPage();
    }
  }

  /** A part of a log. Of {@code from}, {@code before} and {@code since}, the last that is called counts. */
  public static final class Log extends Query<LogPage> {
    private final Bytes partition;
    private final Bytes log;
    private final Range range;
    private final long bound;
    private final int limit;
    private final boolean edits;

    private Log(Bytes partition, Bytes log, Range range, long bound, int limit, boolean edits) {
      this.partition = partition;
      this.log = log;
      this.range = range;
      this.bound = bound;
      this.limit = limit;
      this.edits = edits;
    }

    /** The oldest records at or after this position. */
    public Log from(long position) {
      return new Log(partition, log, Range.FROM, natural("position", position), limit, edits);
    }

    /** The newest records before this position. */
    public Log before(long position) {
      return new Log(partition, log, Range.BEFORE, natural("position", position), limit, edits);
    }

    /** The oldest records that are dated this time or later. */
    public Log since(Instant time) {
      return new Log(partition, log, Range.SINCE, Job.millis(time), limit, edits);
    }

    public Log limit(int limit) {
      return new Log(partition, log, range, bound, positive(limit), edits);
    }

    /** Also gives erased records, and the markers of edits. */
    public Log withEdits() {
      return new Log(partition, log, range, bound, limit, true);
    }

    @Override
    Job appendTo(Job job) {
      return job.tag(Read.LOG).blob(partition).blob(log).tag(range).number(bound).count(limit).flag(edits);
    }

    @Override
    LogPage answer(Outcome outcome) {
      return outcome.logPage();
    }
  }
}
