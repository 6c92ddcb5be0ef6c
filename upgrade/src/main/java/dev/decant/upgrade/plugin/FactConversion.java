package dev.decant.upgrade.plugin;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A table's facts as the new catalog has them: the same, but that each storage names its groups.
 *
 * @param convert the same storage in the store
 */
public record FactConversion(UnaryOperator<Storage> convert) {
    public Fact of(Fact fact) {
        return fact instanceof Fact.Reached reached ? new Fact.Reached(of(reached.order()), reached.step()) : fact;
    }

    private Order of(Order order) {
        return new Order(
                order.rank(),
                order.kind(),
                order.from().map(convert),
                order.target().map(convert),
                order.terms(),
                order.origin(),
                order.spared().stream()
                        .map(it -> new Order.Spared(convert.apply(it.storage()), it.by()))
                        .toList(),
                order.versionFloor());
    }

    /** Those that are not purged, less the targets of orders that no mover has touched: the new movers fill those. */
    public static List<Storage> withRows(TableIncarnation table, List<String> sites) {
        return table.storages(sites).stream()
                .filter(storage -> table.orders().stream().anyMatch(it -> hasUsed(it, storage)))
                .toList();
    }

    private static boolean hasUsed(OrderState it, Storage storage) {
        Order order = it.order();
        return order.from().equals(Optional.of(storage))
                || (order.targets(storage)
                        && (!order.rank().made(storage)
                                || it.reached(Step.MIRRORING)
                                || !it.confirmations().isEmpty()));
    }
}
