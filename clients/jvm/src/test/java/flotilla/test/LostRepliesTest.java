package flotilla.test;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;

import flotilla.Batch;
import flotilla.Client;
import flotilla.Reason;
import flotilla.Write;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every method that changes anything says that its outcome is unknown if its reply is lost. */
class LostRepliesTest {
  private static final String MARK = "doubtful";
  private static final Map<String, Function<Client, Future<?>>> CHANGES = Map.of(
      "write", it -> it.write(MARK, new Batch().delete("k")),
      "writeMany", it -> it.writeMany(List.of(new Write(MARK, new Batch().delete("k")))).get(0),
      "put", it -> it.put(MARK, "k", ""),
      "increment", it -> it.increment(MARK, "k", 1),
      "append", it -> it.append(MARK, "m", ""),
      "resetGroup", it -> it.resetGroup(MARK, true),
      "deleteGroup", it -> it.deleteGroup(MARK));
  private static final Set<String> OTHERS = Set.of(
      "connect", "newRequestId", "close", "read", "get", "readMany", "scan", "logs", "partitions", "follow", "watch", "watchPrefix", "changes", "group", "groups");

  @Test
  void theTableOfChangesLacksNoMethod() {
    Stream<Method> methods = Stream.of(Client.class.getDeclaredMethods()).filter(it -> Modifier.isPublic(it.getModifiers()));
    assertEquals(CHANGES.keySet(), methods.map(Method::getName).filter(it -> !OTHERS.contains(it)).collect(Collectors.toSet()));
  }

  @Test
  void aChangeIsInDoubtOnceItHasBeenSent(@TempDir Path folder) throws Exception {
    Cluster cluster = Cluster.start(folder, "--nodes", "1");
    try {
      for (Function<Client, Future<?>> change : CHANGES.values()) {
        try (ServerSocket relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
          CountDownLatch marked = relay(relay, cluster.address());
          Client client = Client.connect("127.0.0.1:" + relay.getLocalPort(), Cluster.patient()).join();
          Future<?> call = change.apply(client);
          marked.await();
          client.close();
          WithCluster.fails(Reason.CLOSED, true, call);
        }
      }
    } finally {
      cluster.stop();
    }
  }

  /** Stands in for the node. Once a connection has carried the mark, its replies are dropped. */
  private static CountDownLatch relay(ServerSocket listener, String node) {
    CountDownLatch marked = new CountDownLatch(1);
    inBackground(() -> {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(node.substring(node.indexOf(':') + 1)));
        AtomicBoolean isMarked = new AtomicBoolean();
        copy(near, far, text -> {
          if (text.contains(MARK)) {
            isMarked.set(true);
            marked.countDown();
          }
          return text;
        });
        copy(far, near, text -> isMarked.get() ? "" : text.replace(node, "127.0.0.1:" + listener.getLocalPort()));
      }
    });
    return marked;
  }

  private static void copy(Socket from, Socket to, UnaryOperator<String> edit) {
    inBackground(() -> {
      try (to) {
        byte[] bytes = new byte[1 << 16];
        for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
          to.getOutputStream().write(edit.apply(new String(bytes, 0, count, ISO_8859_1)).getBytes(ISO_8859_1));
        }
      }
    });
  }

  private interface SocketWork {
    void run() throws IOException;
  }

  private static void inBackground(SocketWork work) {
    Thread thread = new Thread(() -> {
      try {
        work.run();
      } catch (IOException closed) {
        // That is how each ends.
      }
    });
    thread.setDaemon(true);
    thread.start();
  }
}
