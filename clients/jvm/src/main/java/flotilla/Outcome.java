package flotilla;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@code clients/bindings/jobs/src/wire/outcomes.rs} has written. */
final class Outcome {
  private static final byte FAILED = 0;
  private static final LogRecord.Kind[] RECORD_KINDS = LogRecord.Kind.values();
  private static final Change.Kind[] CHANGE_KINDS = Change.Kind.values();

  private final ByteBuffer in;

  Outcome(ByteBuffer in) {
    this.in = in;
  }

  boolean hasMore() {
    return in.hasRemaining();
  }

  boolean flag() {
    return in.get() != 0;
  }

  int count() {
    return in.getInt();
  }

  long number() {
    return in.getLong();
  }

  private long numberOrZero() {
    return flag() ? number() : 0;
  }

  Bytes blob() {
    byte[] bytes = new byte[count()];
    in.get(bytes);
    return new Bytes(bytes);
  }

  /** The next blob, as an outcome of its own. */
  Outcome framed() {
    int length = count();
    Outcome inner = new Outcome(in.slice(in.position(), length));
    in.position(in.position() + length);
    return inner;
  }

  <T> @Nullable T optional(Function<Outcome, T> read) {
    return flag() ? read.apply(this) : null;
  }

  <T> List<T> list(Function<Outcome, T> read) {
    int length = count();
    List<T> all = new ArrayList<>(length);
    while (all.size() < length) {
      all.add(read.apply(this));
    }
    return Collections.unmodifiableList(all);
  }

  /** Reads a whole outcome, and throws it if it is a failure. */
  <T extends @Nullable Object> T unwrap(Function<Outcome, T> read) {
    if (in.get() == FAILED) {
      throw new FlotillaException(this);
    }
    return read.apply(this);
  }

  UUID id() {
    return new UUID(number(), number());
  }

  Instant time() {
    return Instant.ofEpochMilli(number());
  }

  List<Effect> effects() {
    return list(it -> new Effect(number(), numberOrZero()));
  }

  Item item() {
    return new Item(blob(), blob(), number());
  }

  Optional<Item> itemIfAny() {
    return Optional.ofNullable(optional(Outcome::item));
  }

  KeyPage keyPage() {
    return new KeyPage(list(Outcome::item), optional(Outcome::blob));
  }

  LogRecord logRecord() {
    return new LogRecord(RECORD_KINDS[in.get()], number(), blob(), time(), numberOrZero());
  }

  LogPage logPage() {
    return new LogPage(list(Outcome::logRecord), number(), flag(), number());
  }

  /** A subscription's events, of which it keeps those of one type. */
  <T> List<T> events(Class<T> type) {
    return list(Outcome::event).stream().filter(type::isInstance).map(type::cast).toList();
  }

  private Object event() {
    return switch (in.get()) {
      case 0 -> logRecord();
      case 1 -> new Followed.Trimmed(number());
      case 2 -> new Followed.Rewound(number());
      case 3 -> item();
      case 4 -> new Watched.Absent(blob());
      case 5 -> new Watched.AbsentPrefix(blob());
      case 6 -> new Watched.Reset();
      case 7 -> new Watched.CaughtUp();
      default -> throw new IllegalStateException("the native library is of another build");
    };
  }

  Group group() {
    return new Group(blob().toString(), blob(), optional(Outcome::blob), Duration.ofMillis(number()), list(Outcome::share));
  }

  private Group.Share share() {
    return new Group.Share(blob().toString(), count(), list(Outcome::count), flag());
  }

  Change change() {
    return new Change(CHANGE_KINDS[in.get()], blob(), number(), blob(), number(), blob(), optional(Outcome::time), optional(Outcome::scope));
  }

  private Change.Scope scope() {
    return new Change.Scope(number(), number(), blob(), optional(Outcome::blob), list(Outcome::number));
  }
}
