package flotilla;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group, as it is listed.
 *
 * @param lag the group has acknowledged every change that is older than about this
 */
public record Group(String name, Bytes prefix, @Nullable Bytes log, Duration lag, List<Share> members) {
  /**
   * What one member has.
   *
   * @param node the one that serves it
   * @param busy it has had one batch for over a second, and so takes no more slices
   */
  public record Share(String name, int node, List<Integer> slices, boolean busy) {}
}
