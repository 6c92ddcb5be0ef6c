package dev.decant.operations.tables;

import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableRestore;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Creates, shows and deletes tables. {@code by} names the operator, for the record. */
public final class TableCommands {
    /** The table, and whether this call ordered it. */
    public record Created(TableStatus table, boolean isNew) {}

    /** A deleted table that is retained, and the order that deleted it. */
    public record Deleted(TableRef table, Order deletion) {}

    private final Ports ports;
    private final Settings settings;
    private final TableCommandQueue commandQueue;
    private final KeyedAnswers answers;
    private final StatusReporter statuses;
    private final StorageSizer sizer;

    public TableCommands(Ports ports, Settings settings, TableCommandQueue commandQueue) {
        this.ports = ports;
        this.settings = settings;
        this.commandQueue = commandQueue;
        this.answers = commandQueue.answers();
        this.statuses = new StatusReporter(ports, settings);
        this.sizer = new StorageSizer(ports, settings.limits(), settings.placements());
    }

    /** With an idempotency key, a repeat that comes after the table was deleted does not create it again. */
    public CompletableFuture<Created> create(
            String table, String placement, int shards, Optional<String> idempotencyKey, String by) {
        return create(table, placement, shards, 0, idempotencyKey, by);
    }

    /** See {@link TableRequest}. */
    public CompletableFuture<Created> create(
            String table, String placement, int shards, long versionFloor, Optional<String> idempotencyKey, String by) {
        return create(TableRef.named(table), new TableRequest(placement, shards, "", versionFloor), idempotencyKey, by);
    }

    /** For one incarnation it creates nothing: it is refused unless that table is there. */
    public CompletableFuture<Created> create(
            TableRef which, TableRequest request, Optional<String> idempotencyKey, String by) {
        return create(which, request, idempotencyKey, by, incarnation -> Async.done());
    }

    /** @param first is done before a creation is written, and is told which incarnation that would make */
    public CompletableFuture<Created> create(
            TableRef which,
            TableRequest request,
            Optional<String> idempotencyKey,
            String by,
            IntFunction<CompletableFuture<Void>> first) {
        String table = which.name();
        String key = TableCommandQueue.digest("creation", idempotencyKey);
        return commandQueue.change(table, facts -> {
            TableCommandQueue.checkShards(request.shards());
            if (which.incarnation().isPresent() && which.in(facts).isEmpty()) {
                throw which.notFound();
            }
            return commandQueue
                    .findRepeated(
                            facts,
                            key,
                            order -> order.target()
                                    .filter(it -> pointOf(order.restore()).equals(pointOf(request.restore()))
                                            && request.isMetBy(it)
                                            && request.allowsHome(it.firstHome()))
                                    .isPresent())
                    .thenCompose(earlier -> earlier.isPresent()
                            ? repeated(facts, request, earlier.get())
                            : commandQueue
                                    .lookForPlacement(Optional.of(request.placement()))
                                    .thenCompose(
                                            looked -> createOnce(facts, request, commandQueue.origin(by, key), first)));
        });
    }

    /** A repeat need not say that its client fills the table. */
    private static String pointOf(String source) {
        return TableRestore.isOfClient(source) ? "" : source;
    }

    /**
     * Like {@link #create}, but the table is not served until the caller has filled it, and {@linkplain #endFill says so}. Servers of
     * the release before could not fill such a one, so until the level has risen it is served at once.
     */
    public CompletableFuture<Created> createToFill(
            TableRef which, TableRequest request, Optional<String> idempotencyKey, String by) {
        String source = TableRestore.clientSource(OrderRank.newId(ports.loop()));
        return ports.level()
                .check(FormatLevel.V7)
                .thenCompose(hides -> create(which, hides ? request.from(source) : request, idempotencyKey, by));
    }

