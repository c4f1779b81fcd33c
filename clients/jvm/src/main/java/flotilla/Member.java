package flotilla;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One worker's share of a group's changes, as docs/using/groups.md describes it. It is no publisher, since it holds one
 * batch at a time, and asking for another gives that one up.
 */
public final class Member implements AutoCloseable {
  private final Channel channel;
  private final Channel.Call<Boolean> source;

  Member(Channel channel, Job join) {
    this.channel = channel;
    source = channel.open(join);
  }

  /** Its methods give false if the member has lost its lease or its node, so that the changes may come again, here or elsewhere. */
  public final class Work {
    private final int number;
    private final List<Change> changes;

    private Work(Outcome outcome) {
      number = outcome.count();
      changes = outcome.list(Outcome::change);
    }

    public List<Change> changes() {
      return changes;
    }

    /** Says that its work is done. Wait for it before you take the next batch, or the changes come again. */
    public CompletableFuture<Boolean> acknowledge() {
      return channel.run(job(Job.Work.ACKNOWLEDGE).count(number), Outcome::flag);
    }

    /** A batch that is kept for 6 s is taken away. This gives it 6 s more. */
    public CompletableFuture<Boolean> renew() {
      return channel.run(job(Job.Work.RENEW).count(number), Outcome::flag);
    }
  }

  /** A batch, if only an empty one, comes about every second. After a failure, call it again to carry on. */
  public CompletableFuture<Work> next() {
    return whenOpen(Job.Work.NEXT, outcome -> new Work(outcome));
  }

  /** Ends once its slices have been handed on. It joins again if it is asked for another batch. */
  public CompletableFuture<?> leave() {
    return whenOpen(Job.Work.LEAVE, Outcome::flag);
  }

  /** Hands its slices on, but does not wait for that. */
  @Override
  public void close() {
    channel.release(source);
  }

  private Job job(Job.Work work) {
    return new Job().tag(work).count(source.id());
  }

  /** A future that {@code thenCompose} made would not end the call when it is cancelled. */
  @SuppressWarnings("FutureReturnValueIgnored") // The result gets every failure.
  private <T> CompletableFuture<T> whenOpen(Job.Work work, Function<Outcome, T> read) {
    CompletableFuture<T> result = new CompletableFuture<>();
    source.whenComplete((opened, refusal) -> {
      if (refusal != null) {
        result.completeExceptionally(refusal);
      } else if (!result.isDone()) {
        CompletableFuture<T> call = channel.run(job(work), read);
        call.whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        });
        result.whenComplete((value, failure) -> call.cancel(false));
      }
    });
    return result;
  }
}
