package flotilla;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Apply its changes in order, and then save its cursor. */
public final class ChangeBatch {
  /** A whole cursor, or what has moved since an earlier part. Cursors that are joined make a cursor. */
  private record Part(@Nullable Part earlier, Iterable<Bytes> cursors) {}

  private final List<Change> changes;
  private final Map<Integer, Bytes> moved;
  private final int shardsBehind;
  private final Part part;

  private ChangeBatch(Outcome batch, @Nullable Part last) {
    changes = batch.list(Outcome::change);
    moved = batch.list(it -> Map.entry(it.count(), it.blob())).stream().collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
    shardsBehind = batch.count();
    Bytes whole = batch.optional(Outcome::blob);
    if (whole != null) {
      part = new Part(null, List.of(whole));
    } else {
      part = last != null && moved.isEmpty() ? last : new Part(last, moved.values());
    }
  }

  /** Reads one feed's batches, in order. */
  static Function<Outcome, List<ChangeBatch>> reader() {
    return new Function<>() {
      private @Nullable Part last;

      @Override
      public List<ChangeBatch> apply(Outcome outcome) {
        ChangeBatch batch = new ChangeBatch(outcome, last);
        last = batch.part;
        return List.of(batch);
      }
    };
  }

  public List<Change> changes() {
    return changes;
  }

  /** It is 0 once the feed has given every change that was acknowledged before it was opened. */
  public int shardsBehind() {
    return shardsBehind;
  }

  /** A cursor for each shard that this batch has moved. Keep each shard's latest, and join them to resume. */
  public Map<Integer, Bytes> moved() {
    return moved;
  }

  /** Covers this batch and those before it. It takes time for each shard, so call it only when you save it. */
  public Bytes cursor() {
    Deque<Part> parts = new ArrayDeque<>();
    for (Part it = part; it != null; it = it.earlier) {
      parts.addFirst(it);
    }
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    parts.forEach(it -> it.cursors.forEach(cursor -> joined.writeBytes(cursor.array)));
    return new Bytes(joined.toByteArray());
  }
}
