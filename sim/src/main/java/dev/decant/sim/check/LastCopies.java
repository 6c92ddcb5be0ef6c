package dev.decant.sim.check;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import dev.decant.sim.nodes.DiskImage;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.Trios;
import dev.decant.store.format.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks that no node deletes the last copy of an acknowledged write, and that what any disk has or had is read in the end. */
final class LastCopies implements Trios.Listener {
    private record Seal(Member member, Shard shard) {}

    private final InvariantChecker checker;
    private final World world;
    private final Map<Seal, Long> excessesAtSeal = new HashMap<>();

    LastCopies(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
    }

    @Override
    public void sealed(Member member, Shard shard) {
        world.backend().purged(checker.ownerOf(shard).storage());
        excessesAtSeal.put(
                new Seal(member, shard),
                checker.excessesOf(checker.ownerOf(shard).table(), member.node().site()));
    }

    @Override
    public void erased(Member member, Shard shard, DiskImage before) {
        if (!world.backend().isFenced(member.node().site())) {
            world.check(() -> expectOtherCopies(member, shard, before));
        }
    }

    /** The one excuse is that two disks were lost after the seal, as some look at the copy that stays has to be the last. */
    private void expectOtherCopies(Member member, Shard shard, DiskImage before) {
        InvariantChecker.Owner owner = checker.ownerOf(shard);

        long excesses = checker.excessesOf(owner.table(), member.node().site());
        if (excesses != excessesAtSeal.getOrDefault(new Seal(member, shard), excesses)
                || checker.history(owner.table()).mayBeDeleted(owner.incarnation())) {
            return;
        }
        checker.purgedWrites()
                .note(member.node().site(), owner, before.rows(shard, shard.range()), List.of(member))
                .forEach((key, version) -> {
                    if (!isOnAnyDisk(member.node().site(), owner.table(), key, version)
                            && !checker.purgedWrites()
                                    .isKept(owner.table(), Optional.empty(), key, version, List.of(member))) {
                        throw new Violation(
                                "P1",
                                "%s has deleted the last copy of %s/%s at %s, in %s",
                                member,
                                owner.table(),
                                key.text(),
                                version,
                                owner.storage());
                    }
                });
    }

    /** For the end of a run. */
    void noteAllDisks() {
        for (Storage storage : world.backend().storages()) {
            for (int site : world.unfencedSites()) {
                checker.purgedWrites()
                        .note(
                                site,
                                checker.ownerOf(storage),
                                world.backend().visible(site, storage),
                                Shard.allOf(storage).stream()
                                        .flatMap(it -> world.nodes().trios().of(it.group(), site).members().stream())
                                        .toList());
            }
        }
    }

    /** The disks of a site that is still joining count only for that site itself. */
    private boolean isOnAnyDisk(int own, String table, Key key, Version version) {
        return world.backend().storages().stream()
                .filter(storage -> checker.ownerOf(storage).table().equals(table))
                .map(storage -> Shard.of(storage, key.hash()))
                .flatMap(shard -> Stream.concat(Stream.of(own), world.unfencedSites().stream())
                        .flatMap(site -> world.nodes().trios().of(shard.group(), site).onAnyDisk(shard, key).stream()))
                .anyMatch(row -> row.version().compareTo(version) >= 0);
    }
}