    /** Every site serves the table from now on, so the caller must have had it repaired. A repeat changes nothing. */
    public CompletableFuture<TableStatus> endFill(TableRef table) {
        return commandQueue
                .change(table.name(), facts -> {
                    TableIncarnation filled = table.in(facts).orElseThrow(table::notFound);
                    TableRestore restore = facts.restoreOf(filled);
                    if (restore.isOpen() && !restore.awaitsClient()) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT,
                                "table-restoring",
                                "table " + table.name() + " is not one that a client is filling");
                    }
                    return restore.isOpen()
                            ? commandQueue.record(
                                    facts, List.of(new Fact.OfRestore(filled.number(), Fact.OfRestore.Phase.WHOLE, "")))
                            : CompletableFuture.completedFuture(facts);
                })
                .thenCompose(recorded -> commandQueue.settle(table.name()))
                .thenCompose(statuses::ofTable);
    }

    /** The creation that a call with this key has ordered, if this site knows of one. */
    public CompletableFuture<Optional<Order>> creationBy(String table, Optional<String> idempotencyKey) {
        return idempotencyKey.isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : commandQueue
                        .look(table)
                        .thenCompose(facts -> commandQueue.findRepeated(
                                facts, TableCommandQueue.digest("creation", idempotencyKey), any -> true))
                        .thenApply(earlier -> earlier.map(OrderState::order));
    }

    /** A name that is used again asks every site for the key, as one may have found the earlier table. It needs them all anyway. */
    private CompletableFuture<Created> createOnce(
            TableFacts facts, TableRequest request, Order.Origin origin, IntFunction<CompletableFuture<Void>> first) {
        String table = facts.table();
        String key = origin.idempotencyKey();
        boolean isThere = facts.current().isPresent();
        return (isThere || facts.incarnations().isEmpty() ? answers.here(table, key) : answers.inAnySite(table, key))
                .thenCompose(earlier -> answers.unlessRefused(facts, key, earlier, () -> {
                    if (earlier.incarnation().filter(facts::hasEnded).isPresent()) {
                        throw tableDeleted();
                    }
                    // Once it is served, clients may have changed it, and another call must not take it for the point.
                    if (facts.current()
                            .map(facts::restoreOf)
                            .filter(it -> it.isAwaitedIn(settings.site())
                                    && it.expectedSource().equals(Optional.of(request.restore())))
                            .isPresent()) {
                        return existing(facts, request, key);
                    }
                    if ((request.versionFloor() != 0 || !request.restore().isEmpty()) && isThere) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT, "table-exists", "table " + table + " is there already");
                    }
                    // Only now, or a repeat would be refused once its placement has been removed.
                    String fullName = commandQueue.resolve(request.placement());
                    return isThere ? existing(facts, request, key) : begin(facts, fullName, request, origin, first);
                }));
    }

    public CompletableFuture<TableStatus> describe(String table) {
        return commandQueue.look(table).thenCompose(statuses::ofTable);
    }

    /** In name order, those that start with the prefix, from an earlier page's {@code next} or from "". */
    public CompletableFuture<ResultPage<TableStatus>> list(String prefix, String from, int limit) {
        String start = from.compareTo(prefix) > 0 ? from : prefix;
        return ports.metadata().read(CatalogIndexes.DIRECTORY, start, limit + 1).thenCompose(lines -> {
            List<String> names = lines.stream()
                    .map(MetadataRow::key)
                    .filter(name -> name.startsWith(prefix))
                    .toList();
            Optional<String> next = names.stream().skip(limit).findFirst();
            return Async.map(names.stream().limit(limit).toList(), this::describeIfThere)
                    .thenApply(found -> new ResultPage<>(
                            found.stream().flatMap(Optional::stream).toList(), next));
        });
    }

    /**
     * Final for this incarnation of the name. Its storages are kept for {@code retain}, and can be read until then. With
     * an idempotency key, a repeat deletes no later table of the name.
     */
    public CompletableFuture<Void> delete(TableRef table, Duration retain, Optional<String> idempotencyKey, String by) {
        String key = TableCommandQueue.digest("deletion", idempotencyKey);
        Predicate<Order> isSame = order -> order.terms().retain().equals(retain)
                && table.allows(order.rank().incarnation());
        return commandQueue.change(
                table.name(),
                facts -> commandQueue
                        .findRepeated(facts, key, isSame)
                        .thenCompose(earlier -> earlier.isPresent()
                                ? Async.done().thenRun(() -> requireRetained(facts, earlier.get()))
                                : deleteOnce(facts, table, retain, commandQueue.origin(by, key))));
    }

    /** The deleted tables of this name that can still be read, the latest first. */
    public CompletableFuture<List<Deleted>> listDeleted(String table) {
        return commandQueue
                .look(table)
                .thenApply(facts -> facts.retained()
                        .map(incarnation -> new Deleted(
                                TableRef.of(table, incarnation.number()),
                                incarnation.deletions().stream()
                                        .map(OrderState::order)
                                        .max(Comparator.comparing(
                                                it -> it.terms().retain()))
                                        .orElseThrow()))
                        .toList());
    }

    private static RequestRefused tableDeleted() {
        return new RequestRefused(
                RequestRefused.Kind.CONFLICT,
                "table-deleted",
                "the table that this idempotency key created or found has been deleted; use a new key");
    }

    /** A deletion that once found no table must not delete the next. One that names its incarnation cannot. */
    private CompletableFuture<Void> deleteOnce(TableFacts facts, TableRef table, Duration retain, Order.Origin origin) {
        String key = table.incarnation().isPresent() ? "" : origin.idempotencyKey();
        // By the time that a table has a primary, every site has spread the keys that found none.
        boolean isUnready = facts.current().filter(it -> it.primary().isEmpty()).isPresent();
        return (isUnready ? answers.inAnySite(facts.table(), key) : answers.here(facts.table(), key))
                .thenCompose(earlier -> answers.unlessRefused(facts, key, earlier, () -> {
                    if (earlier.incarnation().isPresent()) {
                        throw new RequestRefused(
                                RequestRefused.Kind.NOT_FOUND,
                                "table-not-found",
                                "this idempotency key found no table " + table + " before; use a new key");
                    }
                    return end(facts, table, retain, origin);
                }));
    }

    private static int nextIncarnation(TableFacts facts) {
        return facts.incarnations().isEmpty() ? 1 : facts.incarnations().get(0).number() + 1;
    }

    private CompletableFuture<Created> begin(
            TableFacts facts,
            String placement,
            TableRequest request,
            Order.Origin origin,
            IntFunction<CompletableFuture<Void>> before) {
        OrderRank rank = OrderRank.of(nextIncarnation(facts), 1, OrderRank.newId(ports.loop()));
        Order order = new Order(
                rank,
                Order.Kind.CREATION,
                Optional.empty(),
                Optional.of(settings.placements()
                        .newStorage(rank, placement, request.shards())
                        .withSeparator(request.separator())),
                Order.Terms.retaining(Duration.ZERO),
                origin);
        // There is nothing to copy, but MIRRORING must be confirmed: a racing creation may already hold writes.
        Step first = Safeguard.CREATION_CONFIRMS_MIRRORING.holds() ? Step.MIRRORING : Step.PROMOTED;
        return HomeCommands.firstHome(ports, settings, placement, request.home())
                .thenCompose(home -> sizer.seat(order.target().orElseThrow().withFirstHome(home), Optional.empty()))
                .thenCompose(seated -> HomeCommands.noteIfAny(ports, facts.table(), rank.incarnation(), request)
                        .thenCompose(noted -> before.apply(rank.incarnation()))
                        .thenApply(done -> seated))
                .thenCompose(seated -> commandQueue.place(
                        facts,
                        order.withTarget(seated)
                                .withVersionFloor(request.versionFloor())
                                .restoring(request.restore()),
                        first))
                .thenCompose(statuses::ofTable)
                .thenApply(it -> new Created(it, true));
    }

    private CompletableFuture<Void> end(TableFacts facts, TableRef table, Duration retain, Order.Origin origin) {
        TableIncarnation incarnation = table.in(facts).orElseThrow(table::notFound);
        OrderRank rank = Safeguard.DELETION_OUTRANKS.holds()
                ? OrderRank.of(incarnation.number(), OrderRank.FINAL, OrderRank.newId(ports.loop()))
                : incarnation.top().rank().next(ports.loop());
        Order order = new Order(
                rank,
                Order.Kind.DELETION,
                incarnation.primary(),
                Optional.empty(),
                Order.Terms.retaining(retain),
                origin);
        // This writes and then looks for a rival's expiry. A mover writes the expiry and then looks for this.
        return commandQueue
                .place(facts, order, Step.PROMOTED)
                .thenCompose(placed -> retain.isZero()
                        ? Async.done()
                        : commandQueue
                                .look(facts.table())
                                .thenAccept(
                                        now -> requireRetained(now, new OrderState(order, Step.PROMOTED, List.of()))));
    }

    /** A deletion is acknowledged only if its retention will be kept, or has been. */
    private static void requireRetained(TableFacts facts, OrderState deletion) {
        Optional<TableIncarnation> table = facts.incarnationOf(deletion.rank());
        if (!table.flatMap(it -> it.find(deletion.rank())).orElse(deletion).isOwedRetention()) {
            return;
        }
        String raced = "another call deleted table " + facts.table() + " first, and ";
        if (table.map(it -> it.hasDeletionAt(Step.DROPPED)).orElse(true)) {
            throw new RequestRefused(
                    RequestRefused.Kind.NOT_FOUND, "table-not-found", raced + "it is no longer retained");
        }
        if (table.get().hasDeletionAt(Step.EXPIRED)) {
            throw new Unavailable(raced + "it may be too late to retain it; see whether it is listed as deleted");
        }
    }

    private CompletableFuture<Created> repeated(TableFacts facts, TableRequest request, OrderState creation) {
        if (TableRef.of(facts.table(), creation.rank().incarnation()).in(facts).isEmpty()) {
            throw tableDeleted();
        }
        requireSeparator(facts, creation.order().target().orElseThrow().separator());
        // A rival with another home may have won. A home that has been changed since says nothing against this call.
        requireHome(facts, request, facts.homeOf(facts.current().orElseThrow()).first());
        return statuses.ofTable(facts)
                .thenCompose(it -> creation.order().versionFloor() == 0
                                || !pointOf(request.restore()).isEmpty()
                                || it.primary().isEmpty()
                        ? CompletableFuture.completedFuture(it)
                        : forRestore(facts, it, creation)
                                .thenCompose(sure -> beginFill(facts, creation).thenApply(begun -> sure)))
                .thenApply(it -> new Created(it, false));
    }

    /** The creation's order may be pruned, and the table must not be served for that. */
    private CompletableFuture<?> beginFill(TableFacts facts, OrderState creation) {
        TableIncarnation table = facts.current().orElseThrow();
        TableRestore restore = facts.restoreOf(table);
        String source = creation.order().restore();
        return restore.hasBegun() || !restore.source().equals(Optional.of(source))
                ? Async.done()
                : commandQueue.record(
                        facts, List.of(new Fact.OfRestore(table.number(), Fact.OfRestore.Phase.BEGUN, source)));
    }

    /**
     * Creations that race make one table, and a rival may have taken writes before the floor was known. None has if this
     * creation gave the table its first primary: every site then had the floor before any of its servers could write.
     */
    private CompletableFuture<TableStatus> forRestore(TableFacts facts, TableStatus table, OrderState creation) {
        requireNoRival(table, creation.reached(Step.PROMOTED), List.of(creation));
        if (creation.isFirstStorage(settings.sites())) {
            return CompletableFuture.completedFuture(table);
        }
        if (!creation.reached(Step.PURGED) && !TableCommandQueue.isPast(facts, creation)) {
            // The promotion may get here before a third site's confirmation.
            return CompletableFuture.completedFuture(new TableStatus(
                    table.table(),
                    Optional.empty(),
                    table.storages(),
                    table.move(),
                    false,
                    table.separator(),
                    table.home(),
                    table.isRestoring(),
                    table.restoreFailure(),
                    table.restoredFrom()));
        }
        // A site that has joined since never gives one. Whoever promoted the creation had all that there are.
        return commandQueue.inEverySite(table.table().name(), creation.order()).thenApply(known -> {
            requireNoRival(table, true, known);
            return table;
        });
    }

    private static void requireNoRival(TableStatus table, boolean isPromoted, List<OrderState> creation) {
        if (!isPromoted
                || creation.stream()
                        .flatMap(it -> it.confirmations().stream())
                        .anyMatch(it ->
                                it.step() == Step.MIRRORING && !it.primary().isEmpty())) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "table-exists",
                    "another call created table %s at the same time; restore under another name"
                            .formatted(table.table().name()));
        }
    }

    private CompletableFuture<Created> existing(TableFacts facts, TableRequest request, String key) {
        TableIncarnation incarnation = facts.current().orElseThrow();
        Storage has =
                incarnation.primary().or(incarnation.top().order()::target).orElseThrow();
        requireSeparator(facts, request.separator());
        requireHome(facts, request, facts.homeOf(incarnation).latest().site());
        if (!request.isMetBy(has)) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "table-exists",
                    "table %s is there as %s/%d; move it to change that"
                            .formatted(facts.table(), has.placement(), has.shards()));
        }
        return HomeCommands.noteIfAny(ports, facts.table(), incarnation.number(), request)
                .thenCompose(noted -> answers.fileFound(facts.table(), key, incarnation.number()))
                .thenCompose(filed -> statuses.ofTable(facts))
                .thenApply(it -> new Created(it, false));
    }

    private static void requireHome(TableFacts facts, TableRequest request, String has) {
        if (!request.allowsHome(has)) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "table-exists",
                    "table %s is there with the home %s".formatted(facts.table(), TableHome.nameOf(has)));
        }
    }

    private static void requireSeparator(TableFacts facts, String separator) {
        String has = facts.current().orElseThrow().separator();
        if (!has.equals(separator)) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "table-exists",
                    "table %s is there with %s, which never changes"
                            .formatted(facts.table(), has.isEmpty() ? "no key separator" : "the key separator " + has));
        }
    }

    CompletableFuture<Optional<TableStatus>> describeIfThere(String table) {
        return commandQueue
                .look(table)
                .thenCompose(facts -> facts.current().isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : statuses.ofTable(facts).thenApply(Optional::of));
    }
}
