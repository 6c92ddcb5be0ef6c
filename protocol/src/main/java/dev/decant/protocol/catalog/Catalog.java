package dev.decant.protocol.catalog;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.MetadataReads;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Each table's facts, as one partition of the metadata store. */
public final class Catalog {
    private static final String FACTS = partitionOf("").name();

    private final Ports ports;
    private final ProtocolLimits limits;
    private final ConcurrencyLimiter calls;

    /** Calls to other sites hang during a cut, so they must not share a gate with those that a site needs to serve. */
    private final ConcurrencyLimiter farCalls;

    private Consumer<String> onUnreadable = table -> {};

    private Consumer<TableFacts> onLoad = facts -> {};

    public Catalog(Ports ports, ProtocolLimits limits) {
        this(ports, limits, limits::catalogCalls);
    }

    public Catalog(Ports ports, ProtocolLimits limits, IntSupplier callsAtOnce) {
        this.ports = ports;
        this.limits = limits;
        this.calls = new ConcurrencyLimiter(callsAtOnce);
        this.farCalls = new ConcurrencyLimiter(callsAtOnce);
    }

    /** The listener hears of each table that a load fails for because of a fact, and not for want of an answer. */
    public void onUnreadable(Consumer<String> listener) {
        onUnreadable = listener;
    }

    /** Every listener sees the facts of each load, before its caller does. */
    public void onLoad(Consumer<TableFacts> listener) {
        onLoad = onLoad.andThen(listener);
    }

    public static MetadataPartition partitionOf(String table) {
        return MetadataPartition.inGroup("facts", table);
    }

    /** The table whose facts a partition of that name holds. */
    public static Optional<String> tableOf(String partition) {
        // Notifications lie beside the facts, under a name that no table has.
        return partition.startsWith(FACTS) && !partition.startsWith("!", FACTS.length())
                ? Optional.of(partition.substring(FACTS.length()))
                : Optional.empty();
    }

    /**
     * What this site's quorum knows. Pages go from the lowest rank up: facts are pruned only below orders that make them
     * meaningless, so whatever a slow load misses, it meets those further on.
     */
    public CompletableFuture<TableFacts> load(String table) {
        return calls.pass(() -> read(table, (from, limit) -> ports.metadata().read(partitionOf(table), from, limit)));
    }

    /** What any site's quorum knows. Afterwards all of them know it. */
    public CompletableFuture<TableFacts> settle(String table) {
        return farCalls.pass(() ->
                read(table, (from, limit) -> ports.metadata().settle(partitionOf(table), from, limit)));
    }

    public CompletableFuture<Void> record(String table, List<? extends Fact> facts) {
        List<MetadataRow> rows = facts.stream().map(Fact::toRow).toList();
        return calls.pass(() -> ports.metadata().write(partitionOf(table), rows));
    }

    /** Erases the orders of an incarnation below this rank, for good. */
    public CompletableFuture<Void> prune(String table, OrderRank below) {
        return erase(table, OrderRank.incarnationKey(below.incarnation()), below.key());
    }

    /** Erases the orders from one rank to another, both included. */
    public CompletableFuture<Void> prune(String table, OrderRank lowest, OrderRank highest) {
        return erase(table, lowest.key(), highest.key() + '~');
    }

    /** The same without the lower one. Each such erasure then hides the one before, so that they do not pile up in their turn. */
    public CompletableFuture<Void> pruneAbove(String table, OrderRank kept, OrderRank highest) {
        return erase(table, kept.key() + '~', highest.key() + '~');
    }

    /** Erases the incarnations before this one, all of which must be purged in every site. */
    public CompletableFuture<Void> forget(String table, int before) {
        return record(table, List.of(new Fact.Forgotten(before)))
                // Every site first: to one that got only the erasure, facts that come back would be a retained table.
                .thenCompose(recorded -> settle(table))
                .thenCompose(settled -> erase(table, OrderRank.incarnationKey(1), OrderRank.incarnationKey(before)));
    }

    private CompletableFuture<Void> erase(String table, String first, String last) {
        return calls.pass(() -> ports.metadata().erase(partitionOf(table), first, last, Fact.STAMP));
    }

    private CompletableFuture<TableFacts> read(String table, MetadataReads.Pages pages) {
        return MetadataReads.all(pages, limits.partitionPageLines()).thenApply(rows -> {
            TableFacts loaded = factsOf(table, rows, why -> {
                onUnreadable.accept(table);
                ports.events().record(Event.FACT_UNREADABLE, table, why);
            });
            onLoad.accept(loaded);
            return loaded;
        });
    }

    /** From all rows of the table's partition, in order. Fails with {@link Unavailable} if one cannot be read. */
    public static TableFacts factsOf(String table, List<MetadataRow> rows) {
        return factsOf(table, rows, why -> {});
    }

    private static TableFacts factsOf(String table, List<MetadataRow> rows, Consumer<String> onFailure) {
        List<Fact> facts = new ArrayList<>(rows.size());
        for (int i = 0; i < rows.size(); i++) {
            MetadataRow row = rows.get(i);
            if (i + 1 < rows.size() && Fact.implies(rows.get(i + 1), row)) {
                continue;
            }
            try {
                facts.add(Fact.of(row));
            } catch (Unavailable unreadable) {
                String why = row.key() + ": " + unreadable.getMessage();
                onFailure.accept(why);
                throw new Unavailable("table " + table + " is not served, because of its fact " + why, unreadable);
            }
        }
        return TableFacts.of(table, facts);
    }
}
