package flotilla.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import flotilla.Batch;
import flotilla.Bytes;
import flotilla.Change;
import flotilla.ChangeBatch;
import flotilla.Effect;
import flotilla.FeedOptions;
import flotilla.FlotillaException;
import flotilla.Followed;
import flotilla.Group;
import flotilla.GroupOptions;
import flotilla.Item;
import flotilla.KeyPage;
import flotilla.LogPage;
import flotilla.LogRecord;
import flotilla.Member;
import flotilla.Query;
import flotilla.Reason;
import flotilla.Watched;
import flotilla.Write;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Every operation, against real nodes. */
class ApiTest extends WithCluster {
  private List<Effect> write(String partition, Batch batch) {
    return client.write(partition, batch).join();
  }

  private List<String> values(Query.Log query) {
    return client.read(query).join().records().stream().map(it -> it.value().toString()).toList();
  }

  private List<String> keys(Query.Keys query) {
    return Inbox.all(client.scan(query)).join().stream().map(it -> it.key().toString()).toList();
  }

  private static List<String> names(Flow.Publisher<Bytes> names) {
    return Inbox.all(names).join().stream().map(Bytes::toString).sorted().toList();
  }

  @Test
  void keysArePutGuardedCountedAndDeleted() {
    Batch create = new Batch().ifVersion("topic", Batch.ABSENT).put("topic", "Böats \uD83D\uDEA3");
    long version = write("keys", create).get(0).version();
    assertEquals(Optional.of(new Item(Bytes.of("topic"), Bytes.of("Böats \uD83D\uDEA3"), version)), client.get("keys", "topic").join());
    FlotillaException refusal = fails(Reason.GUARD_FAILED, false, client.write("keys", create));
    assertEquals(List.of(0, version), List.of(refusal.getGuard(), refusal.getVersion()));
    fails(Reason.NOT_A_COUNTER, false, client.increment("keys", "topic", 1));
    write("keys", new Batch().ifVersion("topic", version).delete("topic"));
    fails(Reason.GUARD_FAILED, false, client.write("keys", new Batch().ifExists("topic").delete("topic")));

    assertEquals(Long.MIN_VALUE, client.increment("keys", "count", Long.MIN_VALUE).join());
    fails(Reason.COUNTER_OVERFLOW, false, client.increment("keys", "count", -1));
    Batch once = new Batch().ifBelow("count", -5).put("count", "-5");
    write("keys", once);
    fails(Reason.GUARD_FAILED, false, client.write("keys", once));

    Bytes binary = Bytes.of(new byte[] {0, -1, -128});
    client.write(binary, new Batch().put(binary, binary)).join();
    assertEquals(binary, client.read(Query.key(binary, binary)).join().orElseThrow().value());
  }

  @Test
  void aScanCrossesPagesInBothDirectionsAndStopsAtItsLimit() {
    List<String> keys = IntStream.range(1000, 3500).mapToObj(it -> "in/" + it).toList();
    Batch batch = new Batch().put("a", "").put("z", "");
    keys.forEach(key -> batch.put(key, ""));
    write("scan", batch);
    Query.Keys inside = Query.keys("scan").prefix("in/");
    assertEquals(keys, keys(inside));
    assertEquals(IntStream.range(0, 1200).mapToObj(it -> keys.get(2499 - it)).toList(), keys(inside.reverse().limit(1200)));
    assertEquals(List.of("in/1007", "in/1008"), keys(inside.start(Bytes.of("in/1007")).end(Bytes.of("in/1009"))));
    write("scan", new Batch().dropKeys("in/"));
    assertEquals(List.of("a", "z"), keys(Query.keys("scan")));
  }

