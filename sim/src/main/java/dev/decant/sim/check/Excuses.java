package dev.decant.sim.check;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import dev.decant.sim.nodes.Trio;
import dev.decant.sim.nodes.Trios;
import dev.decant.sim.store.Call;
import dev.decant.store.format.Shard;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What is no longer owed once two of a site's three replicas have lost their disks. The site still owes its readers what one
 * of its disks has, and what a quorum of another site has logged. If it lost only a mirror or a retained copy, it owes all.
 * A site that uses the replicas of another owes what that one does, and nothing once that one is retired.
 */
final class Excuses implements Trios.Listener {
    private record Reader(String table, int incarnation, int site) {}

    private record Guest(String table, int site) {}

    private final InvariantChecker checker;
    private final World world;
    private final Map<String, Map<OrderRank, Storage>> promoted = new TreeMap<>();
    private final Map<Reader, OrderRank> switched = new HashMap<>();
    private final Map<String, Long> excesses = new HashMap<>();
    private final Map<Guest, Long> lostHosts = new HashMap<>();

    Excuses(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;

        world.nodes().trios().listen(this);
        world.nodes().guests().onHostLost(this::hostIsLost);
        world.backend().onWrite(this::sent);
        world.backend().onStored(this::stored);
    }

    /** How often a group with one of the table's storages has been found beyond the limit. */
    long excessesOf(String table) {
        return excesses.getOrDefault(table, 0L);
    }

    /** The same, and how often that site has lost the one whose replicas of the table it used. */
    long excessesOf(String table, int site) {
        return excessesOf(table) + lostHosts.getOrDefault(new Guest(table, site), 0L);
    }

    @Override
    public void isBeyondTheLimit(Trio trio) {
        if (world.backend().isAbandoned(trio.site())) {
            checker.tables().forEach(table -> checker.history(table).release(trio.site()));
        }
        tablesIn(trio).forEach(table -> excesses.merge(table, 1L, Long::sum));
        world.nodes().guests().usersOf(trio).forEach(site -> excuse(site, trio));
    }

    private void hostIsLost(Trio guest) {
        tablesIn(guest).forEach(table -> lostHosts.merge(new Guest(table, guest.site()), 1L, Long::sum));
        excuse(guest.site(), guest);
    }

    private Stream<String> tablesIn(Trio trio) {
        return world.backend().storages().stream()
                .filter(storage -> storage.runs().stream().anyMatch(run -> run.group() == trio.group()))
                .map(storage -> checker.ownerOf(storage).table());
    }

    private void excuse(int site, Trio trio) {
        promoted.forEach((table, targets) -> targets.forEach((rank, storage) -> {
            OrderRank last = switched.get(new Reader(table, rank.incarnation(), site));
            boolean isReliedOn = last == null || !last.isAbove(rank);
            if (isReliedOn && storage.runs().stream().anyMatch(run -> run.group() == trio.group())) {
                checker.history(table).excuse(site, rank.incarnation(), key -> owed(trio, storage, key));
            }
        }));
    }

    /** A retired site has nobody to catch up from, and two that lost their disks may both have forgotten a replacement. */
    private Version owed(Trio trio, Storage storage, Key key) {
        Shard shard = Shard.of(storage, key.hash());
        if (shard.group() != trio.group()) {
            return VersionFloors.EVERYTHING;
        }
        return world.backend().isFenced(trio.site())
                        || trio.members().isEmpty()
                        || trio.members().size() > trio.seats()
                ? VersionFloors.NOTHING
                : world.nodes().trios().owed(trio, shard, key).orElse(VersionFloors.NOTHING);
    }

    private void sent(Call call) {
        for (Fact.Reached step : call.steps()) {
            if (step.step() == Step.PROMOTED) {
                step.order()
                        .target()
                        .ifPresent(target -> promoted.computeIfAbsent(call.table(), it -> new TreeMap<>())
                                .put(step.rank(), target));
            }
        }
    }

    private void stored(Call call) {
        for (Fact fact : call.facts(Fact.class)) {
            String site = fact instanceof Fact.Switched it
                    ? it.site()
                    : fact instanceof Fact.Confirmed it && it.step() == Step.PROMOTED ? it.site() : "";
            if (site.equals(world.sites().get(call.caller().site()))
                    && promoted.getOrDefault(call.table(), Map.of()).containsKey(fact.rank())) {
                switched.merge(
                        new Reader(
                                call.table(),
                                fact.rank().incarnation(),
                                call.caller().site()),
                        fact.rank(),
                        (one, other) -> one.isAbove(other) ? one : other);
            }
        }
    }
}
