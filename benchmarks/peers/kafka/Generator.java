import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Flotilla's `puts` for Kafka. It speaks the generators' protocol: see ../README.md.
 * The arguments are KEY=VALUE: servers, pids, rooms, partitions, producers, and any topic.SETTING or producer.SETTING.
 */
final class Generator {
    private static final int DRAWS = 1 << 23, SAMPLE_SIZE = 200;
    private static final double ZIPF = 0.99;

    public static void main(String[] words) {
        try {
            serve(words);
            System.exit(0);
        } catch (Exception error) {
            error.printStackTrace();
            System.exit(1);
        }
    }

    private static void serve(String[] words) throws Exception {
        Map<String, String> arguments = withPrefix("", words);
        int partitions = Integer.parseInt(arguments.get("partitions"));
        int producers = Math.min(partitions, Integer.parseInt(arguments.get("producers")));
        int[][] rooms = drawRooms(Integer.parseInt(arguments.get("rooms")), partitions, producers);
        var topic = new Topic(arguments.get("servers"), partitions, producers,
            withPrefix("topic.", words), withPrefix("producer.", words));
        topic.renew();
        System.out.println("{\"leader\":" + topic.firstLeader() + "}");
        for (var orders = new Scanner(System.in); orders.hasNext(); ) {
            String order = orders.next();
            switch (order) {
                case "load" -> System.out.println(measure(topic, rooms, arguments.get("pids").split(","),
                    orders.nextInt(), orders.nextInt(), orders.nextInt()));
                case "empty" -> {
                    topic.renew();
                    System.out.println("{}");
                }
                case "follow" -> {
                    topic.follower = new Follower(topic);
                    topic.follower.start();
                    System.out.println("{}");
                }
                case "followed" -> System.out.println(topic.follower.take());
                default -> throw new IllegalArgumentException("unknown order " + order);
            }
        }
    }

    private static Map<String, String> withPrefix(String prefix, String[] words) {
        var found = new HashMap<String, String>();
        for (String word : words) {
            String[] pair = word.split("=", 2);
            if (word.startsWith(prefix)) found.put(pair[0].substring(prefix.length()), pair[1]);
        }
        return found;
    }

    /** Draws rooms by their popularity, and deals each to the producer that owns its partition. */
    private static int[][] drawRooms(int rooms, int partitions, int producers) {
        double[] cumulative = IntStream.rangeClosed(1, rooms).mapToDouble(rank -> Math.pow(rank, -ZIPF)).toArray();
        Arrays.parallelPrefix(cumulative, Double::sum);
        int[] draws = new SplittableRandom(1).doubles(DRAWS, 0, cumulative[rooms - 1]).parallel()
            .mapToInt(point -> Arrays.binarySearch(cumulative, point)).map(at -> at < 0 ? -at - 1 : at).toArray();
        return IntStream.range(0, producers).parallel()
            .mapToObj(owner -> Arrays.stream(draws).filter(room -> Topic.partitionOf(room, partitions) % producers == owner).toArray())
            .toArray(int[][]::new);
    }

    private static String measure(Topic topic, int[][] rooms, String[] pids, int rate, int warmup, int seconds) throws Exception {
        long start = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(20);
        long begin = start + TimeUnit.SECONDS.toNanos(warmup), end = begin + TimeUnit.SECONDS.toNanos(seconds);
        var lanes = new ArrayList<Lane>();
        for (int owner = 0; owner < rooms.length; owner++) {
            var plan = new Lane.Plan(start, begin, end, 1e9 / rate * DRAWS / rooms[owner].length, (double) owner / rooms.length);
            lanes.add(new Lane(topic, owner, rooms[owner], plan, SAMPLE_SIZE / rooms.length));
        }
        lanes.forEach(Thread::start);
        TimeUnit.NANOSECONDS.sleep(begin - System.nanoTime());
        double brokers = -cpuSeconds(pids), own = -cpuSeconds("self");
        TimeUnit.NANOSECONDS.sleep(end - System.nanoTime());
        brokers += cpuSeconds(pids);
        own += cpuSeconds("self");

        long acked = 0, errors = 0, silence = 0;
        var sample = new ArrayList<Topic.Stored>();
        for (Lane lane : lanes) {
            lane.join();
            acked += lane.acked;
            errors += lane.due - lane.succeeded;
            silence = Math.max(silence, lane.longestSilence);
            sample.addAll(lane.sample);
        }
        Topic.ReadBack found = topic.readBack(sample);
        return String.format(Locale.ROOT, """
            {"offered_writes_per_s":%d,"writes_per_s":%f,"errors":%d,"windows":%s,"longest_silence_ms":%d,\
            "read_back":{"sampled":%d,"intact":%d},"generator_cores":%f,"servers":{"cpu_us_per_write":%f}}""",
            rate, (double) acked / seconds, errors, windows(lanes), silence / 1_000_000,
            found.sampled(), found.intact(), own / seconds, brokers * 1e6 / Math.max(1, acked));
    }

    private static String windows(List<Lane> lanes) {
        var windows = new StringJoiner(",", "[", "]");
        for (int window = 0; window < lanes.get(0).windows.length; window++) {
            Histogram all = Lane.histogram();
            for (Lane lane : lanes) all.add(lane.windows[window]);
            windows.add("{\"write_p99_ms\":" + all.getValueAtPercentile(99) / 1e3 + "}");
        }
        return windows.toString();
    }

    /** User and system time: see proc(5). */
    private static double cpuSeconds(String... pids) throws IOException {
        double seconds = 0;
        for (String pid : pids) {
            String[] fields = Files.readString(Path.of("/proc", pid, "stat")).split("\\) ")[1].split(" ");
            seconds += (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / 100.0;
        }
        return seconds;
    }
}
