package dev.decant.mover.catalog;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.RecordCodec;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The partitions by which facts are found. They are written before the order, so they may name one that never landed. */
public final class CatalogIndexes {
    /** Every table's name. The stamp is its incarnation, so that erasing a deleted table cannot hide the next one. */
    public static final MetadataPartition DIRECTORY = MetadataPartition.everywhere("directory");

    /**
     * The orders that movers have not finished with, by the time at which they were given. A read passes over the
     * erased rows that lie in its way, so polls read only the end.
     */
    public static final MetadataPartition OPEN_ORDERS = MetadataPartition.everywhere("open-orders");

    /** Every move, the latest first. */
    public static final MetadataPartition MOVES = MetadataPartition.everywhere("moves");

    /** Every batch of moves, with what operators want of it and how far it has come. */
    public static final MetadataPartition BATCHES = MetadataPartition.everywhere("batches");

    private static final byte[] NOTHING = {};

    private final MetadataStore metadata;

    public CatalogIndexes(MetadataStore metadata) {
        this.metadata = metadata;
    }

    public CompletableFuture<Void> enter(String table, Order order) {
        MetadataRow entry = new MetadataRow(keyOf(table, order), Fact.STAMP, NOTHING);
        return CompletableFuture.allOf(metadata.write(OPEN_ORDERS, List.of(entry)), list(table, order));
    }

    /** The part of {@link #enter} that is for people and for the slow scan. */
    public CompletableFuture<Void> list(String table, Order order) {
        return switch (order.kind()) {
            case CREATION ->
                metadata.write(
                        DIRECTORY, List.of(new MetadataRow(table, order.rank().incarnation(), NOTHING)));
            case DELETION, EXPIRY -> Async.done();
            default ->
                metadata.write(MOVES, List.of(new MetadataRow(mirrored(order.moveId()), Fact.STAMP, encode(table))));
        };
    }

    /**
     * Takes a finished order off the index of open orders, with the orders of its incarnation that it outranks. The name
     * stays in the directory until all of its tables are purged, since repairs find the retained ones by it.
     *
     * @param facts what any site knows, so that of two tables that finish at once, one sees the other
     */
    public CompletableFuture<Void> leave(TableFacts facts, TableIncarnation finished, List<String> sites) {
        String table = facts.table();
        int latest = facts.incarnations().stream()
                .mapToInt(TableIncarnation::number)
                .max()
                .orElse(0);
        CompletableFuture<Void> unlisted =
                finished.isDeleted() && facts.incarnations().stream().allMatch(it -> it.isGoneFrom(sites))
                        ? metadata.erase(DIRECTORY, table, table, Math.max(latest, finished.number()))
                        : Async.done();
        return CompletableFuture.allOf(unlisted, TableSummary.record(metadata, table, finished, sites))
                .thenCompose(erased -> close(table, finished.orders()));
    }

    /** Takes orders that will never be driven again off the index of open orders. */
    CompletableFuture<Void> close(String table, List<OrderState> orders) {
        List<String> keys = orders.stream().map(it -> keyOf(table, it.order())).toList();
        return Async.forEach(keys, keys.size(), key -> metadata.erase(OPEN_ORDERS, key, key, Fact.STAMP));
    }

    /** Where the open orders begin that were given at this time or later, each by its writer's clock. */
    public static String openOrdersSince(long micros) {
        return HexFormat.of().toHexDigits(Math.max(0, micros));
    }

    public static String tableOfOpenOrder(MetadataRow row) {
        return row.key().split(" ", -1)[1];
    }

    public static String rankOfOpenOrder(MetadataRow row) {
        return row.key().split(" ", -1)[2];
    }

    public static String tableOfMove(MetadataRow row) {
        return RecordCodec.read(row.value(), RecordCodec.In::text);
    }

    public static String idOfMove(MetadataRow row) {
        return mirrored(row.key());
    }

    private static String keyOf(String table, Order order) {
        return String.join(
                " ",
                openOrdersSince(order.origin().micros()),
                table,
                order.rank().key());
    }

    /** Turns the order of hex strings around, and back again. */
    private static String mirrored(String hex) {
        StringBuilder digits = new StringBuilder(hex.length());
        hex.chars().forEach(digit -> digits.append(Character.forDigit(15 - HexFormat.fromHexDigit(digit), 16)));
        return digits.toString();
    }

    private static byte[] encode(String table) {
        return RecordCodec.out().text(table).seal();
    }
}
