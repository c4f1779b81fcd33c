import flotilla.*;
import java.util.*;
import java.util.concurrent.*;

/** Writes, follows, reads and trims a room through the artifact that Maven has installed. */
public class Chat {
  public static void main(String[] arguments) throws InterruptedException {
    try (Client client = Client.connect(System.getenv("FLOTILLA_ADDR")).join()) {
      List<Long> positions = new ArrayList<>();
      for (int n = 0; n < 100; n++) positions.add(client.append("jvm", "messages", "message " + n).join());
      BlockingQueue<Object> followed = collect(client.follow("jvm", "messages", 0));
      for (int n = 0; n < 100; n++) {
        LogRecord record = (LogRecord) followed.poll(1, TimeUnit.MINUTES);
        expect(List.of(positions.get(n), "message " + n), List.of(record.position(), record.value().toString()));
      }
      client.write("jvm", new Batch().trim("messages", positions.get(90))).join();
      List<LogRecord> left = client.read(Query.log("jvm", "messages")).join().records();
      expect(positions.subList(90, 100), left.stream().map(LogRecord::position).toList());
    }
    System.out.println("100 messages written, followed and trimmed");
  }

  static void expect(Object expected, Object found) {
    if (!expected.equals(found)) throw new AssertionError("expected " + expected + ", but found " + found);
  }

  static BlockingQueue<Object> collect(Flow.Publisher<Followed> publisher) {
    BlockingQueue<Object> items = new LinkedBlockingQueue<>();
    publisher.subscribe(new Flow.Subscriber<>() {
      public void onSubscribe(Flow.Subscription subscription) { subscription.request(Long.MAX_VALUE); }
      public void onNext(Followed item) { items.add(item); }
      public void onError(Throwable error) { items.add(error); }
      public void onComplete() {}
    });
    return items;
  }
}
