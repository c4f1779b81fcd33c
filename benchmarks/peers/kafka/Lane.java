import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/** One producer's share of a load. It is open-loop, and latency runs from the planned time. Read the fields after join. */
final class Lane extends Thread {
    private static final long WINDOW_NS = 10_000_000_000L, GIVE_UP_NS = 1_000_000_000L, LEAST_PAUSE_NS = 100_000;

    /** In nanoseconds. The load is measured from begin. The phase, a share of the gap, keeps the lanes out of step. */
    record Plan(long start, long begin, long end, double gap, double phase) {
        boolean measures(long moment) {
            return moment >= begin && moment < end;
        }
    }

    final Histogram[] windows;
    final List<Topic.Stored> sample = new ArrayList<>();
    long due, succeeded, acked, longestSilence;

    private final Topic topic;
    private final int owner, sampleSize;
    private final int[] rooms;
    private final Plan plan;
    private final long[] lastAck;
    private Topic.Stored newest;
    private boolean loggedError;

    Lane(Topic topic, int owner, int[] rooms, Plan plan, int sampleSize) {
        this.topic = topic;
        this.owner = owner;
        this.rooms = rooms;
        this.plan = plan;
        this.sampleSize = sampleSize;
        windows = new Histogram[(int) ((plan.end - plan.begin + WINDOW_NS - 1) / WINDOW_NS)];
        Arrays.setAll(windows, window -> histogram());
        lastAck = new long[topic.partitions];
        Arrays.fill(lastAck, plan.begin);
    }

    /** Of microseconds. */
    static Histogram histogram() {
        return new Histogram(3_600_000_000L, 3);
    }

    @Override
    public void run() {
        var producer = topic.producers.get(owner);
        var key = ByteBuffer.allocate(16);
        byte[] value = new byte[Topic.VALUE_BYTES]; // The producer copies both before send returns.
        for (long i = 0; ; i++) {
            long planned = plan.start + (long) ((i + plan.phase) * plan.gap), now;
            if (planned >= plan.end) break;
            if (plan.measures(planned)) due++;
            while ((now = System.nanoTime()) < planned) LockSupport.parkNanos(Math.max(planned - now, LEAST_PAUSE_NS));
            if (now > plan.end + GIVE_UP_NS) continue;
            int room = rooms[(int) (i % rooms.length)];
            long seed = ThreadLocalRandom.current().nextLong();
            new SplittableRandom(seed).nextBytes(value);
            key.putLong(0, room).putLong(8, seed);
            producer.send(new ProducerRecord<>(topic.name, Topic.partitionOf(room, topic.partitions), key.array(), value),
                (place, error) -> note(planned, seed, place, error));
        }
        producer.flush();
        finish();
    }

    private synchronized void note(long planned, long seed, RecordMetadata place, Exception error) {
        long now = System.nanoTime();
        if (error != null) {
            if (!loggedError) System.err.println("the first error: " + error);
            loggedError = true;
            return;
        }
        if (topic.follower != null) topic.follower.acknowledged(seed);
        if (plan.measures(now)) {
            acked++;
            endSilence(place.partition(), now);
        }
        newest = new Topic.Stored(place.partition(), place.offset(), seed);
        if (plan.measures(planned)) {
            windows[(int) ((planned - plan.begin) / WINDOW_NS)].recordValue((now - planned) / 1000);
            long slot = ThreadLocalRandom.current().nextLong(++succeeded);
            if (sample.size() < sampleSize) sample.add(newest);
            else if (slot < sampleSize) sample.set((int) slot, newest);
        }
    }

    private synchronized void finish() {
        for (int partition = owner; partition < topic.partitions; partition += topic.producers.size()) endSilence(partition, plan.end);
        if (newest != null) sample.add(newest); // Retention cannot have taken this one.
    }

    private void endSilence(int partition, long now) {
        longestSilence = Math.max(longestSilence, now - lastAck[partition]);
        lastAck[partition] = now;
    }
}
