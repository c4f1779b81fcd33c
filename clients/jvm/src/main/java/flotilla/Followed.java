package flotilla;

/** What the follower of a log is given. */
public sealed interface Followed permits LogRecord, Followed.Trimmed, Followed.Rewound {
  /** Any records between the last one followed and {@code before} were trimmed unseen. */
  record Trimmed(long before) implements Followed {}

  /** A recovery may have lost records that were followed. Forget those from {@code resumeFrom} on, which come again. */
  record Rewound(long resumeFrom) implements Followed {}
}
