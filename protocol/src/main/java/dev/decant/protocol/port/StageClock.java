package dev.decant.protocol.port;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Follows one piece of a fill through its {@linkplain FillStage stages}. Threads may hand it on, as they do the piece. */
public final class StageClock {
    private final Function<FillStage, Runnable> begin;
    private Runnable endOfStage = () -> {};

    /** @param begin is told of each stage, and gives what is to be run at its end */
    public StageClock(Function<FillStage, Runnable> begin) {
        this.begin = begin;
    }

    public StageClock enter(FillStage stage) {
        end();
        endOfStage = begin.apply(stage);
        return this;
    }

    public void end() {
        endOfStage.run();
        endOfStage = () -> {};
    }

    /** The same work, which enters the stage as it begins. */
    public <T> Supplier<T> entering(FillStage stage, Supplier<T> work) {
        return () -> {
            enter(stage);
            return work.get();
        };
    }

    /** Ends whichever stage the piece is in once the work has ended. */
    public <T> CompletableFuture<T> during(Supplier<CompletableFuture<T>> work) {
        CompletableFuture<T> result;
        try {
            result = work.get();
        } catch (RuntimeException refusal) {
            end();
            throw refusal;
        }
        var unused = result.whenComplete((done, failure) -> end());
        return result;
    }
}