  @Test
  void aLogIsAppendedToReadEditedTrimmedAndDropped() {
    Query.Log log = Query.log("log", "m");
    long first = write("log", new Batch().append("m", "a", Instant.ofEpochSecond(1))).get(0).version();
    List<Effect> later = write("log", new Batch().ifLogEndsAt("m", first).append("m", "b").append("m", "c"));
    long second = later.get(0).version();
    long third = later.get(1).version();
    assertEquals(List.of("b", "c"), values(log.limit(2)));
    assertEquals(List.of("a"), values(log.before(second)));
    assertEquals(List.of("b", "c"), values(log.since(Instant.ofEpochMilli(1001))));

    write("log", new Batch().replace("m", second, "B"));
    long end = write("log", new Batch().erase("m", third)).get(0).version();
    fails(Reason.NO_SUCH_RECORD, false, client.write("log", new Batch().erase("m", third)));
    LogPage edited = client.read(log.from(0).withEdits()).join();
    assertEquals(
        List.of("DATA a 0", "DATA B 0", "ERASED  0", "REPLACEMENT  " + second, "ERASURE  " + third),
        edited.records().stream().map(it -> it.kind() + " " + it.value() + " " + it.target()).toList());
    assertEquals(List.of(end, Instant.ofEpochSecond(1)), List.of(edited.end(), edited.records().get(0).time()));

    write("log", new Batch().trim("m", second));
    assertEquals(second, client.read(log.from(0)).join().trimmedBefore());
    assertEquals(List.of("m"), names(client.logs("log")));
    write("log", new Batch().dropLog("m"));
    assertEquals(List.of(), names(client.logs("log")));
  }

  @Test
  void keysAndRecordsExpireUnlessTheirLifetimeIsEndless() throws Exception {
    Duration endless = ChronoUnit.FOREVER.getDuration();
    write("ages", new Batch().put("kept", "", endless).setMaxAge("kept", endless).append("kept", "a").append("brief", "a"));
    write("ages", new Batch().setMaxAge("brief", Duration.ofNanos(1)).put("brief", "", Duration.ofNanos(1)));
    while (!keys(Query.keys("ages")).equals(List.of("kept")) || !values(Query.log("ages", "brief")).isEmpty()) {
      Thread.sleep(10);
    }
    assertEquals(List.of("a"), values(Query.log("ages", "kept")));
  }

  @Test
  void partitionsAreListedAndDroppedAndEachOfManyReadsFailsByItself() {
    Stream.of("many/1", "many/2", "many/3").forEach(room -> write(room, new Batch().put("k", room).append("m", room)));
    write("many/3", new Batch().dropPartition());
    assertEquals(List.of("many/1", "many/2"), names(client.partitions("many/")));
    List<CompletableFuture<Object>> answers =
        client.readMany(List.of(Query.key("many/3", "k"), Query.key("many/1", "k".repeat(2000)), Query.log("many/2", "m"), Query.keys("many/1")));
    assertEquals(Optional.empty(), answers.get(0).join());
    fails(Reason.INVALID, false, answers.get(1));
    assertEquals(Bytes.of("many/2"), ((LogPage) answers.get(2).join()).records().get(0).value());
    assertEquals(Bytes.of("many/1"), ((KeyPage) answers.get(3).join()).items().get(0).value());
  }

  @Test
  void aFollowGivesATrimAndThenNoMoreRecordsThanWereRequested() throws Exception {
    client.append("follow", "m", "a").join();
    long kept = write("follow", new Batch().append("m", "b").append("m", "c")).get(0).version();
    write("follow", new Batch().trim("m", kept));
    Flow.Publisher<Followed> records = client.follow("follow", "m", 0);
    Inbox<Followed> inbox = Inbox.of(records, 0);
    assertEquals(new Followed.Trimmed(kept), inbox.next());
    assertEquals(kept, ((LogRecord) inbox.next()).position());

    long last = client.append("follow", "m", "d").join();
    assertEquals(4, Inbox.until(records, it -> it instanceof LogRecord record && record.position() == last).size());
    assertNull(inbox.items.peek());
    assertEquals(Bytes.of("c"), ((LogRecord) inbox.next()).value());
    inbox.subscription.join().request(0);
    assertInstanceOf(IllegalArgumentException.class, assertThrows(ExecutionException.class, inbox.end::get).getCause());
  }

