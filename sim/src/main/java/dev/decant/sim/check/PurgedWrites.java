package dev.decant.sim.check;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import dev.decant.sim.check.InvariantChecker.Owner;
import dev.decant.sim.nodes.DiskImage;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.Trios;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that no purge takes an acknowledged write that any disk of a remaining site held, also if its own site was
 * retired.
 */
final class PurgedWrites implements Trios.Listener {

    /** The acknowledged writes that one replica of a site had in a storage when its purge began. */
    record Held(int site, Owner owner, int mark, Map<Key, Version> writes, List<Member> holders) {}

    private final InvariantChecker checker;
    private final World world;
    private final List<Held> held = new ArrayList<>();
    /** The folders that nodes have left to an operator. */
    private final List<DiskImage> kept = new ArrayList<>();

    PurgedWrites(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
    }

    /** The site's primary must come to have the acknowledged writes among these rows. */
    Held note(int site, Owner owner, int mark, List<Row> rows, List<Member> holders) {
        Map<Key, Version> onDisk = new HashMap<>();
        rows.forEach(row -> onDisk.put(row.key(), row.version()));
        Map<Key, Version> writes = rows.isEmpty()
                ? Map.of()
                : checker.history(owner.table())
                        .acknowledgedIn(owner.incarnation(), key -> Optional.ofNullable(onDisk.get(key)));
        held.add(new Held(site, owner, mark, writes, holders));
        return held.get(held.size() - 1);
    }

    @Override
    public void kept(DiskImage readable) {
        kept.add(readable);
    }

    /**
     * A kept folder holds up erasures until an operator comes, so a collection must leave no replica in that need. Only a folder that
     * it could not ask may be kept: one that had been replaced, or that has a document from a disk which was put back. Any other needs
     * a document that the table has lost to a fault, or whose write has failed.
     */
    @Override
    public void keepsOwn(Member member) {
        if (world.nodes().trios().of(member).isSuperseded(member)
                || checker.erasures().isRemoved(member.node())
                || world.backend().isFenced(member.node().site())) {
            return;
        }
        DiskImage disk = member.folder().image();
        Set<String> needless = new TreeSet<>();
        for (ShardRecord record : disk.shards()) {
            Shard shard = record.shard();
            if (record.state() != ShardState.SEALED) {
                continue;
            }
            for (Row row : documentsThatTheTableLacks(member, shard)) {
                if (!wasDeleted(shard, row) || wasPutBack(shard, row)) {
                    return;
                }
                needless.add(checker.ownerOf(shard).table() + "/" + row.key().text());
            }
        }
        world.check(() -> {
            if (!needless.isEmpty()) {
                throw new Violation(
                        "erased", "%s keeps its folder aside for %s, which no fault took", member, needless);
            }
        });
    }

    private List<Row> documentsThatTheTableLacks(Member member, Shard shard) {
        Owner owner = checker.ownerOf(shard);
        List<Storage> others = checker.owners().stream()
                .filter(it -> it.table().equals(owner.table()) && it.incarnation() == owner.incarnation())
                .map(Owner::storage)
                .filter(it -> it.id().compareTo(shard.storage()) > 0)
                .toList();
        DiskImage disk = member.folder().image();
        return disk.rows(shard, shard.range()).stream()
                .filter(it -> it.isWritten() && !it.head().deleted())
                .filter(row -> others.stream()
                        .allMatch(it ->
                                versionIn(member.node().site(), it, row.key()).isEmpty()))
                .flatMap(row -> disk.wholeRow(shard, row.key()).stream())
                .toList();
    }

    /** A document that the table has had, and has lost to no fault, was deleted. */
    private boolean wasDeleted(Shard shard, Row row) {
        String table = checker.ownerOf(shard).table();
        return checker.history(table)
                        .sitesThatAcknowledged(row.version())
                        .findAny()
                        .isPresent()
                && !mayBePassedOver(table, row.key(), row.version());
    }

    /** A replica that has lost its seal takes the row from another's old disk. */
    private boolean wasPutBack(Shard shard, Row row) {
        return world.nodes().trios().all().stream()
                .filter(it -> it.group() == shard.group())
                .flatMap(it -> it.members().stream())
                .anyMatch(it -> it.folder().wasPutBackWith(shard, row.key(), row.version()));
    }

    private boolean isInAKeptFolder(Owner owner, Key key, Version write) {
        Shard shard = Shard.of(owner.storage(), key.hash());
        return kept.stream()
                .flatMap(it -> it.row(shard, key).stream())
                .anyMatch(it -> it.version().equals(write));
    }

    void expectIn(Map<String, Optional<Storage>> primaries, List<String> sites) {
        for (Held it : held) {
            if (sites.contains(world.sites().get(it.site))
                    && !checker.history(it.owner.table()).mayBeDeleted(it.owner.incarnation())) {
                primaries.getOrDefault(it.owner.table(), Optional.empty()).ifPresent(primary -> expectIn(primary, it));
            }
        }
    }

    private void expectIn(Storage primary, Held it) {
        it.writes.forEach((key, version) -> {
            if (!isKept(it, versionIn(it.site, primary, key), key, version)) {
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
     * Whether the write is where it should be, or its site has lost it since. One that a collection has passed over must be in a folder that was kept for an
     * operator. That is enough only if the disk that has it has been lost too, or its node removed, or if the write was lost once more since the table began to collect.
     */
    boolean isKept(Held by, Optional<Version> found, Key key, Version write) {
        String table = by.owner.table();
        History history = checker.history(table);
        return history.accountsFor(found, key, write)
                || checker.excuses()
                        .lossesOf(table, key, write)
                        .anyMatch(it -> it.number() >= by.mark && it.site() == by.site && it.took(key, write))
                || (found.isEmpty()
                        && mayBePassedOver(table, key, write)
                        && (history.documentOf(write).isEmpty() || isInAKeptFolder(by.owner, key, write))
                        && (checker.erasures().isLostSinceCollecting(table, key, write)
                                || by.holders.stream()
                                        .anyMatch(it -> it.folder().replacements() > 0
                                                || checker.erasures().isRemoved(it.node()))));
    }

    /** Whether a collection may have gone on without the write: its site was retired, or lost more of its disks than a group survives. */
    private boolean mayBePassedOver(String table, Key key, Version write) {
        History history = checker.history(table);
        return history.isBelowFloor(write)
                && (checker.excuses().lossesOf(table, key, write).findAny().isPresent()
                        || history.sitesThatAcknowledged(write).allMatch(world.backend()::isFenced));
    }

    private Optional<Version> versionIn(int site, Storage storage, Key key) {
        return world.backend().assured(site, storage, key).map(Row::version);
    }
}
