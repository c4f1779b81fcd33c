package flotilla.test;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import flotilla.Client;
import flotilla.Options;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Three real nodes. */
record Cluster(Path dir, Process local, List<String> addrs, List<String> pids) {
  private static final String BINARY = System.getenv().getOrDefault("FLOTILLA_BIN", "flotilla");

  static Cluster start(Path parent, String... flags) throws Exception {
    for (int attempt = 0; attempt < 5; attempt++) { // The ports may be taken.
      Path dir = Files.createTempDirectory(parent, "cluster");
      int port = 20_000 + 6 * ThreadLocalRandom.current().nextInt(2000);
      List<String> words = new ArrayList<>(List.of(BINARY, "local", "--dir", dir.toString(), "--shards", "8", "--port", String.valueOf(port)));
      words.addAll(List.of(flags));
      Process local = new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
      Path manifest = dir.resolve("cluster.json");
      while (!Files.exists(manifest) && local.isAlive()) {
        Thread.sleep(20);
      }
      if (local.isAlive()) {
        String json = Files.readString(manifest);
        return new Cluster(dir, local, fields(json, "addr"), fields(json, "pid"));
      }
    }
    throw new AssertionError("the cluster did not start");
  }

  /** Every plain value of that name. */
  static List<String> fields(String json, String name) {
    return Pattern.compile('"' + name + "\": *\"?([^\",}\\s]+)").matcher(json).results().map(it -> it.group(1)).toList();
  }

  static Options patient() {
    return new Options().timeout(Duration.ofMinutes(1));
  }

  String address() {
    return String.join(",", addrs);
  }

  Client connect() {
    return Client.connect(address(), patient()).join();
  }

  /** It must end by itself, and succeed. */
  String run(String... words) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("FLOTILLA_ADDR", address());
    Process process = builder.start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8).trim();
    assertEquals(0, process.waitFor(), printed);
    return printed;
  }

  String flotilla(String... words) throws IOException, InterruptedException {
    return run(Stream.concat(Stream.of(BINARY), Stream.of(words)).toArray(String[]::new));
  }

  String leader(String partition) throws Exception {
    String id = fields(flotilla("locate", partition, "--json"), "leader").get(0);
    return pids.get(fields(Files.readString(dir.resolve("cluster.json")), "id").indexOf(id));
  }

  /** A node serves until the signal has taken hold. */
  void pause(List<String> nodes) throws Exception {
    for (String pid : nodes) {
      run("sh", "-c", "kill -STOP " + pid);
      while (!run("ps", "-o", "state=", "-p", pid).startsWith("T")) {
        Thread.sleep(1);
      }
    }
  }

  void resume() throws Exception {
    run("sh", "-c", "kill -CONT " + String.join(" ", pids));
  }

  void stop() throws Exception {
    resume();
    local.destroy();
    local.waitFor();
  }
}
