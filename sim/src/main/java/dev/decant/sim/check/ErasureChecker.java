package dev.decant.sim.check;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import dev.decant.sim.check.InvariantChecker.Owner;
import dev.decant.sim.nodes.DiskImage;
import dev.decant.sim.nodes.Folder;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.store.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Standing;
import dev.decant.store.format.Tagged;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds each collecting move to its word: once it is erased, no disk has what it was to drop. And it does come to an end. */
public final class ErasureChecker {
    private static final String BOARDS = "collections#";
    private static final String NOTES = "collected#";

    private final InvariantChecker checker;
    private final World world;

    /** By the ids of the moves' targets, like the next two. */
    private final Map<String, Order> orders = new TreeMap<>();

    private final Set<String> ended = new HashSet<>();

    /** As of just before the nodes were asked to erase. A disk that is put back later counts as a backup. */
    private final Map<String, Map<Folder, Integer>> replacements = new HashMap<>();

    /** By table, as of its first collection. */
    private final Map<String, Integer> marks = new HashMap<>();

    ErasureChecker(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
        world.backend().onWrite(call -> world.check(() -> sent(call)));
    }

    private void sent(Call call) {
        for (Fact.Reached step : call.steps()) {
            if (step.order().collects()) {
                orders.put(step.order().target().orElseThrow().id(), step.order());
                checker.history(call.table()).collectionSent(step.order().markerFloor());
                if (step.step() == Step.PROMOTED) {
                    checker.history(call.table())
                            .collectionPromoted(
                                    step.rank().incarnation(), step.order().markerFloor());
                }
            }
        }
        if (call.target() instanceof String partition && partition.startsWith(NOTES)) {
            marks.putIfAbsent(
                    partition.substring(NOTES.length(), partition.indexOf('/')),
                    checker.excuses().mark());
        }
        if (call.target() instanceof String partition && partition.startsWith(BOARDS)) {
            String target = partition.substring(BOARDS.length());
            String stage = ((MetadataRow) call.payload().get(0)).key().split(" ", -1)[0];
            switch (stage) {
                case "checked" ->
                    replacements.computeIfAbsent(
                            target,
                            first -> members()
                                    .map(Member::folder)
                                    .collect(Collectors.toMap(it -> it, Folder::replacements)));
                case "kept" -> ended.add(target);
                case "erased" -> {
                    if (ended.add(target)
                            && !world.backend().isFenced(call.caller().site())) {
                        expectErased(requireNonNull(orders.get(target)));
                    }
                }
                default -> {}
            }
        }
    }

    boolean isLostSinceCollecting(String table, Key key, Version write) {
        return checker.excuses()
                .lossesOf(table, key, write)
                .anyMatch(it -> it.number() >= marks.getOrDefault(table, Integer.MAX_VALUE));
    }

    private Stream<Member> members() {
        return world.nodes().trios().all().stream().flatMap(it -> it.members().stream());
    }

    private void expectErased(Order order) {
        Storage target = order.target().orElseThrow();
        Map<Folder, Integer> before = replacements.getOrDefault(target.id(), Map.of());
        members()
                .filter(it -> !Group.isCatalog(it.id().group())
                        && !world.backend().isFenced(it.node().site()))
                .filter(it -> it.folder().replacements() == before.getOrDefault(it.folder(), 0))
                .forEach(member -> Stream.concat(
                                Stream.of(member.folder().image()),
                                member.node().drive().remainsOf(member.id()))
                        .forEach(disk -> expectErased(order, member, disk)));
    }

    private void expectErased(Order order, Member member, DiskImage disk) {
        Storage target = order.target().orElseThrow();
        Owner owner = checker.ownerOf(target);
        disk.shards().stream()
                .map(ShardRecord::shard)
                .filter(it -> checker.ownerOf(it).table().equals(owner.table())
                        && checker.ownerOf(it).incarnation() == owner.incarnation())
                .forEach(shard -> {
                    List<?> left = tracesIn(
                            disk,
                            shard,
                            shard.storage().compareTo(target.id()) < 0,
                            order.markerFloor(),
                            entry -> isLastDeletion(owner, entry, order.markerFloor()));
                    if (left.isEmpty() && shard.storage().compareTo(target.id()) < 0) {
                        left = world.nodes().bucket().archived(member.id().site(), shard);
                    }
                    if (!left.isEmpty() && !isRemoved(member.node())) {
                        throw new Violation(
                                "erased",
                                "move %s of %s is erased, but %s has %s in storage %s",
                                order.moveId(),
                                owner.table(),
                                member,
                                left,
                                shard.storage());
                    }
                });
    }

    /** Of a key that is to be gone from the later copies' logs too. */
    private boolean isLastDeletion(Owner owner, RowHead entry, long floor) {
        History history = checker.history(owner.table());
        return entry.deleted()
                && entry.claim() <= floor
                && history.isLastWrite(entry.key(), entry.version())
                && !history.mayBeDeleted(owner.incarnation())
                && checker.excuses()
                        .lossesOf(owner.table(), entry.key(), entry.version())
                        .findAny()
                        .isEmpty();
    }

    private static List<?> tracesIn(
            DiskImage disk, Shard shard, boolean isOldCopy, long floor, Predicate<RowHead> isLastDeletion) {
        return Stream.concat(
                        disk.rows(shard, shard.range()).stream().filter(it -> isOldCopy || it.isMarkerUpTo(floor)),
                        ReplicaSnapshot.entriesOf(disk, shard).stream()
                                .filter(it -> it.version().micros() <= floor && (isOldCopy || isLastDeletion.test(it))))
                .toList();
    }

    /** A dead node does not learn of its removal, so this looks for that on the catalog's disks. */
    boolean isRemoved(SimulatedNode node) {
        Shard catalog = Shard.ofCatalog(Group.CATALOG);
        return members()
                .filter(it -> it.id().group() == Group.CATALOG)
                .flatMap(it -> it.folder().image().rows(catalog, catalog.range()).stream())
                .filter(it -> it.key().text().contains("standings")
                        && it.key().text().endsWith(node.self().name()))
                .anyMatch(it ->
                        Tagged.decode(Standing.class, it.lineValue()).stage().isRemoved());
    }

    /**
     * Once faults have ended and the feeds are read: a complaint about a move that made a primary and is not erased yet, or empty.
     * It may wait for a dead node, if its status says so.
     */
    public String unfinished(Map<String, Optional<Storage>> primaries) {
        return primaries.values().stream()
                .flatMap(Optional::stream)
                .filter(it -> orders.containsKey(it.id()) && !ended.contains(it.id()))
                .map(it -> "the move to %s is not erased, and waits for %s".formatted(it, awaitedBy(it)))
                .filter(complaint -> world.nodes().nodes().stream()
                        .noneMatch(it ->
                                it.isDead() && complaint.contains(it.self().name()) && !isRemoved(it)))
                .findFirst()
                .orElse("");
    }

    private String awaitedBy(Storage target) {
        String move = requireNonNull(orders.get(target.id())).moveId();
        return world.await(checker.deployment()
                .remainingServers()
                .get(0)
                .ask(role -> role.moves().status(checker.ownerOf(target).table(), move))
                .thenApply(status -> status.waitingFor().orElse("nothing"))
                .exceptionally(Throwable::getMessage));
    }
}
