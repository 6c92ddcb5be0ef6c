package dev.decant.upgrade.plugin;

import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Until the earlier release is shut out, one of its servers can delete a table, and this catalog does not show that. It is
 * the only order that changes what a name means without a mover's handshake.
 */
final class LateDeletions {
    /** No mover runs that could announce a deletion, so requests look for one themselves. */
    static final Duration TRUSTED_FOR = Duration.ofSeconds(10);

    private static final int PAGE_LINES = 500;

    private record Found(List<MetadataRow> own, List<MetadataRow> late) {}

    private final ProtocolLoop loop;
    private final MetadataReads.Source own;
    private final MetadataReads.Source old;
    private final BooleanSupplier areTakenOver;
    private final Map<String, Long> sameAt = new HashMap<>();
    private final Map<String, CompletableFuture<Void>> looks = new HashMap<>();

    LateDeletions(ProtocolLoop loop, MetadataReads.Source own, MetadataReads.Source old, BooleanSupplier areTakenOver) {
        this.loop = loop;
        this.own = own;
        this.old = old;
        this.areTakenOver = areTakenOver;
    }

    /** A page of the table's facts, with its late deletions. They are not stored, since only the command can give every storage its groups. */
    CompletableFuture<List<MetadataRow>> read(String table, String from, int limit) {
        if (areTakenOver.getAsBoolean()) {
            return own.read(Catalog.partitionOf(table), from, limit);
        }
        return look(table)
                .thenApply(found -> Stream.concat(found.own.stream(), found.late.stream())
                        .filter(row -> row.key().compareTo(from) >= 0)
                        .sorted(Comparator.comparing(MetadataRow::key))
                        .limit(limit)
                        .toList());
    }

    /** For requests, which may go by a view from before the deletion. Those for a table that is in use do not wait. */
    CompletableFuture<Void> requireNoneLately(String table) {
        if (areTakenOver.getAsBoolean()) {
            sameAt.clear();
            return Async.done();
        }
        long age = Optional.ofNullable(sameAt.get(table))
                .map(at -> loop.nanos() - at)
                .orElse(Long.MAX_VALUE);
        if (age < TRUSTED_FOR.toNanos() / 2) {
            return Async.done();
        }
        CompletableFuture<Void> look = looks.get(table);
        if (look == null) {
            look = requireNone(table);
            looks.put(table, look);
            Async.detach(Async.bestEffort(look).thenRun(() -> looks.remove(table)));
        }
        return age < TRUSTED_FOR.toNanos() ? Async.done() : look;
    }

    private CompletableFuture<Void> requireNone(String table) {
        return look(table).thenAccept(found -> {
            if (!found.late.isEmpty()) {
                throw new Unavailable("a server of the earlier release has deleted table " + table
                        + ", and the name waits until decant upgrade has shut that release out");
            }
        });
    }

    private CompletableFuture<Found> look(String table) {
        long began = loop.nanos();
        MetadataPartition facts = Catalog.partitionOf(table);
        return MetadataReads.all(own, facts, PAGE_LINES)
                .thenCombine(MetadataReads.all(old, facts, PAGE_LINES), (ours, theirs) -> {
                    List<MetadataRow> late = lacking(table, ours, theirs);
                    if (late.isEmpty()) {
                        sameAt.put(table, began);
                    } else {
                        sameAt.remove(table);
                    }
                    return new Found(ours, late);
                });
    }

    private static List<MetadataRow> lacking(String table, List<MetadataRow> ours, List<MetadataRow> theirs) {
        List<Order> known = TableFacts.of(table, ours.stream().map(Fact::of).toList())
                .orders()
                .map(OrderState::order)
                .toList();
        FactConversion conversion = new FactConversion(onRing -> known.stream()
                .flatMap(it -> Stream.concat(it.from().stream(), it.target().stream()))
                .filter(it -> it.id().equals(onRing.id()))
                .findFirst()
                .orElse(onRing));
        return TableFacts.of(table, theirs.stream().map(Fact::of).toList())
                .orders()
                .filter(it -> it.order().isDeletion()
                        && known.stream().noneMatch(order -> order.rank().equals(it.rank())))
                .flatMap(it -> it.facts().stream())
                .map(conversion::of)
                .map(Fact::toRow)
                .toList();
    }
}
