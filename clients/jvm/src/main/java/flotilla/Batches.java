package flotilla;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A publisher that fetches a batch only when the last has been given and more is wanted. Each subscriber gets a source of its own. */
record Batches<T>(Channel channel, Supplier<Source<T>> sources) implements Flow.Publisher<T> {
  /** It is called by one thread at a time. */
  interface Source<T> {
    /** Cancelling the future ends the fetch. */
    CompletableFuture<List<T>> next();

    default boolean hasEnded() {
      return false;
    }

    default void release() {}
  }

  /** Of a subscription or a feed, which never ends by itself. Each subscriber takes a reader from {@code readers}. */
  static <T> Batches<T> opened(Channel channel, Job job, Supplier<Function<Outcome, List<T>>> readers) {
    return new Batches<>(channel, () -> new Opened<>(channel, job, readers.get()));
  }

  @Override
  public void subscribe(Flow.Subscriber<? super T> subscriber) {
    new Delivery<T>(channel, sources.get(), Objects.requireNonNull(subscriber)).wake();
  }

  private static final class Opened<T> implements Source<T> {
    private final Channel channel;
    private final Job job;
    private final Function<Outcome, List<T>> read;
    private Channel.@Nullable Call<Boolean> opening;

    Opened(Channel channel, Job job, Function<Outcome, List<T>> read) {
      this.channel = channel;
      this.job = job;
      this.read = read;
    }

    @Override
    public CompletableFuture<List<T>> next() {
      if (opening == null) {
        opening = channel.open(job);
        return opening.thenApply(opened -> List.of());
      }
      return channel.run(new Job().tag(Job.Work.NEXT).count(opening.id()), read);
    }

    @Override
    public void release() {
      if (opening != null) {
        channel.release(opening);
      }
    }
  }

  /** Every signal comes from {@link #run}, which never runs twice at once. */
  private static final class Delivery<T> implements Flow.Subscription, Runnable {
    private final Channel channel;
    private final Source<T> source;
    private final AtomicLong demand = new AtomicLong();
    private final AtomicInteger wakes = new AtomicInteger();
    private volatile boolean isCancelled;
    private volatile boolean isMisused;
    /** Null once it has ended. */
    private Flow.@Nullable Subscriber<? super T> subscriber;
    private boolean hasBegun;
    private Iterator<T> batch = Collections.emptyIterator();
    private @Nullable CompletableFuture<List<T>> fetch;

    Delivery(Channel channel, Source<T> source, Flow.Subscriber<? super T> subscriber) {
      this.channel = channel;
      this.source = source;
      this.subscriber = subscriber;
    }

    @Override
    public void request(long more) {
      if (more > 0) {
        demand.accumulateAndGet(more, (one, other) -> one + other < 0 ? Long.MAX_VALUE : one + other);
      } else {
        isMisused = true;
      }
      wake();
    }

    @Override
    public void cancel() {
      isCancelled = true;
      wake();
    }

    void wake() {
      if (wakes.getAndIncrement() == 0) {
        channel.execute(this);
      }
    }

    @Override
    public void run() {
      for (int seen = wakes.get(); seen > 0; seen = wakes.addAndGet(-seen)) {
        Flow.Subscriber<? super T> current = subscriber;
        try {
          if (current != null && !advance(current)) {
            end();
            if (!isCancelled) {
              current.onComplete();
            }
          }
        } catch (RuntimeException | Error failure) {
          if (subscriber != null) {
            end();
            current.onError(failure instanceof CompletionException ? failure.getCause() : failure);
          }
        }
      }
    }

    /** Gives all that it can without waiting. Returns false if nothing more is to come. */
    @SuppressWarnings("FutureReturnValueIgnored") // The fetch itself is joined.
    private boolean advance(Flow.Subscriber<? super T> to) {
      if (!hasBegun) {
        hasBegun = true;
        to.onSubscribe(this);
      }
      while (!isCancelled) {
        if (isMisused) {
          throw new IllegalArgumentException("a subscriber must request more than 0");
        } else if (fetch != null && fetch.isDone()) {
          batch = fetch.join().iterator();
          fetch = null;
        } else if (fetch == null && !batch.hasNext() && source.hasEnded()) {
          return false;
        } else if (fetch != null || demand.get() == 0) {
          return true;
        } else if (batch.hasNext()) {
          demand.decrementAndGet();
          to.onNext(batch.next());
        } else {
          fetch = source.next();
          fetch.whenComplete((items, failure) -> wake());
        }
      }
      return false;
    }

    private void end() {
      subscriber = null;
      if (fetch != null) {
        fetch.cancel(false);
      }
      source.release();
    }
  }
}
