package flotilla.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import flotilla.Batch;
import flotilla.Client;
import flotilla.Followed;
import flotilla.GroupOptions;
import flotilla.LogRecord;
import flotilla.Member;
import flotilla.Options;
import flotilla.Query;
import flotilla.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a caller is told when nodes fail, or when it gives up. */
class FailuresTest extends WithCluster {
  private List<Long> appendAtOnce(int first) {
    List<CompletableFuture<Long>> calls = IntStream.range(first, first + 1000).parallel().mapToObj(it -> client.append("failover", "m", String.valueOf(it))).toList();
    return calls.stream().map(CompletableFuture::join).toList();
  }

  @Test
  void appendsAndAFollowGoThroughTheLossOfTheirLeaderEachRecordOnce() throws Exception {
    Inbox<Followed> inbox = Inbox.of(client.follow("failover", "m", 0), 2000);
    List<Long> positions = new ArrayList<>(appendAtOnce(0));
    cluster.pause(List.of(cluster.leader("failover")));
    positions.addAll(appendAtOnce(1000));
    for (long position : positions.stream().sorted().toList()) {
      LogRecord record = (LogRecord) inbox.items.take();
      assertEquals(List.of(position, position), List.of(record.position(), positions.get(Integer.parseInt(record.value().toString()))));
    }
  }

  @Test
  void aWriteThatWasCancelledOrClosedIsSettledByItsRequestId() throws Exception {
    Client other = cluster.connect();
    Batch count = new Batch().increment("count", 1);
    List.of(client, other).forEach(it -> it.write("doubt", count).join());
    cluster.pause(cluster.pids());
    UUID own = Client.newRequestId();
    Future<?> cancelled = client.write("doubt", count, own);
    Future<?> write = other.write("doubt", count);
    List<Future<?>> reads = List.of(other.get("doubt", "k"), Inbox.all(other.follow("doubt", "m", 0)));
    Thread.sleep(500);
    assertTrue(cancelled.cancel(false));
    other.close();
    other.close();
    UUID given = fails(Reason.CLOSED, true, write).getRequestId();
    reads.forEach(it -> fails(Reason.CLOSED, false, it));
    fails(Reason.CLOSED, false, other.write("doubt", count));

    cluster.resume();
    List.of(own, given, own, given).forEach(id -> client.write("doubt", count, id).join());
    assertEquals(4, client.increment("doubt", "count", 0).join());
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // Both the calls and the threads that make them are awaited.
  void everyCallEndsThoughThreadsRaceWithACloseAndItsExecutorHasBeenShutDown() throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    for (int round = 0; round < 30; round++) {
      ExecutorService executor = Executors.newSingleThreadExecutor();
      Client own = Client.connect(cluster.address(), Cluster.patient().executor(executor)).join();
      List<CompletableFuture<CompletableFuture<?>>> calls = IntStream.range(0, 400)
          .mapToObj(at -> CompletableFuture.<CompletableFuture<?>>supplyAsync(() -> at % 2 == 0 ? own.get("race", "k") : Inbox.all(own.watch("race", "k")), threads))
          .toList();
      calls.get(10 * round).join().cancel(false);
      executor.shutdown();
      own.close();
      for (int at = 1; at < calls.size(); at += 2) {
        fails(Reason.CLOSED, false, calls.get(at).join());
        calls.get(at - 1).join().exceptionally(failure -> null).join();
      }
    }
    threads.shutdown();
  }

  @Test
  void aCallThatIsUnderWayIsAlwaysCancelled() throws Exception {
    cluster.pause(cluster.pids());
    assertTrue(IntStream.range(0, 20_000).allMatch(at -> client.get("cancel", "k").cancel(false)));
  }

  @Test
  void connectingFailsWithTheAddressOrWithWhatIsWrongWithIt() throws Exception {
    cluster.pause(cluster.pids());
    Future<Client> silent = Client.connect(cluster.address(), new Options().timeout(Duration.ofMillis(300)));
    assertTrue(fails(Reason.CANNOT_CONNECT, false, silent).getMessage().contains(cluster.addrs().get(0)));
    fails(Reason.INVALID, false, Client.connect("Upper@a:1"));
    fails(Reason.INVALID, false, Client.connect(cluster.address(), new Options().token("t")));
  }

