package dev.decant.wire.process;

import dev.decant.protocol.support.Bugs;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.ResourceLeakDetector;
import java.util.Locale;
import java.util.function.Consumer;

/** Netty's search for buffers that were never released. It finds one only after a garbage collection. */
public final class BufferLeaks {
    /**
     * With {@code simple} Netty tracks one buffer in 128, and with {@code paranoid} all. Each leak is then reported as a bug. It
     * is off by default, since its wrappers make every use of a buffer dearer, also of those that it does not track. The tests
     * turn it on for every process that they start. Journal 4022.
     */
    private static final String VARIABLE = "DECANT_FIND_LEAKS";

    private static boolean isChosen;

    private BufferLeaks() {}

    static synchronized void trackAsTheEnvironmentSays() {
        if (!isChosen) {
            String level = System.getenv().getOrDefault(VARIABLE, "disabled").toUpperCase(Locale.ROOT);
            track(
                    ResourceLeakDetector.Level.valueOf(level),
                    uses -> Bugs.report(new IllegalStateException("a buffer was never released: " + uses)));
        }
    }

    /** @param listener gets what Netty has recorded of each leaked buffer's uses */
    public static synchronized void track(ResourceLeakDetector.Level level, Consumer<String> listener) {
        isChosen = true;
        ResourceLeakDetector.setLevel(level);
        ByteBufUtil.setLeakListener((type, uses) -> listener.accept(String.valueOf(uses)));
    }
}
