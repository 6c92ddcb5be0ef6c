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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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

    /**
     * What one excess did to one storage, as one site uses it.
     *
     * @param number counts the losses of a run
     * @param had each key's greatest version before. Of a host that is lost, that may be any
     * @param owed what has survived of those
     */
    record Loss(
            int number,
            History.Start at,
            long nanos,
            Storage storage,
            long group,
            boolean isOfHost,
            Map<Key, Version> had,
            Map<Key, Version> owed) {
        int site() {
            return at.site();
        }

        boolean isInGroupOf(Key key) {
            return Shard.of(storage, key.hash()).group() == group;
        }

        /** Whether no copy is left that the site can count on. */
        boolean took(Key key, Version write) {
            return owed.getOrDefault(key, VersionFloors.NOTHING).compareTo(write) < 0;
        }
    }

    private final InvariantChecker checker;
    private final World world;
    private final Map<String, Map<OrderRank, Storage>> promoted = new TreeMap<>();
    private final Map<Reader, OrderRank> switched = new HashMap<>();
    private final List<Loss> losses = new ArrayList<>();

    Excuses(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;

        world.nodes().trios().listen(this);
        world.nodes().guests().onHostLost(this::hostIsLost);
        world.backend().onWrite(this::sent);
        world.backend().onStored(this::stored);
    }

    /** The number of the next loss. */
    int mark() {
        return losses.size();
    }

    Stream<Loss> lossesOf(String table) {
        return losses.stream().filter(it -> checker.ownerOf(it.storage).table().equals(table));
    }

    /** Those of disks that had this write, or a later one of its key. */
    Stream<Loss> lossesOf(String table, Key key, Version write) {
        return lossesOf(table)
                .filter(it -> it.isInGroupOf(key)
                        && (it.isOfHost
                                || it.had
                                                .getOrDefault(key, VersionFloors.NOTHING)
                                                .compareTo(write)
                                        >= 0)
                        && !checker.history(table).versionsSince(it.at).contains(write));
    }

    @Override
    public void isBeyondTheLimit(Trio trio) {
        if (world.backend().isAbandoned(trio.site())) {
            checker.tables().forEach(table -> checker.history(table).release(trio.site()));
        }
        world.nodes().guests().usersOf(trio).forEach(site -> excuse(site, trio));
    }

    private void hostIsLost(Trio guest) {
        excuse(guest.site(), guest);
    }

    private void note(int site, Trio trio, Storage storage) {
        Map<Key, Version> had = new TreeMap<>();
        Shard.allOf(storage).stream().filter(it -> it.group() == trio.group()).forEach(it -> had.putAll(trio.had(it)));
        Map<Key, Version> owed = new TreeMap<>();
        had.keySet().forEach(key -> owed.put(key, owed(trio, storage, key)));
        History.Start at = checker.history(checker.ownerOf(storage).table()).start(site);
        losses.add(new Loss(
                mark(),
                at,
                world.timeline().now(),
                storage,
                trio.group(),
                trio.members().isEmpty(),
                had,
                owed));
    }

    private void excuse(int site, Trio trio) {
        world.backend().storages().stream()
                .filter(storage -> storage.runs().stream().anyMatch(run -> run.group() == trio.group()))
                .forEach(storage -> note(site, trio, storage));
        promoted.forEach((table, targets) -> targets.forEach((rank, storage) -> {
            OrderRank last = switched.get(new Reader(table, rank.incarnation(), site));
            boolean isReliedOn = last == null || !last.isAbove(rank);
            if (isReliedOn && storage.runs().stream().anyMatch(run -> run.group() == trio.group())) {
                checker.history(table).excuse(site, rank.incarnation(), key -> owed(trio, storage, key));
            }
        }));
    }

    /** A retired site has nobody to catch up from. */
    private Version owed(Trio trio, Storage storage, Key key) {
        Shard shard = Shard.of(storage, key.hash());
        if (shard.group() != trio.group()) {
            return VersionFloors.EVERYTHING;
        }
        return world.backend().isFenced(trio.site()) || trio.members().isEmpty()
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
