package dev.decant.sim.check;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import dev.decant.sim.check.InvariantChecker.Owner;
import dev.decant.sim.nodes.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks that no purge takes an acknowledged write that any disk of a remaining site held, also if its own site was
 * retired.
 */
final class PurgedWrites {

    /** The acknowledged writes that one replica of a site had in a storage when its purge began. */
    private record Held(int site, Owner owner, long excesses, Map<Key, Version> writes, List<Member> holders) {}

    private final InvariantChecker checker;
    private final World world;
    private final List<Held> held = new ArrayList<>();

    PurgedWrites(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
    }

    /** The site's primary must come to have the acknowledged writes among these rows. Those are the result. */
    Map<Key, Version> note(int site, Owner owner, List<Row> rows, List<Member> holders) {
        Map<Key, Version> onDisk = new HashMap<>();
        rows.forEach(row -> onDisk.put(row.key(), row.version()));
        Map<Key, Version> writes = rows.isEmpty()
                ? Map.of()
                : checker.history(owner.table())
                        .acknowledgedIn(owner.incarnation(), key -> Optional.ofNullable(onDisk.get(key)));
        held.add(new Held(site, owner, checker.excessesOf(owner.table(), site), writes, holders));
        return writes;
    }

    void expectIn(Map<String, Optional<Storage>> primaries, List<String> sites) {
        for (Held it : held) {
            if (sites.contains(world.sites().get(it.site))
                    && it.excesses == checker.excessesOf(it.owner.table(), it.site)
                    && !checker.history(it.owner.table()).mayBeDeleted(it.owner.incarnation())) {
                primaries.getOrDefault(it.owner.table(), Optional.empty()).ifPresent(primary -> expectIn(primary, it));
            }
        }
    }

    private void expectIn(Storage primary, Held it) {
        it.writes.forEach((key, version) -> {
            if (!isKept(it.owner.table(), versionIn(it.site, primary, key), key, version, it.holders)) {
                throw new Violation(
                        "P1",
                        "%s had %s/%s at %s in %s, which was purged, and %s lacks it",
                        world.sites().get(it.site),
                        it.owner.table(),
                        key.text(),
                        version,
                        it.owner.storage(),
                        primary);
            }
        });
    }

    /**
     * A write that a collection has passed over may be dropped only if the disk that still has it has been lost too, or its node
     * removed, or if too many disks were lost once more since the table began to collect.
     */
    boolean isKept(String table, Optional<Version> held, Key key, Version write, List<Member> holders) {
        return checker.history(table).accountsFor(held, key, write)
                || (held.isEmpty()
                        && mayBePassedOver(table, write)
                        && (checker.erasures().hasHadExcessSinceCollecting(table)
                                || holders.stream()
                                        .anyMatch(it -> it.folder().replacements() > 0
                                                || checker.erasures().isRemoved(it.node()))));
    }

    /** Whether a collection may have gone on without the write: its site was retired, or more disks were lost than a group survives. */
    boolean mayBePassedOver(String table, Version write) {
        History history = checker.history(table);
        return history.isBelowFloor(write)
                && (checker.excessesOf(table) > 0
                        || history.sitesThatAcknowledged(write).allMatch(world.backend()::isFenced));
    }

    private Optional<Version> versionIn(int site, Storage storage, Key key) {
        return world.backend().assured(site, storage, key).map(Row::version);
    }
}
