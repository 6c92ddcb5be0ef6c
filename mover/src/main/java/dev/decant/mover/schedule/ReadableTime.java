package dev.decant.mover.schedule;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * For how long each deleted table of one name could be read in this site. The time between two probes counts if both were answered, and
 * neither its groups nor the catalog had an outage. Its export is the only way to undo a deletion, so an outage must not use its retention up.
 *
 * <p>One probe is for all of them, so that retentions which are over together end in one write.
 */
final class ReadableTime {
    private static final int PROBES_AT_ONCE = 8;

    private final Ports ports;
    private final GroupOutages outages;
    private final Runnable onProbed;
    private final Map<OrderRank, Long> readableNanos = new HashMap<>();
    /** Of the tables that answered the last probe. */
    private Map<OrderRank, List<Object>> spells = Map.of();

    private OptionalLong probedAt = OptionalLong.empty();
    private boolean isProbing;

    ReadableTime(Ports ports, GroupOutages outages, Runnable onProbed) {
        this.ports = ports;
        this.outages = outages;
        this.onProbed = onProbed;
    }

    long millis(OrderRank deletion) {
        return readableNanos.getOrDefault(deletion, 0L) / 1_000_000;
    }

    boolean isReadable(OrderRank deletion) {
        return spells.containsKey(deletion);
    }

    void interrupt() {
        spells = Map.of();
    }

    /** Starts a probe if the last is so many milliseconds old, or a table is new. Gives the milliseconds until the next. */
    long probe(Map<OrderRank, List<Storage>> tables, long period) {
        long now = ports.loop().nanos();
        long due = probedAt.isPresent() && readableNanos.keySet().containsAll(tables.keySet())
                ? period - (now - probedAt.getAsLong()) / 1_000_000
                : 0;
        if (due <= 0 && !isProbing) {
            isProbing = true;
            Map<OrderRank, List<Object>> found = new HashMap<>();
            Async.detach(Async.map(
                            List.copyOf(tables.entrySet()),
                            table -> Async.bestEffort(
                                    ask(table.getValue()).thenAccept(seen -> found.put(table.getKey(), seen))))
                    .thenRun(() -> count(tables.keySet(), found, now)));
        }
        return due > 0 ? due : period;
    }

    private void count(Set<OrderRank> asked, Map<OrderRank, List<Object>> found, long began) {
        readableNanos.keySet().retainAll(asked);
        for (OrderRank deletion : asked) {
            boolean hasServed =
                    found.containsKey(deletion) && found.get(deletion).equals(spells.get(deletion));
            readableNanos.merge(deletion, hasServed ? began - probedAt.orElse(began) : 0, Long::sum);
        }
        spells = found;
        probedAt = OptionalLong.of(began);
        isProbing = false;
        onProbed.run();
    }

    private CompletableFuture<List<Object>> ask(List<Storage> storages) {
        List<Long> groups = Stream.concat(
                        Stream.of(Group.CATALOG),
                        storages.stream().flatMap(it -> it.runs().stream()).map(Storage.Run::group))
                .distinct()
                .toList();
        return Async.map(storages, this::scan).thenCompose(served -> Async.map(groups, outages::spellOf));
    }

    /** One hash in each of its groups, which costs next to nothing. */
    private CompletableFuture<Void> scan(Storage storage) {
        List<Long> hashes = storage.runs().isEmpty()
                ? List.of(0L)
                : IntStream.range(0, storage.runs().size())
                        .mapToObj(run -> storage.rangeOfRun(run).from())
                        .toList();
        return Async.forEach(
                        hashes,
                        PROBES_AT_ONCE,
                        hash -> ports.rows().scan(storage, KeySpan.of(new HashRange(hash, hash + 1)), 1))
                .thenCompose(served -> outages.requireReadable(storage));
    }
}
