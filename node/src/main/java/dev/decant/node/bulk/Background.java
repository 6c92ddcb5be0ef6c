package dev.decant.node.bulk;

import com.sun.jna.NativeLibrary;
import dev.decant.bulk.wire.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.apache.cassandra.utils.FBUtilities;

/** A few threads that give way to those serving clients. */
final class Background {
    /** Not the lowest: a thread that never gets a core also holds up its JVM's next pause, and so every client. */
    private static final int NICE = Integer.getInteger("decant.bulk.nice", 10);

    private static final int PRIO_PROCESS = 0;

    private final ExecutorService threads;

    Background(String name, int threads) {
        this.threads = Threads.pool(threads, yielding(name));
    }

    <T> T call(Supplier<T> work) {
        return Threads.await(CompletableFuture.supplyAsync(work, threads));
    }

    static ThreadFactory yielding(String name) {
        return task -> Threads.named(name).newThread(() -> {
            // Only on Linux does this mean the calling thread and not the whole process.
            if (FBUtilities.isLinux) {
                NativeLibrary.getProcess().getFunction("setpriority").invokeInt(new Object[] {PRIO_PROCESS, 0, NICE});
            }
            task.run();
        });
    }
}
