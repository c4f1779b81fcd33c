package flotilla.test;

import flotilla.Client;
import flotilla.Followed;
import flotilla.LogRecord;
import flotilla.Options;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** benchmarks/bindings/run.sh runs this, with the address, the number of rooms to follow, and a node to kill. */
public final class Timing {
  private static final String VALUE = "x".repeat(100);

  private Timing() {}

  /** Makes the calls numbered below {@code count}, a thousand at a time. */
  @SuppressWarnings("FutureReturnValueIgnored") // A call that fails leaves a 0.
  private static long[] inFlight(int count, IntFunction<CompletableFuture<Long>> call) {
    Semaphore room = new Semaphore(1000);
    long[] positions = new long[count];
    IntStream.range(0, count).forEach(at -> {
      room.acquireUninterruptibly();
      call.apply(at).whenComplete((position, failure) -> {
        positions[at] = failure == null ? position : 0;
        room.release();
      });
    });
    room.acquireUninterruptibly(1000);
    if (IntStream.range(0, count).anyMatch(at -> positions[at] == 0)) {
      throw new AssertionError("a write failed");
    }
    return positions;
  }

  private static double cpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e3;
  }

  public static void main(String[] arguments) throws InterruptedException {
    Client client = Client.connect(arguments[0], new Options().timeout(Duration.ofMinutes(1))).join();
    for (int count : List.of(500_000, 1_000_000, 1_000_000)) {
      long began = System.nanoTime();
      double cpu = cpuMicros();
      inFlight(count, at -> client.append("busy/" + at % 10_000, "m", VALUE));
      System.out.printf("%.0f writes/s, %.1f us of CPU each%n", 1e9 * count / (System.nanoTime() - began), (cpuMicros() - cpu) / count);
    }

    int rooms = Integer.parseInt(arguments[1]);
    long began = System.nanoTime();
    List<Inbox<Followed>> followers = IntStream.range(0, rooms).mapToObj(it -> Inbox.of(client.follow("room/" + it, "m", 0), Long.MAX_VALUE)).toList();
    for (boolean kills : List.of(false, true, false)) {
      long[] written = inFlight(rooms, room -> {
        if (kills && room == rooms / 2) {
          ProcessHandle.of(Long.parseLong(arguments[2])).orElseThrow().destroyForcibly();
        }
        return client.append("room/" + room, "m", VALUE);
      });
      for (int room = 0; room < rooms; room++) {
        if (!(followers.get(room).items.poll(1, TimeUnit.MINUTES) instanceof LogRecord record && record.position() == written[room])) {
          throw new AssertionError("room " + room + " missed a record, and ended with " + followers.get(room).end);
        }
      }
    }
    System.out.printf("followed 3 records in each of %d rooms through a failover in %.1f s%n", rooms, (System.nanoTime() - began) / 1e9);
  }
}
