package dev.decant.os;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** This process's threads as the kernel knows them, whoever has started them. One thread at a time may use an instance. */
public final class ProcessThreads {
    /** How long a thread has run, and how long it has waited for a core. */
    public record Times(long cpuNanos, long waitedNanos) {
        public Times since(Times before) {
            return new Times(Math.max(0, cpuNanos - before.cpuNanos), Math.max(0, waitedNanos - before.waitedNanos));
        }
    }

    /** A new thread has its parent's name for a moment, and an id may be used again. So names are not kept for long. */
    private static final int LOOKS_REMEMBERED = 32;

    private final Map<Integer, String> names = new HashMap<>();
    private int looks;

    /** Empty where the kernel does not list them. */
    public static List<Integer> all() {
        String[] threads = new File("/proc/self/task").list();
        return threads == null
                ? List.of()
                : Arrays.stream(threads).map(Integer::valueOf).toList();
    }

    /** Zero if the thread has ended, or the kernel does not count. */
    public static Times timesOf(int thread) {
        String[] fields = read(thread, "schedstat").split(" ", -1);
        return fields.length < 2 ? new Times(0, 0) : new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    /** Those whose names begin in one of these ways. */
    public List<Integer> named(List<String> beginnings) {
        if (++looks % LOOKS_REMEMBERED == 0) {
            names.clear();
        }
        return all().stream()
                .filter(thread ->
                        beginnings.stream().anyMatch(names.computeIfAbsent(thread, it -> read(it, "comm"))::startsWith))
                .toList();
    }

    private static String read(int thread, String file) {
        try {
            return Files.readString(Path.of("/proc/self/task/" + thread, file));
        } catch (IOException threadHasEnded) {
            return "";
        }
    }
}
