package dev.decant.mover.catalog;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Orders once their facts have been pruned. They stay for good: a repeated call that found none would be obeyed again. */
public final class OrderArchive {
    private static final String FILED = "filed";

    private final MetadataStore metadata;

    public OrderArchive(MetadataStore metadata) {
        this.metadata = metadata;
    }

    /** Files each order under its move's id, and under its idempotency key if it has one. */
    public CompletableFuture<?> file(String table, List<OrderState> orders) {
        return Async.map(orders, orderState -> {
            byte[] value = encode(orderState.facts());
            // Should a few pruned facts come back and be filed again, the fuller record stays.
            List<MetadataRow> row =
                    List.of(new MetadataRow(FILED, orderState.facts().size(), value));
            return Async.map(partitionsOf(table, orderState), partition -> metadata.write(partition, row));
        });
    }

    /** Afterwards every site has what any had filed of these orders. */
    CompletableFuture<?> settle(String table, List<OrderState> orders) {
        return Async.map(
                orders,
                orderState ->
                        Async.map(partitionsOf(table, orderState), partition -> metadata.settle(partition, "", 1)));
    }

    public CompletableFuture<Optional<OrderState>> find(String table, String idOrKey) {
        return metadata.read(partitionOf(table, idOrKey), "", 1).thenApply(OrderArchive::read);
    }

    public CompletableFuture<Optional<OrderState>> findInAnySite(String table, String idOrKey) {
        return metadata.settle(partitionOf(table, idOrKey), "", 1).thenApply(OrderArchive::read);
    }

    private static Optional<OrderState> read(List<MetadataRow> found) {
        return found.stream().findFirst().flatMap(OrderArchive::read);
    }

    private static Optional<OrderState> read(MetadataRow filed) {
        List<MetadataRow> rows = RecordCodec.read(
                filed.value(), in -> in.list(it -> new MetadataRow(it.text(), Fact.STAMP, it.bytes())));
        return OrderState.of(rows.stream().map(Fact::of).toList());
    }

    private static List<MetadataPartition> partitionsOf(String table, OrderState orderState) {
        return Stream.of(
                        orderState.order().moveId(), orderState.order().origin().idempotencyKey())
                .filter(name -> !name.isEmpty())
                .map(name -> partitionOf(table, name))
                .toList();
    }

    /** A partition for each name, since only partitions that are read from their start can share a statement. */
    static MetadataPartition partitionOf(String table, String idOrKey) {
        return MetadataPartition.inGroup("history", table + " " + idOrKey);
    }

    private static byte[] encode(List<Fact> facts) {
        return RecordCodec.out()
                .list(
                        facts.stream().map(Fact::toRow).toList(),
                        (out, row) -> out.text(row.key()).bytes(row.value()))
                .seal();
    }
}
