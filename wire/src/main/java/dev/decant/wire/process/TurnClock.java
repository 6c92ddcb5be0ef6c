package dev.decant.wire.process;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Times a loop's turns. A turn lasts until the next begins, or until Netty asks whether it may sleep. Only the loop's thread uses it. */
final class TurnClock implements SelectStrategy {
    private final SelectStrategy usual = DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();
    private volatile @Nullable Stalls stalls;
    private @Nullable Object cause;
    private long began;

    void reportTo(Stalls counts) {
        stalls = counts;
    }

    /** @param next a name, or the class of a task. Null if the loop has nothing more to do */
    void begin(@Nullable Object next) {
        long now = System.nanoTime();
        if (cause != null && now - began >= Stalls.LEAST_NANOS) {
            Stalls counts = stalls;
            if (counts != null) {
                counts.record(
                        "loop",
                        cause instanceof Class<?> task ? task.getNestHost().getSimpleName() : cause.toString(),
                        now - began);
            }
        }
        cause = next;
        began = now;
    }

    @Override
    public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        begin(null);
        return usual.calculateStrategy(selectNow, hasTasks);
    }
}
