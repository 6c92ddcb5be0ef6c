package dev.decant.core.tables;

import dev.decant.core.Refusal;
import dev.decant.core.Safeguard;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Indexes;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Rank;
import dev.decant.core.catalog.Standing;
import dev.decant.core.catalog.Step;
import dev.decant.core.catalog.TableRef;
import dev.decant.core.flow.Async;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Creates, shows and deletes tables. {@code by} names the operator, for the record. */
public final class Tables {
    /** The table, and whether this call ordered it. */
    public record Created(TableStatus table, boolean isNew) {}

    /** A deleted table that is retained, and the order that deleted it. */
    public record Deleted(TableRef table, Order deletion) {}

    private final Ports ports;
    private final Desk desk;
    private final Statuses statuses;

    public Tables(Ports ports, Settings settings, Desk desk) {
        this.ports = ports;
        this.desk = desk;
        this.statuses = new Statuses(ports, settings);
    }

    /** With an idempotency key, a repeat that comes after the table was deleted does not create it again. */
    public CompletableFuture<Created> create(
            String table, String placement, int shards, Optional<String> idempotencyKey, String by) {
        String key = Desk.digest("creation", idempotencyKey);
        return desk.change(table, facts -> {
            String fullName = desk.resolve(placement);
            Desk.checkShards(shards);
            return desk.findRepeated(
                            facts, key, order -> order.target().orElseThrow().fits(placement, shards))
                    .thenCompose(earlier -> {
                        if (earlier.isPresent()) {
                            return repeated(facts, earlier.get());
                        }
                        return facts.current().isPresent()
                                ? existing(facts, placement, shards)
                                : begin(facts, fullName, shards, desk.origin(by, key));
                    });
        });
    }

    public CompletableFuture<TableStatus> describe(String table) {
        return desk.look(table).thenCompose(statuses::ofTable);
    }

    /** In name order, those that start with the prefix, from an earlier page's {@code next} or from "". */
    public CompletableFuture<Listing<TableStatus>> list(String prefix, String from, int limit) {
        String start = from.compareTo(prefix) > 0 ? from : prefix;
        return ports.ledger().read(Indexes.DIRECTORY, start, limit + 1).thenCompose(lines -> {
            List<String> names = lines.stream()
                    .map(Line::key)
                    .filter(name -> name.startsWith(prefix))
                    .toList();
            Optional<String> next = names.stream().skip(limit).findFirst();
            return Async.map(names.stream().limit(limit).toList(), this::describeIfThere)
                    .thenApply(found -> new Listing<>(
                            found.stream().flatMap(Optional::stream).toList(), next));
        });
    }

    /** Final for this life of the name. Its storages are kept for {@code retain}, and can be read until then. */
    public CompletableFuture<Void> delete(TableRef table, Duration retain, String by) {
        return desk.change(table.name(), facts -> {
            Life life = table.in(facts).orElseThrow(table::notFound);
            Rank rank = Safeguard.DELETION_OUTRANKS.holds()
                    ? Rank.of(life.number(), Rank.FINAL, Rank.newId(ports.loop()))
                    : life.top().rank().next(ports.loop());
            Order order = new Order(
                    rank,
                    Order.Kind.DELETION,
                    life.primary(),
                    Optional.empty(),
                    Order.Terms.retaining(retain),
                    desk.origin(by, ""));
            return desk.place(facts, order, Step.PROMOTED).thenApply(placed -> null);
        });
    }

    /** The deleted tables of this name that can still be read, the latest first. */
    public CompletableFuture<List<Deleted>> listDeleted(String table) {
        return desk.look(table)
                .thenApply(facts -> facts.retained()
                        .map(life -> new Deleted(
                                TableRef.of(table, life.number()), life.top().order()))
                        .toList());
    }

    private CompletableFuture<Created> begin(Facts facts, String placement, int shards, Order.Origin origin) {
        int life = facts.lives().isEmpty() ? 1 : facts.lives().get(0).number() + 1;
        Rank rank = Rank.of(life, 1, Rank.newId(ports.loop()));
        Order order = new Order(
                rank,
                Order.Kind.CREATION,
                Optional.empty(),
                Optional.of(rank.newStorage(placement, shards)),
                Order.Terms.retaining(Duration.ZERO),
                origin);
        // There is nothing to copy, but MIRRORING must be confirmed: a racing creation may already hold writes.
        Step first = Safeguard.CREATION_CONFIRMS_MIRRORING.holds() ? Step.MIRRORING : Step.PROMOTED;
        return desk.place(facts, order, first).thenCompose(statuses::ofTable).thenApply(it -> new Created(it, true));
    }

    private CompletableFuture<Created> repeated(Facts facts, Standing creation) {
        if (TableRef.of(facts.table(), creation.rank().life()).in(facts).isEmpty()) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "table-deleted",
                    "the table that this idempotency key created has been deleted; use a new key");
        }
        return statuses.ofTable(facts).thenApply(it -> new Created(it, false));
    }

    private CompletableFuture<Created> existing(Facts facts, String placement, int shards) {
        Life life = facts.current().orElseThrow();
        Storage has = life.primary().or(life.top().order()::target).orElseThrow();
        if (!has.fits(placement, shards)) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "table-exists",
                    "table %s is there as %s/%d; move it to change that"
                            .formatted(facts.table(), has.placement(), has.shards()));
        }
        return statuses.ofTable(facts).thenApply(it -> new Created(it, false));
    }

    private CompletableFuture<Optional<TableStatus>> describeIfThere(String table) {
        return desk.look(table)
                .thenCompose(facts -> facts.current().isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : statuses.ofTable(facts).thenApply(Optional::of));
    }
}