  @Test
  void aSecuredClusterTakesACertificateOrATokenWithinItsRights() throws Exception {
    Cluster secured = Cluster.start(folder, "--secure");
    Path certs = secured.dir().resolve("certs");
    Options trust = Cluster.patient().tlsCa(certs.resolve("ca.crt"));
    Options admin = Cluster.patient().tlsCa(certs.resolve("ca.crt")).certificate(certs.resolve("client.admin.crt"), certs.resolve("client.admin.key"));
    try (Client writer = Client.connect(secured.address(), admin).join()) {
      writer.put("room", "k", "v").join();
      fails(Reason.UNAUTHENTICATED, false, Client.connect(secured.address(), trust.token("wrong")));
      trust.token(secured.flotilla("cert", "token", "chat", "--role", "read", "--dir", certs.toString()));
      Client reader = null;
      while (reader == null) { // Nodes look for new users once a second.
        Thread.sleep(100);
        reader = Client.connect(secured.address(), trust).exceptionally(failure -> null).join();
      }
      fails(Reason.DENIED, false, reader.put("room", "k", ""));
      reader.close();
    } finally {
      secured.stop();
    }
  }

  @Test
  void afterARecoveryTheOldAddressIsRefusedAndAFollowerIsToldWhereLostWritesBegan() throws Exception {
    Cluster own = Cluster.start(folder);
    String name = Cluster.fields(own.flotilla("status", "--json"), "name").get(0);
    try (Client old = Client.connect(name + "@" + own.address(), Cluster.patient()).join()) {
      long lost = old.append("room", "m", "kept").join() + (1 << 30);
      String address = Cluster.fields(own.flotilla("recover", "--went-back", "--accept-data-loss", "--json", "--timeout", "60s"), "address").get(0);
      fails(Reason.RENAMED, false, old.get("room", "k"));
      try (Client renamed = Client.connect(address, Cluster.patient()).join()) {
        Followed.Rewound rewound = assertInstanceOf(Followed.Rewound.class, Inbox.of(renamed.follow("room", "m", lost), 0).next());
        Long resumeFrom = fails(Reason.INVALID, false, renamed.read(Query.log("room", "m").from(lost))).getResumeFrom();
        assertNotNull(resumeFrom);
        assertEquals(resumeFrom, rewound.resumeFrom());
      }
    } finally {
      own.stop();
    }
  }

  @Test
  void aMembersCancelledCallsEndAndHoldUpNeitherTheNextNorItsLeaving() throws Exception {
    Member member = client.group("polling", new GroupOptions().prefix("polling/").fromNow());
    IntStream.range(0, 2).forEach(it -> member.next().join().acknowledge().join());
    // Each that went on would take a batch.
    IntStream.range(0, 500).forEach(it -> member.next().cancel(false));
    member.next().get(1, TimeUnit.MINUTES);
    List<CompletableFuture<Member.Work>> waiting = IntStream.range(0, 500).mapToObj(it -> member.next()).toList();
    client.get("polling", "k").join(); // They have all begun by then.
    member.close();
    assertThrows(ExecutionException.class, () -> waiting.get(499).get(1, TimeUnit.MINUTES));
  }

  @Test
  void aCallbackMayWaitForAnotherCallThoughTheExecutorRefusesWork() throws Exception {
    Executor refusing = work -> {
      throw new RejectedExecutionException();
    };
    for (Executor full : List.of(refusing, Runnable::run)) {
      try (Client own = Client.connect(cluster.address(), Cluster.patient().executor(full)).join()) {
        cluster.pause(cluster.pids());
        Future<?> nested = own.get("full", "k").thenApply(item -> own.get("full", "k").join());
        cluster.resume();
        nested.get(1, TimeUnit.MINUTES);
      }
    }
  }
}
