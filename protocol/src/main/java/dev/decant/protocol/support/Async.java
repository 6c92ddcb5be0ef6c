package dev.decant.protocol.support;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** The loops of asynchronous code. */
public final class Async {
    private Async() {}

    public static CompletableFuture<Void> done() {
        return CompletableFuture.completedFuture(null);
    }

    public static CompletableFuture<Void> sleep(ProtocolLoop loop, Duration duration) {
        CompletableFuture<Void> woken = new CompletableFuture<>();
        loop.after(duration, () -> woken.complete(null));
        return woken;
    }

    /** Gives the value in a turn of its own, once the loop is free. */
    public static <T> CompletableFuture<T> whenFree(ProtocolLoop loop, T value) {
        CompletableFuture<T> later = new CompletableFuture<>();
        loop.whenFree(() -> later.complete(value));
        return later;
    }

    /** Makes what the call throws a failure of its future. */
    public static <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Runs the step again and again while the condition holds, or until it fails. */
    public static CompletableFuture<Void> repeatWhile(BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        resume(condition, step, ended);
        return ended;
    }

    private static void resume(
            BooleanSupplier condition, Supplier<CompletableFuture<?>> step, CompletableFuture<Void> ended) {
        try {
            // Steps that end at once stay in this loop, or a long run of them would overflow the stack.
            while (condition.getAsBoolean()) {
                CompletableFuture<?> running = step.get();
                if (!running.isDone() || running.isCompletedExceptionally()) {
                    whenEnded(running, (ignored, failure) -> {
                        if (failure == null) {
                            resume(condition, step, ended);
                        } else {
                            ended.completeExceptionally(failure);
                        }
                    });
                    return;
                }
            }
            ended.complete(null);
        } catch (RuntimeException e) {
            ended.completeExceptionally(e);
        }
    }

    /** Works through the items in order, so many at a time. After a failure it starts no more. */
    public static <T> CompletableFuture<Void> forEach(
            List<T> items, int atOnce, Function<T, CompletableFuture<?>> work) {
        Iterator<T> rest = items.iterator();
        List<CompletableFuture<Void>> lanes = new ArrayList<>();
        boolean[] hasFailed = {false};
        BooleanSupplier more = () -> rest.hasNext() && !hasFailed[0];
        while (lanes.size() < atOnce && more.getAsBoolean()) {
            lanes.add(repeatWhile(more, () -> work.apply(rest.next()))
                    .whenComplete((ended, failure) -> hasFailed[0] |= failure != null));
        }
        return CompletableFuture.allOf(lanes.toArray(CompletableFuture[]::new));
    }

    /** Starts the call for every item at once, and gives the results in the items' order. */
    public static <T, R> CompletableFuture<List<R>> map(List<T> items, Function<T, CompletableFuture<R>> call) {
        List<CompletableFuture<R>> calls = items.stream().map(call).toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
                .thenApply(all -> calls.stream().map(CompletableFuture::join).toList());
    }

    /** For calls that only save time or inform, or will be tried again. It never fails, but reports {@link Bugs}. */
    public static CompletableFuture<Void> bestEffort(CompletableFuture<?> call) {
        return call.handle((result, failure) -> {
            if (failure != null) {
                Bugs.reportIfBug(failure);
            }
            return null;
        });
    }

    /** The end of a chain that nobody waits for. It may fail as {@link #bestEffort} may. */
    public static void detach(CompletableFuture<?> chain) {
        var unused = bestEffort(chain);
    }

    /** The end of a chain whose outcome the listener deals with. What that throws, {@code whenComplete} would keep to itself. */
    public static <T> void whenEnded(CompletableFuture<T> chain, BiConsumer<? super T, ? super Throwable> listener) {
        var unused = chain.handle((result, failure) -> {
            try {
                listener.accept(result, failure);
            } catch (RuntimeException | Error thrown) {
                Bugs.reportIfBug(thrown);
            }
            return null;
        });
    }

    /** Only waits, for a call whose outcome another hears. */
    public static CompletableFuture<Void> ended(CompletableFuture<?> call) {
        return call.handle((result, failure) -> null);
    }

    public static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
