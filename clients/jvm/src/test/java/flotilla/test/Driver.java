package flotilla.test;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import flotilla.Batch;
import flotilla.Bytes;
import flotilla.Client;
import flotilla.Effect;
import flotilla.FlotillaException;
import flotilla.Item;
import flotilla.LogRecord;
import flotilla.Query;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Lets the suite in faults/shipped, which defines its input and output, drive the JVM client. */
public record Driver(Client client, String id, String room) {
  @SuppressWarnings("FutureReturnValueIgnored") // Each prints its own failure.
  public static void main(String[] arguments) throws IOException {
    System.out.println();
    Client client = Client.connect(arguments[arguments.length - 1]).join();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, ISO_8859_1));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ", -1);
      new Driver(client, words[0], words[2]).serve(words).exceptionally(thrown -> {
        FlotillaException failure = (FlotillaException) (thrown instanceof CompletionException ? thrown.getCause() : thrown);
        System.out.println(words[0] + (failure.isOutcomeUnknown() ? " unknown " : " failed ") + failure.getMessage());
        return null;
      });
    }
  }

  private void answer(long position, String label) {
    System.out.println(id + " ok " + position + " " + label);
  }

  private void answer(LogRecord record) {
    String text = new String(record.value().toArray(), 0, Math.min(256, record.value().size()), ISO_8859_1);
    answer(record.position(), text.replaceFirst("\\.+$", ""));
  }

  private CompletableFuture<?> serve(String[] words) {
    return switch (words[1]) {
      case "append" -> {
        Bytes value = Bytes.of(words[3] + ".".repeat(Math.max(0, Integer.parseInt(words[4]) - words[3].length())));
        Batch batch = new Batch().append("log", value);
        for (int key = 0; key < Integer.parseInt(words[5]); key++) {
          batch.put(String.valueOf(key), value);
        }
        yield version(batch).thenAccept(position -> answer(position, "-"));
      }
      case "latest" -> latest("log").thenAccept(it -> it.ifPresentOrElse(this::answer, () -> answer(0, "-")));
      case "step" -> step(words[3], Long.parseLong(words[4])).thenAccept(number -> answer(number, "-"));
      default -> Inbox.forEach(client.follow(room, "log", 0), it -> answer((LogRecord) it));
    };
  }

  private CompletableFuture<Long> step(String kind, long last) {
    return switch (kind) {
      case "put" -> client.put(room, "key", "");
      case "get" -> client.get(room, "key").thenApply(Driver::version);
      case "put-if" -> version(new Batch().ifVersion("key", last).put("key", ""));
      case "scan" -> firstKey(Query.keys(room));
      case "scan-back" -> firstKey(Query.keys(room).reverse());
      case "get-many" -> client.readMany(List.of(Query.key(room, "key"))).get(0).thenApply(Driver::version);
      case "count-if" -> effect(new Batch().ifExists("key").increment("count", 1)).thenApply(Effect::counter);
      case "add" -> client.append(room, "notes", "");
      case "read-log" -> latest("notes").thenApply(it -> it.map(LogRecord::position).orElse(0L));
      case "logs" -> Inbox.all(client.logs(room)).thenApply(it -> (long) it.size());
      case "partitions" -> Inbox.all(client.partitions(room)).thenApply(it -> (long) it.size());
      case "erase" -> version(new Batch().erase("notes", last));
      default -> effect(new Batch().dropPartition()).thenApply(it -> 0L);
    };
  }

  private CompletableFuture<Effect> effect(Batch batch) {
    return client.write(room, batch).thenApply(effects -> effects.get(0));
  }

  private CompletableFuture<Long> version(Batch batch) {
    return effect(batch).thenApply(Effect::version);
  }

  private static long version(Optional<Item> item) {
    return item.map(Item::version).orElse(0L);
  }

  private CompletableFuture<Long> firstKey(Query.Keys keys) {
    return client.read(keys).thenApply(page -> version(page.items().stream().findFirst()));
  }

  private CompletableFuture<Optional<LogRecord>> latest(String log) {
    return client.read(Query.log(room, log).limit(1)).thenApply(page -> page.records().stream().findFirst());
  }
}
