package dev.decant.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.mover.agreement.RepairRequests;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.documents.NotYet;
import dev.decant.protocol.documents.PrefixQuery;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Sends requests to servers, and puts every answer before the table's {@link History}. */
public final class Client {
    private static final Duration REPAIR_POLL = Duration.ofMillis(500);

    private final InvariantChecker invariantChecker;
    private final World world;
    private final VersionOrder versionOrder;
    private final AgreementClaims agreementClaims;
    private final RoundClient rounds;
    private boolean mayFail = true;
    private long answered;

    public Client(InvariantChecker invariantChecker) {
        this.invariantChecker = invariantChecker;
        world = invariantChecker.deployment().world();
        agreementClaims = new AgreementClaims(invariantChecker, world);
        versionOrder = new VersionOrder(invariantChecker, world);
        rounds = new RoundClient(invariantChecker, world);
    }

    public RoundClient rounds() {
        return rounds;
    }

    /** Neither a move nor a cut between sites is a reason for a request to fail. */
    public void expectNoFailure() {
        mayFail = false;
    }

    /** How many requests have succeeded. */
    public long answered() {
        return answered;
    }

    public CompletableFuture<Version> put(SimulatedProcess<ServerRole> server, String table, Key key, String document) {
        History.Write write = invariantChecker.history(table).put(server.site(), key, document);
        return write(
                server,
                table,
                write,
                role -> role.documents().put(TableRef.named(table), key, document.getBytes(UTF_8)));
    }

    public CompletableFuture<Version> delete(SimulatedProcess<ServerRole> server, String table, Key key) {
        History.Write write = invariantChecker.history(table).delete(server.site(), key);
        return write(server, table, write, role -> role.documents().delete(TableRef.named(table), key));
    }

    /**
     * Writes as Decant's own client does when it fails over. The first try is given up, and arrives whenever its server
     * gets to it. The answer is the second's.
     *
     * @param document null to delete
     * @param late by how many nanoseconds the first try is held up on its way
     */
    public CompletableFuture<Version> writeTwice(
            SimulatedProcess<ServerRole> first,
            long late,
            SimulatedProcess<ServerRole> second,
            String table,
            Key key,
            @Nullable String document) {
        History history = invariantChecker.history(table);
        History.Write write =
                document == null ? history.delete(second.site(), key) : history.put(second.site(), key, document);
        ObjIntConsumer<Version> judge = judgeOf(table, write);
        return second.ask(role -> role.documents().reserve(TableRef.named(table), key, 0))
                .thenCompose(reservation -> {
                    Function<ServerRole, CompletableFuture<Version>> store = role -> document == null
                            ? role.documents().delete(reservation, () -> true)
                            : role.documents().put(reservation, document.getBytes(UTF_8), () -> true);
                    world.timeline().after(late, () -> Answers.detach(first.ask(store)));
                    Request request = new Request(second, table, write.start(), write);
                    request.reserved = Optional.of(reservation.version());
                    return request.send(store, judge);
                });
    }

    public CompletableFuture<Optional<Row>> get(SimulatedProcess<ServerRole> server, String table, Key key) {
        Request get =
                new Request(server, table, invariantChecker.history(table).start(server.site()), "get " + key.text());
        return get.send(
                role -> role.documents().get(TableRef.named(table), key),
                (row, incarnation) -> get.history.read(get.start, incarnation, key, row));
    }

    /** It may be told that the version is not there yet, even where nothing else may fail. */
    public CompletableFuture<Optional<Row>> getAtLeast(
            SimulatedProcess<ServerRole> server, String table, Key key, Version version, Duration wait) {
        Request get = new Request(
                server,
                table,
                invariantChecker.history(table).start(server.site()),
                "get " + key.text() + " at least " + version);
        get.reserved = Optional.of(version);
        return get.send(
                role -> role.documents()
                        .getAtLeast(TableRef.named(table), key, DocumentVersion.of(version), wait, () -> true),
                (row, incarnation) -> get.history.readAtLeast(get.start, incarnation, key, version, row));
    }

