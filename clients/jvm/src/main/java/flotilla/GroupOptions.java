package flotilla;

import org.jspecify.annotations.Nullable;

/** The first member makes the group. Later ones must give the same prefix and log. A call takes a copy of it. */
public final class GroupOptions {
  private Bytes prefix = Bytes.EMPTY;
  private @Nullable Bytes log;
  private boolean fromNow;
  private int batchBytes;
  private Bytes member = Bytes.EMPTY;

  /** Everything, from the beginning. */
  public GroupOptions() {}

  /** Only the partitions whose names begin with it. */
  public GroupOptions prefix(Bytes prefix) {
    this.prefix = prefix;
    return this;
  }

  public GroupOptions prefix(String prefix) {
    return prefix(Bytes.of(prefix));
  }

  /** Only the logs of this name, and no keys. */
  public GroupOptions log(Bytes log) {
    this.log = log;
    return this;
  }

  public GroupOptions log(String log) {
    return log(Bytes.of(log));
  }

  /** If this member makes the group, it leaves out what exists before the first batch. */
  public GroupOptions fromNow() {
    fromNow = true;
    return this;
  }

  /** About how large a batch may be, from 4 KiB to 512 KiB. The default is 64 KiB. */
  public GroupOptions batchBytes(int bytes) {
    batchBytes = (int) Job.natural("size of a batch", bytes);
    return this;
  }

  /** What {@link Client#groups} calls this member. */
  public GroupOptions member(String name) {
    member = Bytes.of(name);
    return this;
  }

  Job appendTo(Job job) {
    return job.blob(prefix).optional(log).flag(fromNow).count(batchBytes).blob(member);
  }
}
