package flotilla;

import org.jspecify.annotations.Nullable;

/** Which changes a feed gives. A call takes a copy of it. */
public final class FeedOptions {
  private @Nullable Bytes cursor;
  private Bytes prefix = Bytes.EMPTY;
  private int slice;
  private int slices = 1;
  private boolean awaitsExpiry;

  /** Everything, for a consumer that begins with an empty copy. */
  public FeedOptions() {}

  /** From {@link ChangeBatch#cursor}, or several of them joined. */
  public FeedOptions cursor(@Nullable Bytes cursor) {
    this.cursor = cursor;
    return this;
  }

  /** Only the partitions whose names begin with it. */
  public FeedOptions prefix(Bytes prefix) {
    this.prefix = prefix;
    return this;
  }

  public FeedOptions prefix(String prefix) {
    return prefix(Bytes.of(prefix));
  }

  /** This consumer's number, from 0, among the {@code slices} that share the shards. */
  public FeedOptions slice(int slice, int slices) {
    this.slice = (int) Job.natural("slice", slice);
    this.slices = (int) Job.natural("number of slices", slices);
    return this;
  }

  /** A shard counts as behind until what had expired has been announced too, which reads all of it. */
  public FeedOptions awaitExpiry() {
    awaitsExpiry = true;
    return this;
  }

  Job appendTo(Job job) {
    return job.optional(cursor).blob(prefix).count(slice).count(slices).flag(awaitsExpiry);
  }
}