    public CompletableFuture<KeyPage> scan(SimulatedProcess<ServerRole> server, String table, KeySpan span, int limit) {
        return page(server, table, "scan", limit, role -> role.documents().scan(TableRef.named(table), span, limit))
                .thenApply(Documents.Scanned::page);
    }

    public CompletableFuture<Documents.Scanned> list(
            SimulatedProcess<ServerRole> server, String table, PrefixQuery query, int limit) {
        return page(server, table, query, limit, role -> role.documents().list(TableRef.named(table), query, limit));
    }

    private CompletableFuture<Documents.Scanned> page(
            SimulatedProcess<ServerRole> server,
            String table,
            Object what,
            int limit,
            Function<ServerRole, CompletableFuture<Documents.Scanned>> call) {
        Request scan =
                new Request(server, table, invariantChecker.history(table).start(server.site()), what);
        return scan.send(call, (scanned, incarnation) -> {
            if (scanned.page().rows().size() > limit) {
                throw new Violation("scan", "a page of %s has more than %d rows", table, limit);
            }
            scan.history.scanned(scan.start, incarnation, scanned.span(), scanned.page());
        });
    }

    /** A page of a deleted table. It may be refused, as the table may have expired, but it may not be wrong. */
    private CompletableFuture<KeyPage> export(
            SimulatedProcess<ServerRole> server, TableRef table, KeySpan range, int limit) {
        History history = invariantChecker.history(table.name());
        History.Start start = history.start(server.site());
        return server.ask(role -> role.documents().leaseless().scanDeleted(table, range, limit))
                .thenApply(scanned -> {
                    int incarnation = table.incarnation()
                            .orElse(scanned.table().incarnation().orElseThrow());
                    world.trace().note(server, () -> "    " + scanned.table() + ": export -> " + scanned.page());
                    world.check(() -> history.exported(start, incarnation, range, scanned.page()));
                    invariantChecker.paths().merge(InvariantChecker.DELETED_TABLE_EXPORTED, 1L, Long::sum);
                    return scanned.page();
                });
    }

    public CompletableFuture<List<Row>> scanAll(SimulatedProcess<ServerRole> server, String table) {
        return allPages(range -> scan(server, table, range, 100));
    }

    public CompletableFuture<List<Row>> exportAll(SimulatedProcess<ServerRole> server, TableRef table) {
        return allPages(range -> export(server, table, range, 2));
    }

    /** It promises nothing, so nothing is checked. */
    public CompletableFuture<List<Row>> exportPrimary(SimulatedProcess<ServerRole> server, TableRef table) {
        return allPages(range -> server.ask(role -> role.documents().leaseless().scanDeletedPrimary(table, range, 2))
                .thenApply(Documents.Scanned::page));
    }

    private static CompletableFuture<List<Row>> allPages(Function<KeySpan, CompletableFuture<KeyPage>> pages) {
        List<Row> rows = new ArrayList<>();
        KeySpan[] rest = {KeySpan.ALL};
        return Async.repeatWhile(
                        () -> !rest[0].isEmpty(),
                        () -> pages.apply(rest[0]).thenAccept(page -> {
                            page.rows().stream()
                                    .filter(it -> !RoundClient.owns(it.key()))
                                    .forEach(rows::add);
                            rest[0] = rest[0].beyond(page.end());
                        }))
                .thenApply(ended -> rows);
    }

    /** Repairs every table. Done when the server says that the repair is, and by then every site must have all. */
    public CompletableFuture<Void> repair(SimulatedProcess<ServerRole> server) {
        Map<String, History.Start> starts = new TreeMap<>();
        invariantChecker
                .tables()
                .forEach(table ->
                        starts.put(table, invariantChecker.history(table).start(server.site())));
        world.trace().note(server, () -> "is asked for a repair");
        return server.ask(role -> role.repairs().start(Optional.empty()))
                .thenCompose(id -> awaitRepair(server, id))
                .thenRun(() -> world.check(() -> {
                    world.trace().note(server, () -> "says that the repair is done");
                    List<Integer> among = world.backend().isFenced(server.site()) ? List.of() : world.unfencedSites();
                    starts.forEach(
                            (table, start) -> invariantChecker.history(table).repaired(start, among));
                    for (int site = 0; site < world.sites().size(); site++) {
                        invariantChecker.inspectSite(site);
                    }
                }));
    }