  @Test
  void aWatchGivesTheStateAndThenItsChanges() throws Exception {
    Bytes ann = Bytes.of("online/ann");
    Item item = new Item(ann, Bytes.of("yes"), client.put("watch", "online/ann", "yes").join());
    Inbox<Watched> prefix = Inbox.of(client.watchPrefix("watch", "online/"), 0);
    Inbox<Watched> key = Inbox.of(client.watch("watch", "online/ann"), 0);
    assertEquals(List.of(new Watched.Reset(), item, new Watched.CaughtUp()), List.of(prefix.next(), prefix.next(), prefix.next()));
    assertEquals(List.of(item, new Watched.CaughtUp()), List.of(key.next(), key.next()));
    write("watch", new Batch().delete(ann));
    assertEquals(List.of(new Watched.Absent(ann), new Watched.Absent(ann)), List.of(prefix.next(), key.next()));
    write("watch", new Batch().dropKeys("online/"));
    assertInstanceOf(Watched.AbsentPrefix.class, prefix.next());
  }

  private List<ChangeBatch> catchUp(Bytes cursor) throws InterruptedException {
    return Inbox.until(client.changes(new FeedOptions().prefix("feed/").cursor(cursor)), it -> it.shardsBehind() == 0);
  }

  private static Stream<Change> puts(List<ChangeBatch> batches) {
    return batches.stream().flatMap(it -> it.changes().stream()).filter(it -> it.kind() == Change.Kind.PUT);
  }

  @Test
  void aFeedGoesOnFromTheCursorOfAnyBatchAndTellsWhatWasDeletedMeanwhile() throws Exception {
    List<String> rooms = IntStream.range(10, 50).mapToObj(it -> "feed/" + it).toList();
    rooms.subList(0, 20).forEach(room -> client.put(room, "old", "").join());
    Inbox<ChangeBatch> feed = Inbox.of(client.changes(new FeedOptions().prefix("feed/")), 0);
    List<ChangeBatch> first = new ArrayList<>();
    for (int count = 21; count <= rooms.size(); count++) {
      client.put(rooms.get(count - 1), "old", "").join();
      while (puts(first).count() < count) {
        first.add(feed.next());
      }
    }
    for (int length = 1; length <= first.size(); length++) {
      Stream<Change> all = Stream.concat(puts(first.subList(0, length)), puts(catchUp(first.get(length - 1).cursor())));
      assertEquals(rooms, all.map(it -> it.partition().toString()).sorted().toList());
    }

    write("feed/17", new Batch().delete("old").put("new", ""));
    List<ChangeBatch> later = catchUp(first.get(first.size() - 1).cursor());
    assertEquals(List.of(Bytes.of("new")), puts(later).map(Change::name).toList());
    List<Change.Scope> scopes = later.stream().flatMap(it -> it.changes().stream()).map(Change::scope).filter(it -> it != null).toList();
    Stream<Change> gone = Stream.concat(puts(first), puts(later)).filter(put -> scopes.stream().anyMatch(it -> it.removes(put.token(), put.name(), put.version())));
    assertEquals(List.of("feed/17 old"), gone.map(it -> it.partition() + " " + it.name()).toList());
    fails(Reason.INVALID, false, Inbox.all(client.changes(new FeedOptions().cursor(Bytes.of("nonsense")))));
  }

  @Test
  void eachOfManyWritesIsAppliedByItselfAndOneThatFailsSaysAtWhichStep() {
    client.put("fan/2", "count", "soon").join();
    Batch batch = new Batch().ifBelow("at", 1).put("at", "1").increment("count", 1);
    List<CompletableFuture<List<Effect>>> outcomes = client.writeMany(List.of(new Write("fan/1", batch), new Write("fan/2", batch)));
    assertEquals(1, outcomes.get(0).join().get(1).counter());
    assertEquals(2, fails(Reason.NOT_A_COUNTER, false, outcomes.get(1)).getStep());
  }

