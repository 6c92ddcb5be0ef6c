package dev.decant.os;

import static java.util.Objects.requireNonNull;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Lets a thread that wakes for a request take the core from one that computes for long, above all from the JIT's.
 *
 * <p>By default it waits for the other's slice to end, which takes some milliseconds, and a request wakes a dozen threads.
 * Since Linux 6.12 a thread may name its slice, and the shorter goes first. Each still gets the same share of a busy
 * machine, so unlike a priority this starves nobody.
 */
public final class TimeSlices {
    private static final Duration SHORT = Duration.ofNanos(100_000);
    private static final Duration LONG = Duration.ofMillis(100);

    /** The number of {@code sched_setattr}, which the C library may not name. {@code sched_getattr} is the next. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("x86-64", 314L, "aarch64", 274L);

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int SLICE_OFFSET = 24;

    private TimeSlices() {}

    /** For this process's threads. Later ones inherit it, and the JIT's are started by the JIT's. */
    public static void favourRequests() {
        if (!Platform.isLinux() || !SET_ATTRIBUTES.containsKey(Platform.ARCH)) {
            return;
        }
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                set(Long.parseLong(thread.getFileName().toString()), isCompiler(thread) ? LONG : SHORT);
            }
        } catch (IOException | LinkageError unavailable) {
            // As where the temporary folder allows no native code. The process is then scheduled like any other.
        }
    }

    private static boolean isCompiler(Path thread) throws IOException {
        try {
            return Files.readString(thread.resolve("comm")).matches("(?s)(C\\d Compiler|Sweeper).*");
        } catch (NoSuchFileException ended) {
            return false;
        }
    }

    /** Keeps the thread's class and niceness. */
    private static void set(long thread, Duration slice) {
        long setAttributes = requireNonNull(SET_ATTRIBUTES.get(Platform.ARCH));
        ByteBuffer attributes = ByteBuffer.allocateDirect(ATTRIBUTES_BYTES).order(ByteOrder.nativeOrder());
        if (call(setAttributes + 1, thread, attributes, (long) ATTRIBUTES_BYTES, 0L) == 0) {
            call(setAttributes, thread, attributes.putLong(SLICE_OFFSET, slice.toNanos()), 0L);
        }
    }

    private static long call(Object... arguments) {
        return NativeLibrary.getProcess().getFunction("syscall").invokeLong(arguments);
    }
}
