package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a feed which entries of another copy it has already passed in this shard's log. It says so only on proof: a wrong yes would
 * hide a change, and a wrong no only repeats one. It blocks.
 */
final class TwinFinder {
    /** Bounds the work: the entries that are read beyond the feed's position, and the positions that are read before it. */
    private static final int MOST_ENTRIES = 4096;

    private static final int FIRST_LOOK_BACK = 64;

    private final Snapshot snapshot;
    private final LogCalls.AskTwins ask;
    private final int largeBytes;
    private final List<Integer> passed = new ArrayList<>();

    /** The places of the heads that this shard has logged, at a position that is not known yet. */
    private final Map<Key, List<Integer>> open = new LinkedHashMap<>();

    /** In bytes. The heads that come after a page of large rows get a no. */
    private long roomForLargeRows;

    TwinFinder(Snapshot snapshot, LogCalls.AskTwins ask, StoreLimits limits) {
        this.snapshot = snapshot;
        this.ask = ask;
        largeBytes = limits.apartBytes();
        roomForLargeRows = limits.pageBytes();
    }

    LogCalls.Twins find() {
        ShardRecord record = snapshot.shard(ask.shard());
        if (record.state() != ShardState.FILLED || !ask.passed().covers(record.trimmed())) {
            return LogCalls.Twins.NONE;
        }
        for (int place = 0; place < ask.heads().size() && roomForLargeRows > 0; place++) {
            RowHead head = ask.heads().get(place);
            if (hasLogged(head)) {
                open.computeIfAbsent(head.key(), first -> new ArrayList<>()).add(place);
            }
        }
        passThoseWithNoLaterEntry();
        // A busy key always has a later entry, so its twin must be found in the log itself.
        for (int near = 0, far = FIRST_LOOK_BACK; !open.isEmpty() && far <= MOST_ENTRIES; near = far, far *= 4) {
            for (long log : snapshot.heldLogs()) {
                long at = ask.passed().at(log);
                passThoseLogged(log, Math.max(0, at - far), at - near);
            }
        }
        return new LogCalls.Twins(
                passed, open.values().stream().flatMap(List::stream).toList());
    }

    /** A row that a fill brought has no entry here, so no feed has learnt of it from this log. Nor is an archive's bucket asked. */
    private boolean hasLogged(RowHead head) {
        Optional<StoredRow> found = snapshot.rows().local().get(ask.shard(), head.key());
        roomForLargeRows -= found.map(it -> it.row().cell().length)
                .filter(bytes -> bytes >= largeBytes)
                .orElse(0);
        return found.filter(it -> it.logged() == StoredRow.Logged.NOW
                        && it.row().isIntact()
                        && it.row().head().covers(head))
                .isPresent();
    }

    private void passThoseWithNoLaterEntry() {
        if (open.isEmpty()) {
            return;
        }
        snapshot.loggedBeyond(ask.shard(), ask.passed(), MOST_ENTRIES)
                .filter(it -> it.next().isEmpty())
                .ifPresent(later -> {
                    Set<Key> keys = new HashSet<>(later.keys());
                    open.entrySet().removeIf(it -> !keys.contains(it.getKey()) && passed.addAll(it.getValue()));
                });
    }

    private void passThoseLogged(long log, long beyond, long upTo) {
        if (upTo > beyond) {
            long bound = ask.passed().at(log);
            snapshot.chunksOf(ask.shard(), log, beyond, (last, chunk) -> {
                int within = (int) Math.max(0, chunk.heads().size() - Math.max(0, last - bound));
                if (chunk.echo().isEmpty()) {
                    chunk.heads().subList(0, within).forEach(this::passThoseCoveredBy);
                }
                return last < upTo && !open.isEmpty();
            });
        }
    }

    private void passThoseCoveredBy(RowHead logged) {
        open.computeIfPresent(logged.key(), (key, places) -> {
            places.removeIf(place -> logged.covers(ask.heads().get(place)) && passed.add(place));
            return places.isEmpty() ? null : places;
        });
    }
}
