package dev.decant.sim.check;

import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.nodes.Guests;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a table's home promises: no two winners in different sites, and a site that decides once the faults are over. The promise leaves out
 * what a retired site had not replicated, so across a fence a winner counts only if it was read beforehand on this side's replicas.
 */
public final class HomeChecks {
    public static final String JUDGED = "conditions-checked-across-sites";

    private final InvariantChecker checker;
    private final World world;
    private final Guests guests;
    private final Map<TableRef, Long> shownSince = new HashMap<>();

    HomeChecks(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
        this.guests = world.nodes().guests();
    }

    /** An operator has been shown the table. */
    public TableStatus shown(TableStatus table) {
        if (table.primary().isPresent() && !table.home().equals(TableHome.ANY)) {
            shownSince.putIfAbsent(table.table(), world.timeline().now());
        }
        return table;
    }

    /** @param untilNanos when any site first lost more disks with the key than it survives */
    void check(TableRef table, RoundHistory history, long untilNanos) {
        List<Storage> storages = world.backend().storages().stream()
                .filter(it -> checker.ownerOf(it).table().equals(table.name())
                        && table.allows(checker.ownerOf(it).incarnation()))
                .toList();
        // With a rival creation that had none, only an operator can tell whether a home has won.
        long since = !storages.isEmpty()
                        && storages.stream().noneMatch(it -> it.firstHome().isEmpty())
                ? Long.MIN_VALUE
                : shownSince.getOrDefault(table, Long.MAX_VALUE);
        List<Set<Integer>> used = IntStream.range(0, world.sites().size())
                .mapToObj(site -> Stream.concat(
                                Stream.of(site), storages.stream().map(it -> guests.firstHostOf(it, site)))
                        .collect(Collectors.toSet()))
                .toList();
        int judged =
                history.checkAcrossSites(since, untilNanos, (winner, it, witness) -> isOwed(winner, it, witness, used));
        checker.paths().merge(JUDGED, (long) judged, Long::sum);
    }

    /** @param used for each site, itself and the hosts that it began with */
    private boolean isOwed(KeyRequest winner, KeyRequest it, KeyRequest witness, List<Set<Integer>> used) {
        long answered = Math.max(it.ended, winner.ended);
        Set<Integer> sites = new HashSet<>(used.get(witness.site));
        if (witness.ended < guests.firstFenceNanos()) {
            sites.add(it.site);
            return guests.wereTogether(sites, answered);
        }
        sites.addAll(used.get(it.site));
        return witness.id == winner.id && guests.wereTogether(sites, answered);
    }

    /** What keeps these servers from showing one home, which takes a condition while all other sites name it. Empty if nothing. */
    String unsettled(List<SimulatedProcess<ServerRole>> servers, TableRef table) {
        Set<String> homes = new TreeSet<>(world.await(Async.map(
                servers,
                server -> server.ask(role -> role.tables().describe(table.name()))
                        .thenApply(it -> shown(it).home()))));
        String home = homes.iterator().next();
        boolean isAny = home.equals(TableHome.ANY);
        if (homes.size() > 1 || !(isAny || checker.deployment().remainingSites().contains(home))) {
            return "the sites show the home of " + table + " as " + homes;
        }
        for (SimulatedProcess<ServerRole> server : servers) {
            String told = world.await(tryCondition(server, table));
            boolean decides = isAny || world.sites().get(server.site()).equals(home);
            if (!told.equals(decides ? "condition-failed" : home)) {
                return "the home of %s is %s, but %s answers a condition with: %s".formatted(table, home, server, told);
            }
        }
        return "";
    }

    /** For a key that nobody writes. Gives the site that a refusal names, or else what it says. */
    private static CompletableFuture<String> tryCondition(SimulatedProcess<ServerRole> server, TableRef table) {
        Change deletion = new Change(Change.Kind.DELETE, Condition.PRESENT, new byte[0], Amendments.Deadline.NONE);
        return server.ask(role ->
                        role.rounds().write(table, RoundClient.key("never"), deletion, Optional.empty(), () -> true))
                .exceptionally(failure -> Async.cause(failure) instanceof RequestRefused refusal
                        ? refusal.home().orElse(refusal.code())
                        : Async.cause(failure).toString());
    }
}
