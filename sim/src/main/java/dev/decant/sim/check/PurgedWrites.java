package dev.decant.sim.check;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import dev.decant.sim.check.InvariantChecker.Owner;
import dev.decant.sim.nodes.DiskImage;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.Trios;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Voucher;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that no purge takes an acknowledged write that any disk of a remaining site held, also if its own site was
 * retired.
 */
final class PurgedWrites implements Trios.Listener {

    /** The acknowledged writes that one replica of a site had in a storage when its purge began. */
    record Held(int site, Owner owner, int mark, Map<Key, Version> writes, List<Member> holders) {}

    /** A replica has purged a shard of that disk, after so many losses of its folder. */
    private record Purge(Member member, int replacements, Shard shard, DiskImage before, DiskImage after) {}

    private record Doubted(String table, int incarnation, String key, String document) {}

    private record Saved(SimulatedNode node, Shard shard, Key key, Version write) {}

    private final InvariantChecker checker;
    private final World world;
    private final List<Held> held = new ArrayList<>();
    private final List<Purge> purges = new ArrayList<>();
    private final Set<Doubted> doubted = new HashSet<>();

    /** With the number of purges before the first such file. */
    private final Map<Saved, Integer> saved = new HashMap<>();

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
    public void erased(Member member, Shard shard, DiskImage before) {
        purges.add(new Purge(
                member,
                member.folder().replacements(),
                shard,
                before,
                member.folder().image()));
    }

    @Override
    public void doubted(SimulatedNode node, String name, String content) {
        String[] lines = content.split("\n", -1);
        world.check(() -> expectCause(
                node,
                checker.owners().stream()
                        .filter(it -> name.startsWith(it.storage().id()))
                        .findAny()
                        .orElseThrow(),
                lines[0],
                lines[1]));
    }

    /** A document that the table has had, and has lost to no fault, was deleted. */
    private void expectCause(SimulatedNode node, Owner owner, String savedKey, String document) {
        String table = owner.table();
        doubted.add(new Doubted(table, owner.incarnation(), savedKey, document));
        checker.history(table).ifAcknowledged(document, (key, write) -> {
            if (!key.text().equals(savedKey)) {
                return;
            }
            Shard shard = Shard.of(owner.storage(), key.hash());
            saved.putIfAbsent(new Saved(node, shard, key, write), purges.size());
            if (!mayBePassedOver(table, key, write)
                    && !world.backend().isFenced(node.site())
                    && !cannotTell(node, shard, key, write)) {
                throw new Violation(
                        "erased",
                        "%s has saved %s/%s at %s from %s in doubted/, though no fault took it",
                        node,
                        table,
                        key.text(),
                        write,
                        owner.storage());
            }
        });
    }

    /** No collection hears a disk while it is lost, and no erasure waits for a removed node. Then only another's purge can tell. */
    private boolean cannotTell(SimulatedNode node, Shard shard, Key key, Version write) {
        List<Member> replicas = world.nodes().trios().all().stream()
                .filter(it -> it.group() == shard.group())
                .flatMap(it -> it.members().stream())
                .toList();
        List<Member> own =
                replicas.stream().filter(it -> it.node().equals(node)).toList();
        // A replica that has lost its seal takes the row from another's old disk.
        boolean isFromOldDisk = own.stream().anyMatch(it -> it.folder().replacements() > 0)
                && replicas.stream().anyMatch(it -> it.folder().wasPutBackWith(shard, key, write));
        return (isFromOldDisk || checker.erasures().hasEndedWithout(node, shard))
                && purgesBeforeAnyInDoubt(shard, key, write)
                        .noneMatch(it -> it.before
                                        .wholeRow(shard, key)
                                        .filter(row -> row.version().compareTo(write) >= 0)
                                        .isPresent()
                                && replicas.stream().anyMatch(witness -> remembers(witness, it))
                                && own.stream().allMatch(saver -> hadEntries(it, saver, key)));
    }

    /** A replica that has itself saved the row cannot vouch for it, and later purges may rest on its voucher. */
    private Stream<Purge> purgesBeforeAnyInDoubt(Shard shard, Key key, Version write) {
        return IntStream.range(0, purges.size())
                .filter(number -> purges.get(number).shard.equals(shard))
                .takeWhile(number -> number
                        < saved.getOrDefault(
                                new Saved(purges.get(number).member.node(), shard, key, write), Integer.MAX_VALUE))
                .mapToObj(purges::get);
    }

    /** A join copies the voucher. */
    private boolean remembers(Member member, Purge purge) {
        Optional<Voucher> kept = voucherOn(member.folder().image(), purge.shard);
        return ((member.equals(purge.member) && member.folder().replacements() == purge.replacements)
                        || (kept.isPresent() && kept.equals(voucherOn(purge.after, purge.shard))))
                && !member.node().isOut()
                && !world.nodes().trios().of(member).isSuperseded(member)
                && !world.backend().isFenced(member.node().site());
    }

    private static Optional<Voucher> voucherOn(DiskImage disk, Shard shard) {
        return disk.shards().stream()
                .filter(it -> it.shard().equals(shard))
                .findAny()
                .flatMap(ShardRecord::voucher);
    }

    private static boolean hadEntries(Purge purge, Member saver, Key key) {
        long group = purge.shard.group();
        try (ReplicaSnapshot theirs = ReplicaSnapshot.of(group, purge.before);
                ReplicaSnapshot own = ReplicaSnapshot.of(group, saver.folder().image())) {
            return own.loggedBeyond(purge.shard, theirs.vector(), Integer.MAX_VALUE)
                    .filter(it -> !it.keys().contains(key))
                    .isPresent();
        }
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
     * Whether the write is where it should be, or its site has lost it since. One that a collection has passed over must be saved for an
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
                        && history.documentOf(write)
                                .map(it -> doubted.contains(new Doubted(table, by.owner.incarnation(), key.text(), it)))
                                .orElse(true)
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