  private static List<String> records(Member.Work work) {
    return work.changes().stream().filter(it -> it.kind() == Change.Kind.RECORD).map(it -> it.value().toString()).toList();
  }

  private static Member.Work nextWithRecords(Member member) {
    Member.Work work = member.next().join();
    for (; records(work).isEmpty(); work = member.next().join()) {
      work.acknowledge().join();
    }
    return work;
  }

  @Test
  void aGroupGivesAgainWhatWasNotAcknowledgedAndTakesNoWordAboutAnEarlierBatch() {
    client.append("push/1", "m", "before").join();
    try (Member member = client.group("push", new GroupOptions().prefix("push/").log("m").fromNow().member("ann"))) {
      member.next().join().acknowledge().join();
      client.append("push/1", "m", "after").join();
      Member.Work first = nextWithRecords(member);
      Member.Work again = nextWithRecords(member);
      assertEquals(List.of(List.of("after"), List.of("after")), List.of(records(first), records(again)));
      assertEquals(List.of(false, true, true), List.of(first.acknowledge().join(), again.renew().join(), again.acknowledge().join()));
      Group group = client.groups().join().get(0);
      assertEquals("push push/ m ann", group.name() + " " + group.prefix() + " " + group.log() + " " + group.members().get(0).name());
      fails(Reason.INVALID, false, client.deleteGroup("push"));

      client.resetGroup("push", false).join();
      assertEquals(List.of("before", "after"), records(nextWithRecords(member)));
      member.leave().join();
    }
    assertEquals(List.of(true, false), List.of(client.deleteGroup("push").join(), client.deleteGroup("push").join()));
  }

  @Test
  void whatCannotBeSentAsItWasMeantIsRefused() {
    Batch batch = new Batch();
    List<Executable> impossible = List.of(
        () -> batch.put("\uD83D", ""), () -> batch.put("k", "", Duration.ofNanos(-1)), () -> batch.trim("m", -1), () -> batch.ifVersion("k", -1),
        () -> batch.append("m", "", Instant.ofEpochSecond(-1)), () -> Query.log("bad", "m").limit(0), () -> client.follow("bad", "m", -1));
    impossible.forEach(it -> assertThrows(IllegalArgumentException.class, it));
    fails(Reason.INVALID, false, client.write("bad", batch));
    fails(Reason.INVALID, false, client.write("bad", new Batch().put("k", "", Duration.ZERO)));
    fails(Reason.INVALID, false, client.put("bad", "k", Bytes.of(new byte[2 << 20])));
    fails(Reason.INVALID, false, client.write("bad", new Batch().put("k", ""), new UUID(0, 0)));
    fails(Reason.INVALID, false, Inbox.all(client.changes(new FeedOptions().slice(1, 1))));
    assertTrue(names(client.partitions("bad")).isEmpty());
  }

  @Test
  void timesAreSentAsByEveryOtherClient() throws Exception {
    String table = Files.readString(Path.of("../durations.json"));
    String times = table.substring(table.indexOf("\"times\""));
    List<String> sent = Cluster.fields(times, "micros").stream().map(micros -> {
      Instant time = Instant.EPOCH.plus(Long.parseLong(micros), ChronoUnit.MICROS);
      write("times", new Batch().append("m", "", time));
      return String.valueOf(client.read(Query.log("times", "m").since(time)).join().records().get(0).time().toEpochMilli());
    }).toList();
    assertEquals(List.of(3, Cluster.fields(times, "time_ms")), List.of(sent.size(), sent));
  }

  @Test
  void oneOfManyWritesFailsByItselfForItsRequestId() {
    Batch batch = new Batch().increment("count", 1);
    List<CompletableFuture<List<Effect>>> outcomes = client.writeMany(List.of(new Write(Bytes.of("ids"), batch, UUID.randomUUID()), new Write("ids", batch)));
    assertInstanceOf(FlotillaException.class, outcomes.get(0).handle((effects, failure) -> failure).join());
    assertEquals(1, outcomes.get(1).join().get(0).counter());
  }
}
