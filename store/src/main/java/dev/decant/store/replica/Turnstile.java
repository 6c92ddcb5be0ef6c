package dev.decant.store.replica;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.row.Key;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the proposers of one key take turns, in the order in which they came, so that they do not keep overtaking each other.
 * It lives in one replica's memory, and no promise rests on it.
 */
final class Turnstile {
    private final Core core;

    /** For each key, the ticket that has the turn and those that wait, each with its caller's latest call. */
    private final Map<Key, LinkedHashMap<Long, CompletableFuture<Boolean>>> lines = new HashMap<>();

    /** When each key's turn began, the oldest first. */
    private final LinkedHashMap<Key, Long> began = new LinkedHashMap<>();

    private boolean isWatching;

    Turnstile(Core core) {
        this.core = core;
    }

    /** Says whether the ticket has the turn. */
    CompletableFuture<Boolean> enter(Key key, long ticket, Duration patience) {
        LinkedHashMap<Long, CompletableFuture<Boolean>> line =
                lines.computeIfAbsent(key, first -> new LinkedHashMap<>());
        CompletableFuture<Boolean> call = new CompletableFuture<>();
        line.put(ticket, call);
        if (firstOf(line) == ticket) {
            letIn(key, line);
        } else if (patience.isZero()) {
            call.complete(false);
        } else {
            core.after(patience, () -> call.complete(false));
        }
        return call;
    }

    void leave(Key key, long ticket) {
        LinkedHashMap<Long, CompletableFuture<Boolean>> line = lines.get(key);
        if (line == null) {
            return;
        }
        boolean hadTurn = firstOf(line) == ticket;
        line.remove(ticket);
        if (line.isEmpty()) {
            lines.remove(key);
            began.remove(key);
        } else if (hadTurn) {
            letIn(key, line);
        }
    }

    private void letIn(Key key, Map<Long, CompletableFuture<Boolean>> line) {
        began.remove(key);
        began.put(key, core.nanos());
        watch();
        line.values().iterator().next().complete(true);
    }

    /** Ends the turns of proposers that have died, or are slow. */
    private void watch() {
        if (!isWatching && !began.isEmpty()) {
            isWatching = true;
            core.after(core.limits().turnLasts().dividedBy(4), () -> {
                long tooEarly = core.nanos() - core.limits().turnLasts().toNanos();
                began.entrySet().stream()
                        .takeWhile(it -> it.getValue() - tooEarly < 0)
                        .map(Map.Entry::getKey)
                        .toList()
                        .forEach(key -> leave(key, firstOf(requireNonNull(lines.get(key)))));
                isWatching = false;
                watch();
            });
        }
    }

    private static long firstOf(Map<Long, ?> line) {
        return line.keySet().iterator().next();
    }
}
