package flotilla;

/** What the watcher of a key or a prefix is given. */
public sealed interface Watched permits Item, Watched.Absent, Watched.AbsentPrefix, Watched.Reset, Watched.CaughtUp {
  /** The key is deleted, dropped or expired, or never was. */
  record Absent(Bytes key) implements Watched {}

  /** Every key that starts with {@code prefix} has been dropped. */
  record AbsentPrefix(Bytes prefix) implements Watched {}

  /** Forget all of the watched prefix's keys, since its whole state follows. */
  record Reset() implements Watched {}

  /** All that was acknowledged before the watch began, or last resumed, has come. */
  record CaughtUp() implements Watched {}
}
