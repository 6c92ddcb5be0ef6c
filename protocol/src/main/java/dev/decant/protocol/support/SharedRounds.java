package dev.decant.protocol.support;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * Lets callers share work. For each key one round runs at a time, and all who ask meanwhile share the next. So a caller's round
 * always begins after its call, and a lone caller does not wait. The callers bound how many may wait.
 *
 * @param <I> what a caller adds to a round
 * @param <R> what a round gives all of its callers
 */
public final class SharedRounds<K, I, R> {
    private record Round<I, R>(List<I> items, CompletableFuture<R> result) {}

    private final int mostItems;
    private final Executor beginner;
    private final BiFunction<K, List<I>, CompletableFuture<R>> work;

    /** Has a key for as long as one of its rounds runs. */
    private final Map<K, Deque<Round<I, R>>> waiting = new HashMap<>();

    public SharedRounds(int mostItems, BiFunction<K, List<I>, CompletableFuture<R>> work) {
        this(mostItems, Runnable::run, work);
    }

    /** @param beginner begins each round. If it does so a little later, those who ask until then share that round too */
    public SharedRounds(int mostItems, Executor beginner, BiFunction<K, List<I>, CompletableFuture<R>> work) {
        this.beginner = beginner;
        this.mostItems = mostItems;
        this.work = work;
    }

    public CompletableFuture<R> join(K key, I item) {
        boolean isIdle = !waiting.containsKey(key);
        Deque<Round<I, R>> rounds = waiting.computeIfAbsent(key, first -> new ArrayDeque<>());
        if (rounds.isEmpty() || rounds.getLast().items.size() >= mostItems) {
            rounds.add(new Round<>(new ArrayList<>(), new CompletableFuture<>()));
        }
        Round<I, R> round = rounds.getLast();
        round.items.add(item);
        if (isIdle) {
            Async.whenEnded(
                    Async.repeatWhile(
                            () -> !rounds.isEmpty(), () -> due().thenCompose(due -> run(key, rounds.remove()))),
                    (idle, failure) -> waiting.remove(key));
        }
        return round.result;
    }

    private CompletableFuture<Void> due() {
        CompletableFuture<Void> due = new CompletableFuture<>();
        beginner.execute(() -> due.complete(null));
        return due;
    }

    private CompletableFuture<?> run(K key, Round<I, R> round) {
        return Async.call(() -> work.apply(key, round.items))
                .handle((result, failure) ->
                        failure == null ? round.result.complete(result) : round.result.completeExceptionally(failure));
    }
}
