package flotilla;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads that each say which comes next. */
final class Pages<T> implements Batches.Source<T> {
  /** One read. Its answer is a page's items, and the next read unless that page is the last. */
  private record Step<T>(Job job, Function<Outcome, Page<T>> read) {}

  private record Page<T>(List<T> items, @Nullable Step<T> next) {}

  private final Channel channel;
  private volatile @Nullable Step<T> step;

  private Pages(Channel channel, Step<T> first) {
    this.channel = channel;
    step = first;
  }

  static Batches<Item> ofKeys(Channel channel, Query.Keys keys) {
    return new Batches<>(channel, () -> new Pages<>(channel, keys(keys)));
  }

  static Batches<Bytes> ofNames(Channel channel, Job.Read listing, Bytes within) {
    Step<Bytes> first = names(listing, within, null);
    return new Batches<>(channel, () -> new Pages<>(channel, first));
  }

  private static Step<Item> keys(Query.Keys keys) {
    return new Step<>(keys.appendTo(new Job().tag(Job.Work.READ)), outcome -> {
      KeyPage page = outcome.keyPage();
      Query.Keys rest = keys.after(page);
      return new Page<>(page.items(), rest == null ? null : keys(rest));
    });
  }

  private static Step<Bytes> names(Job.Read listing, Bytes within, @Nullable Bytes cursor) {
    Job job = new Job().tag(Job.Work.READ).tag(listing).blob(within).optional(cursor);
    return new Step<>(job, page -> new Page<>(page.list(Outcome::blob), page.optional(it -> names(listing, within, it.blob()))));
  }

  @Override
  public CompletableFuture<List<T>> next() {
    Step<T> current = Objects.requireNonNull(step);
    return channel.run(current.job, outcome -> {
      Page<T> page = current.read.apply(outcome);
      step = page.next;
      return page.items;
    });
  }

  @Override
  public boolean hasEnded() {
    return step == null;
  }
}