    private CompletableFuture<Void> awaitRepair(SimulatedProcess<ServerRole> server, String id) {
        boolean[] isDone = {false};
        return Async.repeatWhile(
                () -> !isDone[0],
                () -> Async.sleep(server.machine(), REPAIR_POLL)
                        .thenCompose(rested -> server.ask(role -> role.repairs().status(id, "")))
                        .handle((state, failure) -> isDone[0] = state == RepairRequests.State.DONE));
    }

    private CompletableFuture<Version> write(
            SimulatedProcess<ServerRole> server,
            String table,
            History.Write write,
            Function<ServerRole, CompletableFuture<Version>> call) {
        Request request = new Request(server, table, write.start(), write);
        return request.send(call, judgeOf(table, write)).whenComplete((version, failure) -> {
            if (failure != null && Async.cause(failure) instanceof RequestRefused) {
                request.history.refused(write);
            } else if (failure != null) {
                write.document().ifPresent(versionOrder::failed);
            }
        });
    }

    /** For a write that begins now. */
    private ObjIntConsumer<Version> judgeOf(String table, History.Write write) {
        long began = world.timeline().now();
        write.document().ifPresent(versionOrder::began);
        return (version, incarnation) -> {
            invariantChecker.history(table).acknowledged(write, incarnation, version);
            agreementClaims.acknowledged(table);
            versionOrder.acknowledged(write.start().site(), table, incarnation, write.key(), began, version);
        };
    }

    private final class Request {
        final SimulatedProcess<ServerRole> server;
        final ServerRole role;
        final String table;
        final History history;
        final History.Start start;
        final Object what;
        final boolean wasActive;
        Optional<Version> reserved = Optional.empty();
        final long sentAt = world.timeline().now();

        Request(SimulatedProcess<ServerRole> server, String table, History.Start start, Object what) {
            this.server = server;
            this.table = table;
            this.start = start;
            this.what = what;
            role = server.role();
            wasActive = invariantChecker.deployment().mustServe(server);
            history = invariantChecker.history(table);
        }

        <T> CompletableFuture<T> send(Function<ServerRole, CompletableFuture<T>> call, ObjIntConsumer<T> judge) {
            return server.ask(call)
                    .whenComplete((answer, failure) -> world.check(() -> {
                        world.trace().note(server, () -> describe(failure == null ? answer : failure.getMessage()));
                        if (failure != null) {
                            failed(failure);
                            return;
                        }
                        answered++;
                        incarnation().ifPresent(incarnation -> judge.accept(answer, incarnation));
                        invariantChecker.inspectSite(start.site());
                    }));
        }

        void failed(Throwable failure) {
            if (failure instanceof RequestRefused refusal
                    && refusal.kind() == RequestRefused.Kind.GONE
                    && reserved.filter(history::isBelowFloor).isPresent()) {
                return;
            }
            // Where nothing fails, a table is not ready only for as long as it may also be not found.
            boolean isNotReady = Objects.equals(
                    failure.getMessage(), TableRef.named(table).notReady().getMessage());
            if (failure instanceof RequestRefused || (isNotReady && !mayFail)) {
                history.notFound(start);
            } else if (!mayFail && wasActive && !(failure instanceof NotYet) && !history.mayMeetDeletion(start)) {
                throw new Violation(
                        "availability",
                        "at %s, %s",
                        server,
                        describe(failure.getMessage()).strip());
            }
        }

        /** An answer does not say which incarnation of the name it is from, but the view that gave it is still in the cache. */
        Optional<Integer> incarnation() {
            if (!history.isDeletionSent()) {
                return Optional.of(1);
            }
            List<Integer> incarnations = new ArrayList<>();
            role.forEachCachedView((name, view) -> {
                if (name.equals(table)) {
                    incarnations.add(view.incarnation());
                }
            });
            return incarnations.stream().findFirst();
        }

        String describe(@Nullable Object answer) {
            return "    %s: %s -> %s, after %s"
                    .formatted(table, what, answer, Trace.range(world.timeline().now() - sentAt));
        }
    }
}
