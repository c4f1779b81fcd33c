package flotilla;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries one client's jobs to the native library, and their outcomes back. Its one thread runs no code of the caller's. */
final class Channel {
  private final long handle = Native.open();
  private final Executor executor;
  /** The jobs that are under way, and those whose sources are open. No new job takes the id of one. */
  private final Map<Integer, Call<?>> calls = new ConcurrentHashMap<>();
  private final AtomicInteger lastId = new AtomicInteger();
  private final Thread deliverer = new Thread(this::deliver, "flotilla-outcomes");

  Channel(Executor executor) {
    this.executor = executor;
    deliverer.setDaemon(true);
    deliverer.start();
  }

  /** A job's result. Cancelling it ends the job. */
  final class Call<T extends @Nullable Object> extends CompletableFuture<T> {
    private final Function<Outcome, T> read;
    private final boolean opensSource;
    private volatile int id;

    private Call(Function<Outcome, T> read, boolean opensSource) {
      this.read = read;
      this.opensSource = opensSource;
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      // First, or the outcome of the abort could complete it instead.
      boolean isCancelled = super.cancel(mayInterruptIfRunning);
      if (calls.get(id) == this) {
        Native.abort(handle, id);
      }
      return isCancelled;
    }

    int id() {
      return id;
    }

    private void end(Outcome outcome) {
      settle(this, outcome, read);
    }
  }

  static <T extends @Nullable Object> void settle(CompletableFuture<T> future, Outcome outcome, Function<Outcome, T> read) {
    try {
      future.complete(outcome.unwrap(read));
    } catch (FlotillaException failure) {
      future.completeExceptionally(failure);
    } catch (RuntimeException | Error cause) {
      future.completeExceptionally(FlotillaException.inDoubt("the answer could not be read", cause));
    }
  }

  <T extends @Nullable Object> CompletableFuture<T> run(Job job, Function<Outcome, T> read) {
    return submit(job, new Call<>(read, false));
  }

  /** Opens a subscription, a feed or a member, which must be released, even if this fails. */
  Call<Boolean> open(Job job) {
    return submit(job, new Call<>(outcome -> true, true));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Whoever uses the source is told of any failure.
  void release(Call<?> source) {
    source.whenComplete((opened, failure) -> {
      if (calls.remove(source.id, source)) {
        Native.release(handle, source.id);
      }
    });
  }

  void close() {
    Native.close(handle);
  }

  /**
   * An executor that is full, or has been shut down, must not leave a caller waiting for ever. Nor may this thread run
   * the work, which could wait for an outcome that only this thread can deliver.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The work reports its own failures.
  void execute(Runnable work) {
    try {
      // An executor that is full may also have its caller do the work.
      executor.execute(() -> {
        if (Thread.currentThread().equals(deliverer)) {
          CompletableFuture.runAsync(work);
        } else {
          work.run();
        }
      });
    } catch (RejectedExecutionException refusal) {
      CompletableFuture.runAsync(work);
    }
  }

  private <T extends @Nullable Object> Call<T> submit(Job job, Call<T> call) {
    byte[] bytes = job.toArray();
    do {
      call.id = lastId.incrementAndGet();
    } while (calls.putIfAbsent(call.id, call) != null);
    if (!Native.submit(handle, call.id, bytes)) {
      calls.remove(call.id);
      call.completeExceptionally(new FlotillaException(Reason.CLOSED, "the client is closed", null));
    }
    return call;
  }

  private void deliver() {
    try {
      for (byte[] batch = Native.take(handle); batch != null; batch = Native.take(handle)) {
        for (Outcome all = new Outcome(ByteBuffer.wrap(batch)); all.hasMore(); ) {
          Call<?> call = calls.get(all.count());
          Outcome outcome = all.framed();
          execute(() -> call.end(outcome));
          if (!call.opensSource) {
            calls.remove(call.id);
          }
        }
      }
    } catch (RuntimeException | Error cause) {
      // Outcomes have been lost, as when the heap is full.
      close();
      calls.values().forEach(call -> call.completeExceptionally(FlotillaException.inDoubt("the client has failed, and is closed", cause)));
    }
  }
}
