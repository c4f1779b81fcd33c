package flotilla.test;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A subscriber that requests only what it is asked for. */
final class Inbox<T> implements Flow.Subscriber<T> {
  final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  final CompletableFuture<Boolean> end = new CompletableFuture<>();
  final LinkedBlockingQueue<T> items = new LinkedBlockingQueue<>();
  private Consumer<T> sink = items::add;

  static <T> Inbox<T> of(Flow.Publisher<T> publisher, long wanted) {
    Inbox<T> inbox = new Inbox<>();
    publisher.subscribe(inbox);
    if (wanted > 0) {
      inbox.subscription.join().request(wanted);
    }
    return inbox;
  }

  /** It ends when the publisher does. */
  static <T> CompletableFuture<Boolean> forEach(Flow.Publisher<T> publisher, Consumer<T> sink) {
    Inbox<T> inbox = new Inbox<>();
    inbox.sink = sink;
    publisher.subscribe(inbox);
    return inbox.subscription.thenCompose(it -> {
      it.request(Long.MAX_VALUE);
      return inbox.end;
    });
  }

  static <T> CompletableFuture<List<T>> all(Flow.Publisher<T> publisher) {
    List<T> all = new ArrayList<>();
    return forEach(publisher, all::add).thenApply(ended -> all);
  }

  /** Through the first that {@code isLast} accepts. */
  static <T> List<T> until(Flow.Publisher<T> publisher, Predicate<T> isLast) throws InterruptedException {
    Inbox<T> inbox = of(publisher, 0);
    List<T> all = new ArrayList<>();
    do {
      all.add(inbox.next());
    } while (!isLast.test(all.get(all.size() - 1)));
    inbox.subscription.join().cancel();
    return all;
  }

  T next() throws InterruptedException {
    subscription.join().request(1);
    while (items.isEmpty() && !end.getNow(false)) {
      Thread.sleep(1);
    }
    return items.remove();
  }

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription.complete(given);
  }

  @Override
  public void onNext(T item) {
    sink.accept(item);
  }

  @Override
  public void onError(Throwable failure) {
    end.completeExceptionally(failure);
  }

  @Override
  public void onComplete() {
    end.complete(true);
  }
}
