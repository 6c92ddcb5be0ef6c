package dev.decant.sim.check;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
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
    private final Map<Seal, Integer> marksAtSeal = new HashMap<>();

    LastCopies(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
    }

    @Override
    public void sealed(Member member, Shard shard) {
        world.backend().purged(checker.ownerOf(shard).storage());
        marksAtSeal.put(new Seal(member, shard), checker.excuses().mark());
    }

    @Override
    public void erased(Member member, Shard shard, DiskImage before) {
        int mark = marksAtSeal.getOrDefault(
                new Seal(member, shard), checker.excuses().mark());
        world.check(() -> expectOtherCopies(member, shard, before, mark));
    }

    @Override
    public Runnable setAside(Member member, DiskImage readable) {
        int mark = checker.excuses().mark();
        return () -> world.check(() -> world.backend().storages().stream()
                .flatMap(storage -> Shard.allOf(storage).stream())
                .filter(shard -> shard.group() == member.id().group())
                .forEach(shard -> expectOtherCopies(
                        member,
                        shard,
                        readable,
                        Math.min(mark, marksAtSeal.getOrDefault(new Seal(member, shard), mark)))));
    }

    /** The one excuse is that the site lost the write after the mark, as some look at the copy that stays has to be the last. */
    private void expectOtherCopies(Member member, Shard shard, DiskImage before, int mark) {
        InvariantChecker.Owner owner = checker.ownerOf(shard);
        int site = member.node().site();
        if (world.backend().isFenced(site) || checker.history(owner.table()).mayBeDeleted(owner.incarnation())) {
            return;
        }
        List<Row> rows = checker.history(owner.table()).keys(owner.incarnation()).stream()
                .filter(key -> Shard.of(owner.storage(), key.hash()).equals(shard))
                .flatMap(key -> before.wholeRow(shard, key).stream())
                .toList();
        PurgedWrites.Held held = checker.purgedWrites().note(site, owner, mark, rows, List.of(member));
        held.writes().forEach((key, version) -> {
            if (!isOnAnyDisk(site, owner.table(), key, version)
                    && !checker.purgedWrites().isKept(held, Optional.empty(), key, version)) {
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
                                checker.excuses().mark(),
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
                        .flatMap(site -> world.nodes().trios().of(shard.group(), site).members().stream())
                        .flatMap(it -> Stream.concat(
                                Stream.of(it.folder().image()),
                                it.node().drive().remains()))
                        .flatMap(disk -> disk.wholeRow(shard, key).stream()))
                .anyMatch(row -> row.version().compareTo(version) >= 0);
    }
}
