package dev.decant.lab.rig;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads what a machine's cores, disks, network, threads and storage node have done so far. Times are in seconds. */
final class UseProbe {
    static final String COMPUTING = "cpu.computing";
    static final String PACKETS = "cpu.packets";
    static final String IDLE = "cpu.idle";
    static final String STOLEN = "cpu.stolen";
    static final String DISK_BUSY = "disk.busy";
    static final String DISK_READ = "disk.read";
    static final String DISK_WRITTEN = "disk.written";
    static final String SENT = "sent.";
    static final String RAN = "ran.";
    static final String QUEUED = "queued.";
    static final String NODE = "decant_storage_";
    static final String FILL = "decant_fill_";

    private static final double TICKS_PER_SECOND = 100;
    private static final Pattern STAGE = Pattern.compile("[{,]stage=\"([a-z-]+)\"");
    private static final int SECTOR_BYTES = 512;
    private static final int SCRAPE_MILLIS = 500;

    private record ThreadTimes(String kind, long ranNanos, long queuedNanos) {}

    private final Path pidFolder;
    private final @Nullable URI metrics;
    private final Optional<String> token;
    private final Map<String, Double> threadTotals = new TreeMap<>();
    private Map<Path, ThreadTimes> threads = Map.of();

    /** @param pidFolder has a file NAME.pid for each process whose threads are counted */
    UseProbe(Path pidFolder, @Nullable URI metrics, Optional<String> token) {
        this.token = token;
        this.pidFolder = pidFolder;
        this.metrics = metrics;
    }

    Map<String, Double> read() throws IOException {
        Map<String, Double> figures = new TreeMap<>(cores(lines("stat").get(0)));
        lines("diskstats").forEach(line -> addDisk(line, figures));
        lines("net/dev").stream().skip(2).forEach(line -> addInterface(line, figures));
        countThreads();
        figures.putAll(threadTotals);
        if (metrics != null) {
            figures.putAll(nodeFigures(scrape(metrics)));
        }
        figures.replaceAll((name, figure) -> Math.round(figure * 1e4) / 1e4);
        return figures;
    }

    /** The line's fields are user, nice, system, idle, iowait, irq, softirq and steal. */
    static Map<String, Double> cores(String firstLineOfProcStat) {
        String[] ticks = words(firstLineOfProcStat);
        return Map.of(
                COMPUTING, sum(ticks, 1, 2, 3) / TICKS_PER_SECOND,
                IDLE, sum(ticks, 4, 5) / TICKS_PER_SECOND,
                PACKETS, sum(ticks, 6, 7) / TICKS_PER_SECOND,
                STOLEN, sum(ticks, 8) / TICKS_PER_SECOND);
    }

    /** A node's metrics, each summed over its labels, but for a fill's stage, which follows the name. Histograms are left out. */
    static Map<String, Double> nodeFigures(String prometheusText) {
        Map<String, Double> figures = new TreeMap<>();
        prometheusText
                .lines()
                .filter(line -> (line.startsWith(NODE) || line.startsWith(FILL)) && !line.contains("_bucket{"))
                .forEach(line -> figures.merge(
                        line.split("[{ ]", 2)[0] + stageIn(line),
                        Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                        Double::sum));
        return figures;
    }

    private static String stageIn(String line) {
        Matcher stage = STAGE.matcher(line);
        return stage.find() ? "." + stage.group(1) : "";
    }

    /** Only whole devices count, or a partition's and a volume's bytes would count twice. */
    private static void addDisk(String line, Map<String, Double> figures) {
        String[] fields = words(line);
        if (Files.exists(Path.of("/sys/block", fields[2], "device"))) {
            figures.merge(DISK_READ, sum(fields, 5) * SECTOR_BYTES, Double::sum);
            figures.merge(DISK_WRITTEN, sum(fields, 9) * SECTOR_BYTES, Double::sum);
            figures.merge(DISK_BUSY, sum(fields, 12) / 1e3, Double::sum);
        }
    }

    private static void addInterface(String line, Map<String, Double> figures) {
        String[] fields = words(line.replace(':', ' '));
        if (!fields[0].equals("lo") && sum(fields, 9) > 0) {
            figures.put(SENT + fields[0], sum(fields, 9));
        }
    }

    /** Threads come and go, so each adds what it has done since the last look to its kind's total. */
    private void countThreads() throws IOException {
        Map<Path, ThreadTimes> now = new HashMap<>();
        try (DirectoryStream<Path> pidFiles = Files.newDirectoryStream(pidFolder, "*.pid")) {
            pidFiles.forEach(file -> readThreads(file, now));
        }
        now.forEach((task, times) -> {
            ThreadTimes before = threads.getOrDefault(task, new ThreadTimes("", 0, 0));
            threadTotals.merge(RAN + times.kind(), (times.ranNanos() - before.ranNanos()) / 1e9, Double::sum);
            threadTotals.merge(QUEUED + times.kind(), (times.queuedNanos() - before.queuedNanos()) / 1e9, Double::sum);
        });
        threads = now;
    }

    private void readThreads(Path pidFile, Map<Path, ThreadTimes> into) {
        try (DirectoryStream<Path> tasks = Files.newDirectoryStream(
                Path.of("/proc", Files.readString(pidFile).strip(), "task"))) {
            for (Path task : tasks) {
                readThread(task, into);
            }
        } catch (IOException ended) {
            // The process has ended, and so has no threads to count.
        }
    }

    private void readThread(Path task, Map<Path, ThreadTimes> into) {
        try {
            ThreadTimes known = threads.get(task);
            String kind = known != null ? known.kind() : kindOf(Files.readString(task.resolve("comm")));
            String[] nanos = words(Files.readString(task.resolve("schedstat")));
            into.put(task, new ThreadTimes(kind, Long.parseLong(nanos[0]), Long.parseLong(nanos[1])));
        } catch (IOException ended) {
            // The thread has ended since the folder was listed.
        }
    }

    /** A thread's name without its number, and one name for all of the collector's and of the compilers'. */
    static String kindOf(String threadName) {
        String name = threadName.strip();
        if (name.matches("(GC |G1 |Z|VM Thread).*")) {
            return "collector";
        }
        return name.matches("C[12] Compiler.*") ? "compiler" : name.replaceAll("[-# 0-9]+$", "");
    }

    /** A node that is down or slow leaves a gap. */
    private String scrape(URI metrics) {
        try {
            URLConnection connection = metrics.toURL().openConnection();
            token.ifPresent(it -> connection.setRequestProperty("Authorization", "Bearer " + it));
            connection.setConnectTimeout(SCRAPE_MILLIS);
            connection.setReadTimeout(SCRAPE_MILLIS);
            try (InputStream body = connection.getInputStream()) {
                return new String(body.readAllBytes(), StandardCharsets.UTF_8);
            }
        } catch (IOException unanswered) {
            return "";
        }
    }

    private static List<String> lines(String procFile) throws IOException {
        return Files.readAllLines(Path.of("/proc", procFile));
    }

    private static String[] words(String line) {
        return line.strip().split(" +", -1);
    }

    private static double sum(String[] fields, int... indexes) {
        double sum = 0;
        for (int index : indexes) {
            sum += Double.parseDouble(fields[index]);
        }
        return sum;
    }
}
