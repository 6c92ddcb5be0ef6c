package dev.decant.node.bulk;

import static org.apache.cassandra.utils.NativeLibrary.getfd;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.apache.cassandra.utils.FBUtilities;

/** What keeps bulk work out of clients' way, and Java cannot ask for. On another system these do nothing. */
final class LinuxCalls {
    private static final int CALLING_THREAD = 0;
    private static final int PRIO_PROCESS = 0;
    private static final int NICEST = 19;
    private static final int SCHED_IDLE = 5;
    private static final int WRITE_AND_WAIT = 7;
    private static final int WILL_NEED = 3;
    private static final int DONT_NEED = 4;

    /** EPERM, EINVAL, ENOSYS and EOPNOTSUPP. */
    private static final Set<Integer> NOT_OFFERED = Set.of(1, 22, 38, 95);

    /** Clock ticks of the cores that this process may use. The spare ones were idle, or went to nice threads. */
    record Ticks(long spare, long all) {}

    private LinuxCalls() {}

    /** From now on this thread gets a core only while nothing else wants it, and loses it at once. */
    static void yieldToAll() {
        call("setpriority", PRIO_PROCESS, CALLING_THREAD, NICEST);
        call("sched_setscheduler", CALLING_THREAD, SCHED_IDLE, new int[] {0});
    }

    /**
     * Has the disk take what was written. That does not make it durable, and so spares the disk the file's metadata and a
     * flush.
     */
    static void writeOut(FileChannel file) throws IOException {
        if (call("sync_file_range", getfd(file), 0L, 0L, WRITE_AND_WAIT) == 0) {
            return;
        }
        int error = Native.getLastError();
        if (FBUtilities.isLinux && !NOT_OFFERED.contains(error)) {
            // The kernel tells of a lost write only once, so a later sync would succeed.
            throw new IOException("could not write to the disk: error " + error);
        }
        file.force(false);
    }

    /** Brings just this much of the file into the page cache. */
    static void cache(FileChannel file, long offset, long bytes) {
        call("posix_fadvise", getfd(file), offset, bytes, WILL_NEED);
    }

    static void uncache(FileChannel file) {
        call("posix_fadvise", getfd(file), 0L, 0L, DONT_NEED);
    }

    static Ticks ticks() {
        try {
            BigInteger allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("Cpus_allowed:"))
                    .map(line -> new BigInteger(line.split("\\s+")[1].replace(",", ""), 16))
                    .findFirst()
                    .orElse(BigInteger.ZERO);
            long spare = 0;
            long all = 0;
            for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
                // cpuN user nice system idle iowait irq softirq steal
                String[] fields = line.split(" ", 10);
                if (fields[0].matches("cpu\\d+") && allowed.testBit(Integer.parseInt(fields[0].substring(3)))) {
                    long[] ticks = Arrays.stream(fields, 1, 9)
                            .mapToLong(Long::parseLong)
                            .toArray();
                    spare += ticks[1] + ticks[3] + ticks[4];
                    all += Arrays.stream(ticks).sum();
                }
            }
            return new Ticks(spare, all);
        } catch (IOException notLinux) {
            return new Ticks(0, 0);
        }
    }

    private static int call(String function, Object... arguments) {
        return FBUtilities.isLinux
                ? NativeLibrary.getProcess().getFunction(function).invokeInt(arguments)
                : -1;
    }
}
