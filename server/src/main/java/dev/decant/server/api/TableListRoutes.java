package dev.decant.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.decant.operations.plan.Pins;
import dev.decant.operations.tables.TableFinder;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.store.format.Group;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Listing and finding tables. */
public record TableListRoutes(TableFinder finder, Pins pins, NodeMonitor nodes) implements RouteGroup {
    private static final TablePrefixFilter LISTING = new TablePrefixFilter("tables");
    private static final Duration PATIENCE_FOR_SIZES = Duration.ofSeconds(3);
    private static final int SIZES_AT_ONCE = 32;

    record Sized(
            @JsonUnwrapped TableRoutes.TableJson table,
            @Nullable Long bytes) {}

    record Measured(
            @JsonUnwrapped TableRoutes.TableJson table, long bytes, double requestsPerSecond, long idleMillis) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables", Role.READER, call -> groupsOfNode(call).thenCompose(groups -> list(call, groups)))
                .withQuery("prefix", "contains", "sort", "node", "limit", "cursor", "sizes")
                .in(Route.Lane.LISTING)
                .checkingPrefixItself();
    }

    private CompletableFuture<Reply> list(ApiCall call, Optional<Set<Long>> groups) {
        // Gives each table's size. Off, since it asks the storage nodes. Turn it on for a list that a person reads. Not
        // measured; journal 1961.
        boolean withSizes = InputValidation.flag(call, "sizes");
        TableFinder.Sort sort = Stream.of(TableFinder.Sort.values())
                .filter(it -> it.name()
                        .toLowerCase(Locale.ROOT)
                        .equals(call.query("sort").orElse("name")))
                .findFirst()
                .orElseThrow(() -> Problem.invalid("invalid-sort", "sort must be name, size, rate or idle"));
        Map<String, Long> sizes = new HashMap<>();
        Set<TableRef> pinned = new HashSet<>();
        return LISTING.page(
                call,
                (prefix, from, limit) -> finder.find(
                                new TableFinder.Search(
                                        prefix, call.query("contains").orElse(""), sort, groups),
                                from,
                                limit)
                        .thenCompose(page -> CompletableFuture.allOf(
                                        pinnedAmong(page.items()).thenAccept(pinned::addAll),
                                        withSizes ? measure(page.items(), sizes) : Async.done())
                                .thenApply(read -> page)),
                found -> {
                    TableRoutes.TableJson table = TableRoutes.TableJson.of(found.table(), pinned, call.grant());
                    return found.measured()
                            .<Object>map(it -> new Measured(
                                    table,
                                    it.bytes(),
                                    it.requestsPerSecond(),
                                    it.idle().toMillis()))
                            .orElse(withSizes ? new Sized(table, sizes.get(table.name())) : table);
                });
    }

    /** A sort or a node takes a survey of every table, which a token with a prefix may not ask for. */
    private CompletableFuture<Optional<Set<Long>>> groupsOfNode(ApiCall call) {
        Optional<String> node = call.query("node");
        if (!call.grant().coversAllTables()
                && (node.isPresent() || !call.query("sort").orElse("name").equals("name"))) {
            throw new Problem(403, "forbidden", "sort and node concern all tables: use a token without a prefix");
        }
        return node.isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : nodes.lookAtGroups().thenApply(look -> {
                    if (look.rings().stream()
                            .flatMap(it -> it.nodes().stream())
                            .noneMatch(it -> it.name().equals(node.get()))) {
                        throw Problem.invalid("invalid-node", "node must name a storage node: see `decant node list`");
                    }
                    return Optional.of(look.groups().stream()
                            .filter(group -> group.holders().stream()
                                    .anyMatch(
                                            it -> it.node().name().equals(node.get()) && !group.isSuperseded(it.id())))
                            .map(Group::id)
                            .collect(Collectors.toSet()));
                });
    }

    private CompletableFuture<Set<TableRef>> pinnedAmong(List<TableFinder.Found> page) {
        List<String> names =
                page.stream().map(it -> it.table().table().name()).sorted().toList();
        return names.isEmpty()
                ? CompletableFuture.completedFuture(Set.of())
                : pins.between(names.get(0), names.get(names.size() - 1));
    }

    /** The list is worth showing while storage nodes are down, so a size that does not come in time is left out. */
    private CompletableFuture<Object> measure(List<TableFinder.Found> page, Map<String, Long> sizes) {
        Ports ports = finder.ports();
        CompletableFuture<Void> patience = Async.sleep(ports.loop(), PATIENCE_FOR_SIZES);
        return CompletableFuture.anyOf(
                patience,
                Async.forEach(
                        page,
                        SIZES_AT_ONCE,
                        found -> found.table()
                                .primary()
                                .filter(inTime ->
                                        !patience.isDone() && found.measured().isEmpty())
                                .map(primary -> Async.bestEffort(ports.capacity()
                                        .size(primary)
                                        .thenAccept(bytes ->
                                                sizes.put(found.table().table().name(), bytes))))
                                .orElse(Async.done())));
    }
}
