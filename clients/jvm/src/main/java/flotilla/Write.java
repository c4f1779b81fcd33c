package flotilla;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A batch for one partition. Writes with the same request id take effect at most once. */
public record Write(Bytes partition, Batch batch, @Nullable UUID requestId) {
  public Write(String partition, Batch batch) {
    this(Bytes.of(partition), batch, null);
  }

  /** Any other would have the library refuse the whole job that it is in. */
  boolean hasSoundId() {
    return requestId == null || requestId.version() == 7;
  }

  Job appendTo(Job job) {
    return batch.appendTo(job.id(requestId).blob(partition));
  }
}
