package dev.decant.sim.check;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.Replicas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that no purge takes an acknowledged write that any disk of a remaining site held, also if its own site was
 * retired.
 */
final class PurgedWrites {
    private record Owner(String table, int incarnation) {}

    /** The acknowledged writes that one replica of a site had in a storage when its purge began. */
    private record Held(int site, Owner owner, Storage storage, Map<Key, Version> writes) {}

    private final InvariantChecker checker;
    private final World world;
    private final Map<Storage, Owner> owners = new HashMap<>();
    private final Set<Storage> begun = new HashSet<>();
    private final List<Held> held = new ArrayList<>();

    PurgedWrites(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
        world.store().onWrite(this::sent);
    }

    private void sent(Call call) {
        for (Fact.Reached step : InvariantChecker.stepsIn(call)) {
            Owner owner = new Owner(InvariantChecker.tableOf(call), step.rank().incarnation());
            step.order().target().ifPresent(storage -> owners.put(storage, owner));
        }
        if (call.verb() == Call.Verb.PURGE
                && call.target() instanceof Storage storage
                && !world.store().isFenced(call.caller().site())
                && owners.containsKey(storage)
                && begun.add(storage)) {
            Owner owner = requireNonNull(owners.get(storage));
            for (int site : world.unfencedSites()) {
                for (int replica = 0; replica < Replicas.PER_SITE; replica++) {
                    Map<Key, Version> onDisk = new HashMap<>();
                    world.store().heldBy(site, replica, storage).forEach(row -> onDisk.put(row.key(), row.version()));
                    Map<Key, Version> writes = checker.history(owner.table)
                            .acknowledgedIn(owner.incarnation, key -> Optional.ofNullable(onDisk.get(key)));
                    held.add(new Held(site, owner, storage, writes));
                }
            }
        }
    }

    void expectIn(Map<String, Optional<Storage>> primaries, List<String> sites) {
        for (Held it : held) {
            if (sites.contains(world.sites().get(it.site))
                    && !checker.history(it.owner.table).mayBeDeleted(it.owner.incarnation)) {
                primaries.getOrDefault(it.owner.table, Optional.empty()).ifPresent(primary -> expectIn(primary, it));
            }
        }
    }

    private void expectIn(Storage primary, Held it) {
        it.writes.forEach((key, version) -> {
            if (versionIn(it.site, primary, key).orElse(VersionFloors.NOTHING).compareTo(version) < 0) {
                throw new Violation(
                        "P1",
                        "%s had %s/%s at %s in %s, which was purged, and %s lacks it",
                        world.sites().get(it.site),
                        it.owner.table,
                        key.text(),
                        version,
                        it.storage,
                        primary);
            }
        });
    }

    private Optional<Version> versionIn(int site, Storage storage, Key key) {
        return world.store().assured(site, storage, key).map(Row::version);
    }
}
