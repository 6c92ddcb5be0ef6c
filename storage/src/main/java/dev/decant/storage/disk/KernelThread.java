package dev.decant.storage.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** What Linux says of one of this process's threads. */
record KernelThread(Path folder) {
    /** Counted from the state, in a thread's {@code stat}. */
    private static final int POLICY = 38;

    private static final String IDLE_CLASS = "5";

    static Optional<KernelThread> current() {
        try {
            return Optional.of(new KernelThread(Path.of("/proc/thread-self").toRealPath()));
        } catch (IOException none) {
            return Optional.empty();
        }
    }

    boolean isAsleep() {
        String stat = stat();
        return !stat.isEmpty() && !isRunnable(stat);
    }

    /** Whether it wants a core, or sleeps while a background thread does, whose lock or whose flush it may be waiting for. */
    boolean mayLackCpu() {
        String stat = stat();
        if (!stat.contains(") S ")) {
            return isRunnable(stat);
        }
        try (Stream<Path> all = Files.list(requireNonNull(folder.getParent()))) {
            return all.map(it -> new KernelThread(it).stat()).anyMatch(it -> isRunnable(it) && isInBackground(it));
        } catch (IOException | UncheckedIOException untold) {
            return false;
        }
    }

    private static boolean isRunnable(String stat) {
        return stat.contains(") R ");
    }

    private static boolean isInBackground(String stat) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return stat.contains(" (rocksdb:") || (fields.length > POLICY && fields[POLICY].equals(IDLE_CLASS));
    }

    private String stat() {
        try {
            return Files.readString(folder.resolve("stat"));
        } catch (IOException ended) {
            return "";
        }
    }
}
