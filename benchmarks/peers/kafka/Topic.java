import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The topic under load, its producers, and the check that it holds what they were promised. */
final class Topic {
    static final int VALUE_BYTES = 200;
    private static final short REPLICAS = 3;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** An acknowledged write. The seed gives its value. */
    record Stored(int partition, long offset, long seed) {}

    record ReadBack(int sampled, int intact) {}

    private enum Finding { INTACT, WRONG, DELETED, PAST_THE_END }

    final int partitions;
    final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    String name;
    Follower follower; // Or null.

    private final String servers;
    private final int producerCount;
    private final Map<String, String> settings;
    private final Map<String, Object> producerSettings;
    private final Admin admin;

    Topic(String servers, int partitions, int producerCount, Map<String, String> settings, Map<String, String> producerSettings) {
        this.servers = servers;
        this.partitions = partitions;
        this.producerCount = producerCount;
        this.settings = settings;
        this.producerSettings = new HashMap<>(producerSettings);
        this.producerSettings.put("bootstrap.servers", servers);
        admin = Admin.create(Map.of("bootstrap.servers", servers));
    }

    /** The brokers stay up, so that their code stays compiled. Returns once every partition has taken a write. */
    void renew() throws Exception {
        await("three brokers", () -> admin.describeCluster().nodes().get().size() == REPLICAS);
        producers.forEach(KafkaProducer::close);
        producers.clear();
        if (name != null) admin.deleteTopics(List.of(name)).all().get();
        name = "puts" + System.currentTimeMillis();
        admin.createTopics(List.of(new NewTopic(name, partitions, REPLICAS).configs(settings))).all().get();
        await("every replica's log", () -> logs() == (long) REPLICAS * partitions);
        while (producers.size() < producerCount) {
            producers.add(new KafkaProducer<>(producerSettings, new ByteArraySerializer(), new ByteArraySerializer()));
        }
        var firsts = new ArrayList<Future<?>>();
        for (int partition = 0; partition < partitions; partition++) {
            firsts.add(producers.get(partition % producerCount).send(new ProducerRecord<>(name, partition, null, new byte[0])));
        }
        for (Future<?> first : firsts) first.get();
        awaitReplicas();
    }

    /** Scatters the rooms by Fibonacci hashing. */
    static int partitionOf(int room, int partitions) {
        return (int) (((room + 1) * 0x9e3779b97f4a7c15L) >>> 33) % partitions;
    }

    int firstLeader() throws Exception {
        return describe().get(0).leader().id();
    }

    /** A consumer gets only what every replica in sync has. Writes that retention has deleted leave the sample. */
    ReadBack readBack(List<Stored> sample) throws Exception {
        awaitReplicas();
        Map<String, Object> config = Map.of("auto.offset.reset", "none",
            "max.poll.records", 1, "max.partition.fetch.bytes", 1, "fetch.max.wait.ms", 0);
        var findings = new HashMap<Stored, Finding>();
        try (var consumer = consumer(config)) {
            for (Stored write : sample) {
                // A broker that has just woken thinks that it still leads, and that the log ends where its own does.
                await("the log to reach " + write, () -> {
                    // A write that the log had not reached, and has now passed, was never seen in it.
                    findings.merge(write, find(consumer, write), (past, now) -> now == Finding.DELETED ? Finding.WRONG : now);
                    return findings.get(write) != Finding.PAST_THE_END;
                });
            }
        }
        awaitReplicas(); // The first answer may have been that broker's too.
        int deleted = Collections.frequency(findings.values(), Finding.DELETED);
        return new ReadBack(findings.size() - deleted, Collections.frequency(findings.values(), Finding.INTACT));
    }

    private Finding find(KafkaConsumer<byte[], byte[]> consumer, Stored write) {
        var partition = new TopicPartition(name, write.partition);
        byte[] expected = new byte[VALUE_BYTES];
        new SplittableRandom(write.seed).nextBytes(expected);
        consumer.assign(List.of(partition));
        consumer.seek(partition, write.offset);
        try {
            for (var found : consumer.poll(PATIENCE)) {
                if (found.offset() == write.offset && Arrays.equals(found.value(), expected)) return Finding.INTACT;
            }
        } catch (OffsetOutOfRangeException outside) {
            if (write.offset < consumer.beginningOffsets(List.of(partition)).get(partition)) return Finding.DELETED;
            System.err.println(outside.getMessage());
            return Finding.PAST_THE_END;
        }
        System.err.println("the log has another record, or none, in place of " + write);
        return Finding.WRONG;
    }

    KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> consumerSettings) {
        var config = new HashMap<>(consumerSettings);
        config.put("bootstrap.servers", servers);
        return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private long logs() throws Exception {
        return admin.describeLogDirs(List.of(0, 1, 2)).allDescriptions().get().values().stream()
            .flatMap(broker -> broker.values().stream()).flatMap(directory -> directory.replicaInfos().keySet().stream())
            .filter(partition -> partition.topic().equals(name)).count();
    }

    private void awaitReplicas() throws Exception {
        await("three replicas in sync", () -> describe().stream().allMatch(partition -> partition.isr().size() == REPLICAS));
    }

    private List<TopicPartitionInfo> describe() throws Exception {
        return admin.describeTopics(List.of(name)).allTopicNames().get().get(name).partitions();
    }

    private static void await(String what, Callable<Boolean> condition) throws Exception {
        for (Instant limit = Instant.now().plus(PATIENCE); !condition.call(); Thread.sleep(200)) {
            if (Instant.now().isAfter(limit)) throw new IllegalStateException("gave up waiting for " + what);
        }
    }
}
