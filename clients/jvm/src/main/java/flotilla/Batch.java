package flotilla;

import static flotilla.Job.millis;
import static flotilla.Job.natural;

import flotilla.Job.Guard;
import flotilla.Job.Mutation;
import java.time.Duration;
import java.time.Instant;

/**
 * Guards and writes in one partition. All the guards are checked first, and then all the writes are applied, or none.
 * A string stands for its UTF-8. A batch is for one thread, and a call takes a copy of it.
 */
public final class Batch {
  /** As a guard's version, it means that the key must be absent. */
  public static final long ABSENT = 0;

  private final Job guards = new Job();
  private final Job mutations = new Job();
  private int guardCount;
  private int mutationCount;

  /** An empty one, which needs at least one write. */
  public Batch() {}

  Job appendTo(Job job) {
    return job.count(guardCount).append(guards).count(mutationCount).append(mutations);
  }

  private static Job step(Enum<?> tag, Bytes name) {
    return new Job().tag(tag).blob(name);
  }

  private Batch check(Job guard) {
    guards.append(guard);
    guardCount++;
    return this;
  }

  private Batch add(Job mutation) {
    mutations.append(mutation);
    mutationCount++;
    return this;
  }

  /** The key must be at {@code version}, or with {@link #ABSENT} must not exist. */
  public Batch ifVersion(Bytes key, long version) {
    return check(step(Guard.VERSION, key).number(natural("version", version)));
  }

  public Batch ifVersion(String key, long version) {
    return ifVersion(Bytes.of(key), version);
  }

  public Batch ifExists(Bytes key) {
    return check(step(Guard.EXISTS, key).number(0));
  }

  public Batch ifExists(String key) {
    return ifExists(Bytes.of(key));
  }

  /** The key must be absent, or hold a number below {@code bound}, in decimal as an increment stores it. Any other value fails as {@code NOT_A_COUNTER}. */
  public Batch ifBelow(Bytes key, long bound) {
    return check(step(Guard.BELOW, key).number(bound));
  }

  public Batch ifBelow(String key, long bound) {
    return ifBelow(Bytes.of(key), bound);
  }

  /** The log's {@link LogPage#end} must be {@code position}. With 0 it must have no record. */
  public Batch ifLogEndsAt(Bytes log, long position) {
    return check(step(Guard.LOG_ENDS_AT, log).number(natural("position", position)));
  }

  public Batch ifLogEndsAt(String log, long position) {
    return ifLogEndsAt(Bytes.of(log), position);
  }

  public Batch put(Bytes key, Bytes value) {
    return add(step(Mutation.PUT, key).blob(value));
  }

  public Batch put(String key, Bytes value) {
    return put(Bytes.of(key), value);
  }

  public Batch put(String key, String value) {
    return put(Bytes.of(key), Bytes.of(value));
  }

  /** The key is absent some time after {@code ttl} has passed, and never before. */
  public Batch put(Bytes key, Bytes value, Duration ttl) {
    return add(step(Mutation.PUT_WITH_TTL, key).blob(value).number(millis("TTL", ttl)));
  }

  public Batch put(String key, Bytes value, Duration ttl) {
    return put(Bytes.of(key), value, ttl);
  }

  public Batch put(String key, String value, Duration ttl) {
    return put(Bytes.of(key), Bytes.of(value), ttl);
  }

  public Batch delete(Bytes key) {
    return add(step(Mutation.DELETE, key));
  }

  public Batch delete(String key) {
    return delete(Bytes.of(key));
  }

  /** A counter is a key whose value is a decimal integer. An absent key counts as 0. */
  public Batch increment(Bytes key, long delta) {
    return add(step(Mutation.INCREMENT, key).number(delta));
  }

  public Batch increment(String key, long delta) {
    return increment(Bytes.of(key), delta);
  }

  public Batch append(Bytes log, Bytes record) {
    return add(step(Mutation.APPEND, log).blob(record));
  }

  public Batch append(String log, Bytes record) {
    return append(Bytes.of(log), record);
  }

  public Batch append(String log, String record) {
    return append(Bytes.of(log), Bytes.of(record));
  }

  /** For imports. The time must be no earlier than that of the log's last record, and not in the future. */
  public Batch append(Bytes log, Bytes record, Instant time) {
    return add(step(Mutation.APPEND_AT, log).blob(record).number(millis(time)));
  }

  public Batch append(String log, Bytes record, Instant time) {
    return append(Bytes.of(log), record, time);
  }

  public Batch append(String log, String record, Instant time) {
    return append(Bytes.of(log), Bytes.of(record), time);
  }

  /** Drops the records at positions below {@code before}. */
  public Batch trim(Bytes log, long before) {
    return add(step(Mutation.TRIM, log).number(natural("position", before)));
  }

  public Batch trim(String log, long before) {
    return trim(Bytes.of(log), before);
  }

  /** With zero the log falls back on the cluster's rules, which may trim it. With {@code ChronoUnit.FOREVER}'s it is kept whatever they say. */
  public Batch setMaxAge(Bytes log, Duration maxAge) {
    return add(step(Mutation.SET_MAX_AGE, log).number(millis("age", maxAge)));
  }

  public Batch setMaxAge(String log, Duration maxAge) {
    return setMaxAge(Bytes.of(log), maxAge);
  }

  /** No read returns the record's bytes again. It appends a marker, and fails as {@code NO_SUCH_RECORD} unless the log has data at just that position. */
  public Batch erase(Bytes log, long position) {
    return add(step(Mutation.ERASE, log).number(natural("position", position)));
  }

  public Batch erase(String log, long position) {
    return erase(Bytes.of(log), position);
  }

  /** The record keeps its position and time. It appends a marker, and fails as an erasure does. */
  public Batch replace(Bytes log, long position, Bytes record) {
    return add(step(Mutation.REPLACE, log).number(natural("position", position)).blob(record));
  }

  public Batch replace(String log, long position, Bytes record) {
    return replace(Bytes.of(log), position, record);
  }

  public Batch replace(String log, long position, String record) {
    return replace(Bytes.of(log), position, Bytes.of(record));
  }

  public Batch dropLog(Bytes log) {
    return add(step(Mutation.DROP_LOG, log));
  }

  public Batch dropLog(String log) {
    return dropLog(Bytes.of(log));
  }

  /** Deletes every key that starts with {@code prefix}. */
  public Batch dropKeys(Bytes prefix) {
    return add(step(Mutation.DROP_KEYS, prefix));
  }

  public Batch dropKeys(String prefix) {
    return dropKeys(Bytes.of(prefix));
  }

  /** Drops every key and every log. */
  public Batch dropPartition() {
    return add(step(Mutation.DROP_PARTITION, Bytes.EMPTY));
  }
}
