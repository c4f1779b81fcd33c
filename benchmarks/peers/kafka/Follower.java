import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Consumes every partition, and pairs each write's delivery with its acknowledgement, whichever comes first. */
final class Follower extends Thread {
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<Long, Long> awaited = new HashMap<>();
    private final Set<Long> early = new HashSet<>();
    private final Histogram lag = Lane.histogram();

    Follower(Topic topic) {
        consumer = topic.consumer(Map.of("auto.offset.reset", "latest", "receive.buffer.bytes", -1));
        consumer.assign(IntStream.range(0, topic.partitions).mapToObj(partition -> new TopicPartition(topic.name, partition)).toList());
        consumer.assignment().forEach(consumer::position);
    }

    @Override
    public void run() {
        while (true) {
            for (var record : consumer.poll(Duration.ofSeconds(1))) delivered(ByteBuffer.wrap(record.key()).getLong(8));
        }
    }

    synchronized void acknowledged(long seed) {
        if (early.remove(seed)) lag.recordValue(0);
        else awaited.put(seed, System.nanoTime());
    }

    private synchronized void delivered(long seed) {
        Long since = awaited.remove(seed);
        if (since == null) early.add(seed);
        else lag.recordValue((System.nanoTime() - since) / 1000);
    }

    /** Reports on the writes since it was last called. */
    synchronized String take() {
        String report = String.format(Locale.ROOT, "{\"records_followed\":%d,\"records_missed\":%d,\"follow_lag_p99_ms\":%f}",
            lag.getTotalCount(), awaited.size(), lag.getValueAtPercentile(99) / 1e3);
        lag.reset();
        return report;
    }
}
