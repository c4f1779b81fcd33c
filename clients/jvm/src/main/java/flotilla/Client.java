package flotilla;

import flotilla.Job.Work;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Share one among all threads. No method blocks. Calls that are in flight together are concurrent, and may take effect in
 * any order. A future or a publisher fails with a {@link FlotillaException}.
 *
 * <p>Cancelling a future ends its call, and leaves a write's outcome unknown. A publisher begins anew for each subscriber,
 * carries on by itself after a failover, and fails if it is refused for good or no node has served it for the timeout.
 */
public final class Client implements AutoCloseable {
  /** As the position to follow from, it asks only for what is appended from now on. */
  public static final long END = 1L << 62;

  private final Channel channel;

  private Client(Channel channel) {
    this.channel = channel;
  }

  /**
   * The address is {@code NAME@HOST:PORT[,HOST:PORT...]}. Every call carries the name, and nothing changes it. Without
   * a name the client trusts whichever cluster answers, and fails if the addresses lead to two.
   */
  public static CompletableFuture<Client> connect(String address) {
    return connect(address, new Options());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the failure.
  public static CompletableFuture<Client> connect(String address, Options options) {
    Job job = options.appendTo(new Job().tag(Work.CONNECT).count(1).blob(Bytes.of(address)));
    try {
      Native.load();
    } catch (FlotillaException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    Channel channel = new Channel(options.executor);
    CompletableFuture<Client> connected = channel.run(job, outcome -> new Client(channel));
    connected.whenComplete((client, failure) -> {
      if (failure != null) {
        channel.close();
      }
    });
    return connected;
  }

  /** An id for a write that you may have to repeat from another process, or after cancelling it. Use it at once. */
  public static UUID newRequestId() {
    Native.load();
    return new Outcome(ByteBuffer.wrap(Native.newRequestId())).id();
  }

  /** Calls in progress, and later ones, fail as {@code CLOSED}. A client keeps no process alive, closed or not. */
  @Override
  public void close() {
    channel.close();
  }

  /** Applies a batch, all or nothing, and gives the effect of each of its writes. Writes with the same id take effect at most once. */
  public CompletableFuture<List<Effect>> write(Bytes partition, Batch batch, @Nullable UUID requestId) {
    return channel.run(writing(partition, batch, requestId), Outcome::effects);
  }

  public CompletableFuture<List<Effect>> write(Bytes partition, Batch batch) {
    return write(partition, batch, null);
  }

  public CompletableFuture<List<Effect>> write(String partition, Batch batch, @Nullable UUID requestId) {
    return write(Bytes.of(partition), batch, requestId);
  }

  public CompletableFuture<List<Effect>> write(String partition, Batch batch) {
    return write(partition, batch, null);
  }

  private static Job writing(Bytes partition, Batch batch, @Nullable UUID requestId) {
    return new Write(partition, batch, requestId).appendTo(new Job().tag(Work.WRITE));
  }

  /** Concurrent batches for any partitions. Each is applied by itself, and has effects or a failure of its own, in order. They are sent until all are cancelled. */
  public List<CompletableFuture<List<Effect>>> writeMany(List<Write> writes) {
    List<Write> sound = writes.stream().filter(Write::hasSoundId).toList();
    Job job = new Job().tag(Work.WRITE_MANY).count(sound.size());
    sound.forEach(write -> write.appendTo(job));
    Iterator<CompletableFuture<List<Effect>>> sent = many(job, Collections.<Function<Outcome, List<Effect>>>nCopies(sound.size(), Outcome::effects)).iterator();
    return writes.stream().map(write -> write.hasSoundId() ? sent.next() : write(write.partition(), write.batch(), write.requestId())).toList();
  }

  /** The parts are one job, which ends once all of them have been cancelled. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each part gets its own failure.
  private <T> List<CompletableFuture<T>> many(Job job, List<Function<Outcome, T>> readers) {
    CompletableFuture<List<Outcome>> outcomes = channel.run(job, it -> it.list(Outcome::framed));
    List<CompletableFuture<T>> parts = Stream.generate(CompletableFuture<T>::new).limit(readers.size()).toList();
    AtomicInteger wanted = new AtomicInteger(parts.size());
    parts.forEach(part -> part.whenComplete((value, failure) -> {
      if (wanted.decrementAndGet() == 0) {
        outcomes.cancel(false);
      }
    }));
    outcomes.whenComplete((all, failure) -> {
      for (int at = 0; at < parts.size(); at++) {
        if (failure == null) {
          Channel.settle(parts.get(at), all.get(at), readers.get(at));
        } else {
          parts.get(at).completeExceptionally(failure);
        }
      }
    });
    return parts;
  }

  private CompletableFuture<Long> writeOne(String partition, Batch batch, Function<Effect, Long> result) {
    return channel.run(writing(Bytes.of(partition), batch, null), outcome -> result.apply(outcome.effects().get(0)));
  }

  /** Gives the key's new version. */
  public CompletableFuture<Long> put(String partition, String key, Bytes value) {
    return writeOne(partition, new Batch().put(key, value), Effect::version);
  }

  public CompletableFuture<Long> put(String partition, String key, String value) {
    return put(partition, key, Bytes.of(value));
  }

  /** Gives the counter's new value. */
  public CompletableFuture<Long> increment(String partition, String key, long delta) {
    return writeOne(partition, new Batch().increment(key, delta), Effect::counter);
  }

  /** Gives the record's position. */
  public CompletableFuture<Long> append(String partition, String log, Bytes record) {
    return writeOne(partition, new Batch().append(log, record), Effect::version);
  }

  public CompletableFuture<Long> append(String partition, String log, String record) {
    return append(partition, log, Bytes.of(record));
  }

  public <T> CompletableFuture<T> read(Query<T> query) {
    return channel.run(query.appendTo(new Job().tag(Work.READ)), query::answer);
  }

  public CompletableFuture<Optional<Item>> get(String partition, String key) {
    return read(Query.key(partition, key));
  }

  /** Reads of any partitions, which are sent together. Each is linearizable by itself, and has an answer or a failure of its own, in order. */
  public <T> List<CompletableFuture<T>> readMany(List<? extends Query<? extends T>> queries) {
    Job job = new Job().tag(Work.READ_MANY).count(queries.size());
    queries.forEach(query -> query.appendTo(job));
    return many(job, queries.stream().<Function<Outcome, T>>map(query -> query::answer).toList());
  }

  /** The keys of the range, up to its limit. Each page of them comes from one moment. */
  public Flow.Publisher<Item> scan(Query.Keys keys) {
    return Pages.ofKeys(channel, keys);
  }

  /** The names of the partition's logs that have a record, in no promised order. */
  public Flow.Publisher<Bytes> logs(Bytes partition) {
    return Pages.ofNames(channel, Job.Read.LOGS, partition);
  }

  public Flow.Publisher<Bytes> logs(String partition) {
    return logs(Bytes.of(partition));
  }

  /** The names of the partitions that start with {@code prefix} and hold anything, in no promised order. It visits every shard. */
  public Flow.Publisher<Bytes> partitions(Bytes prefix) {
    return Pages.ofNames(channel, Job.Read.PARTITIONS, prefix);
  }

  public Flow.Publisher<Bytes> partitions(String prefix) {
    return partitions(Bytes.of(prefix));
  }

  /** A log's records from the position {@code from} on, with no gap or repeat, for ever. With {@code edits} it also gives erased records and markers. */
  public Flow.Publisher<Followed> follow(Bytes partition, Bytes log, long from, boolean edits) {
    return events(new Job().tag(Work.FOLLOW).blob(partition).blob(log).number(Job.natural("position", from)).flag(edits), Followed.class);
  }

  public Flow.Publisher<Followed> follow(String partition, String log, long from) {
    return follow(Bytes.of(partition), Bytes.of(log), from, false);
  }

  /** A key's state, and then its changes. */
  public Flow.Publisher<Watched> watch(Bytes partition, Bytes key) {
    return events(new Job().tag(Work.WATCH).blob(partition).blob(key).flag(false), Watched.class);
  }

  public Flow.Publisher<Watched> watch(String partition, String key) {
    return watch(Bytes.of(partition), Bytes.of(key));
  }

  /** The state of every key that starts with {@code prefix}, and then their changes. */
  public Flow.Publisher<Watched> watchPrefix(Bytes partition, Bytes prefix) {
    return events(new Job().tag(Work.WATCH).blob(partition).blob(prefix).flag(true), Watched.class);
  }

  public Flow.Publisher<Watched> watchPrefix(String partition, String prefix) {
    return watchPrefix(Bytes.of(partition), Bytes.of(prefix));
  }

  private <T> Flow.Publisher<T> events(Job job, Class<T> type) {
    return Batches.opened(channel, job, () -> outcome -> outcome.events(type));
  }

  /** All that the cluster holds, and then each change. A batch, if only an empty one, comes about every second. */
  public Flow.Publisher<ChangeBatch> changes(FeedOptions options) {
    return Batches.opened(channel, options.appendTo(new Job().tag(Work.FEED)), ChangeBatch::reader);
  }

  /** A member of the group, which joins when it is first asked for a batch. */
  public Member group(String name, GroupOptions options) {
    return new Member(channel, options.appendTo(new Job().tag(Work.JOIN).blob(Bytes.of(name))));
  }

  /** In order of name. */
  public CompletableFuture<List<Group>> groups() {
    return channel.run(new Job().tag(Work.GROUPS), outcome -> outcome.list(Outcome::group));
  }

  /** Has the group start again, from the beginning or from now. Its members join again by themselves. */
  public CompletableFuture<?> resetGroup(String name, boolean fromNow) {
    return channel.run(new Job().tag(Work.RESET_GROUP).blob(Bytes.of(name)).flag(fromNow), Outcome::flag);
  }

  /** Gives whether it existed. It fails as {@code INVALID} while the group has members. */
  public CompletableFuture<Boolean> deleteGroup(String name) {
    return channel.run(new Job().tag(Work.DELETE_GROUP).blob(Bytes.of(name)), Outcome::flag);
  }
}
