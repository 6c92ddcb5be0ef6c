package dev.decant.mover.catalog;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The partitions by which facts are found. They are written before the order, so they may name one that never landed. */
public final class CatalogIndexes {
    /** Every table's name. The stamp is its incarnation, so that erasing a deleted table cannot hide the next one. */
    public static final MetadataPartition DIRECTORY = MetadataPartition.everywhere("directory");

    /** The orders that movers have not finished with. */
    public static final MetadataPartition OPEN_ORDERS = MetadataPartition.everywhere("agenda");

    /** The moves of the last months, the latest first. */
    public static final MetadataPartition MOVES =
            MetadataPartition.everywhere("moves").keptFor(Duration.ofDays(90));

    private static final byte[] NOTHING = {};

    private final MetadataStore metadata;

    public CatalogIndexes(MetadataStore metadata) {
        this.metadata = metadata;
    }

    public CompletableFuture<Void> enter(String table, Order order) {
        MetadataRow entry = new MetadataRow(indexKey(table, order.rank().key()), Fact.STAMP, NOTHING);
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

    /** Takes a finished order off the index of open orders, with the orders of its incarnation that it outranks. */
    public CompletableFuture<Void> leave(String table, Order order) {
        OrderRank rank = order.rank();
        CompletableFuture<Void> unlisted =
                order.isDeletion() ? metadata.erase(DIRECTORY, table, table, rank.incarnation()) : Async.done();
        return unlisted.thenCompose(erased -> metadata.erase(
                OPEN_ORDERS,
                indexKey(table, OrderRank.incarnationKey(rank.incarnation())),
                indexKey(table, rank.key()),
                Fact.STAMP));
    }

    public static String tableOfOpenOrder(MetadataRow row) {
        return row.key().substring(0, Math.max(0, row.key().indexOf(' ')));
    }

    public static String tableOfMove(MetadataRow row) {
        return RecordCodec.read(row.value(), RecordCodec.In::text);
    }

    public static String idOfMove(MetadataRow row) {
        return mirrored(row.key());
    }

    private static String indexKey(String table, String rankKey) {
        return table + " " + rankKey;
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
