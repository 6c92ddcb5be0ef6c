package dev.decant.operations.tables;

import dev.decant.mover.config.Settings;
import dev.decant.mover.homes.FirstHomes;
import dev.decant.mover.homes.HomeClaims;
import dev.decant.mover.homes.KeptAny;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Chooses a new table's home, and gives one to a table that has none, or keeps it so. */
public final class HomeCommands {
    private static final String NEEDS_LEVEL = "giving a table a home";

    private final Ports ports;
    private final Settings settings;
    private final TableCommandQueue commandQueue;
    private final HomeClaims claims;
    private final StatusReporter statuses;

    public HomeCommands(Ports ports, Settings settings, Catalog catalog, TableCommandQueue commandQueue) {
        this.ports = ports;
        this.settings = settings;
        this.commandQueue = commandQueue;
        this.claims = new HomeClaims(ports, settings.limits(), catalog);
        this.statuses = new StatusReporter(ports, settings);
    }

    /** Movers do the rest. Of racing calls for different sites one wins, and the table shows no other unless that call lands late. */
    public CompletableFuture<TableStatus> give(TableRef table, String site) {
        return commandQueue.change(table.name(), facts -> {
            TableIncarnation incarnation = table.in(facts).orElseThrow(table::notFound);
            String has = facts.homeOf(incarnation).latest().site();
            if (site.equals(TableHome.ANY)) {
                requireHomeless(table.name(), incarnation, has);
                return keepAny(table.name(), incarnation.number());
            }
            if (has.equals(site) && !site.isEmpty()) {
                return statuses.ofTable(facts);
            }
            return requireHome(ports, settings, site)
                    .thenRun(() -> requireHomeless(table.name(), incarnation, has))
                    .thenCompose(allowed -> claims.make(facts, incarnation, site))
                    .thenCompose(made -> statuses.ofTable(made));
        });
    }

    /** Another site may have given the table a home that this one has not heard of. */
    private CompletableFuture<TableStatus> keepAny(String name, int incarnation) {
        TableRef table = TableRef.of(name, incarnation);
        return new KeptAny(ports)
                .keep(name, incarnation)
                .thenCompose(holds -> commandQueue.settle(name).thenCompose(facts -> {
                    TableIncarnation now = table.in(facts).orElseThrow(table::notFound);
                    requireHomeless(name, now, facts.homeOf(now).latest().site());
                    if (!holds) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT,
                                "home-exists",
                                "it is too late to keep the home any: the format level has risen, and a mover has begun to give table "
                                        + name + " a home");
                    }
                    return statuses.ofTable(facts);
                }));
    }

    private static void requireHomeless(String table, TableIncarnation incarnation, String has) {
        if (!has.isEmpty()) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "home-exists",
                    "table %s has been given the home %s, which only its retirement changes".formatted(table, has));
        }
        // Until it has a primary, a racing creation with a home may still win.
        MoveCommands.primaryOf(table, incarnation);
    }

    /**
     * For the storage of a creation. Release 0.6.0 would decide conditions in any site, so while it may run, no table has a home.
     *
     * @param wanted as in {@link TableRequest}
     */
    static CompletableFuture<String> firstHome(
            Ports ports, Settings settings, String placement, Optional<String> wanted) {
        if (wanted.isPresent()) {
            return wanted.get().equals(TableHome.ANY)
                    ? CompletableFuture.completedFuture("")
                    : requireHome(ports, settings, wanted.get()).thenApply(valid -> wanted.get());
        }
        return ports.level()
                .check(FormatLevel.V4)
                .thenApply(hasRisen -> hasRisen ? FirstHomes.defaultFor(settings, placement) : "");
    }

    /** For a creation, whether it makes the table or finds it. */
    static CompletableFuture<Void> noteIfAny(Ports ports, String table, int incarnation, TableRequest request) {
        return request.home().equals(Optional.of(TableHome.ANY))
                ? new KeptAny(ports).note(table, incarnation)
                : Async.done();
    }

    /** This server may not have heard yet that a new site serves, so it looks again before it refuses one. */
    private static CompletableFuture<Void> requireHome(Ports ports, Settings settings, String site) {
        return (FirstHomes.serving(settings).contains(site)
                        ? Async.done()
                        : settings.siteRegistry().refresh())
                .thenCompose(known -> {
                    if (!FirstHomes.serving(settings).contains(site)) {
                        throw new RequestRefused(
                                RequestRefused.Kind.INVALID,
                                "invalid-home",
                                "the home must be one of the sites " + String.join(", ", FirstHomes.serving(settings)));
                    }
                    return ports.level().require(FormatLevel.V4, NEEDS_LEVEL);
                });
    }
}
