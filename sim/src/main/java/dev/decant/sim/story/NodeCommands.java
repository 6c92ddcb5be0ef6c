package dev.decant.sim.story;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.nodes.CatalogLoss;
import dev.decant.sim.nodes.Drive;
import dev.decant.sim.nodes.Folder;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.store.Backend;
import dev.decant.store.format.Holder;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The commands of a story that act on  nodes. */
final class NodeCommands {
    private static final Duration TIME_TO_JOIN = Duration.ofSeconds(20);

    private final StoryWorld stage;
    private final SimulatedStore store;
    private final CallTraps traps;
    private final WireTraps wire;
    private final Map<SimulatedNode, Drive.Copy> copies = new LinkedHashMap<>();
    private final Map<SimulatedNode, Runnable> snapshots = new HashMap<>();
    private final Map<SimulatedNode, List<Holder>> successors = new HashMap<>();

    NodeCommands(StoryWorld stage, CallTraps traps) {
        this.stage = stage;
        this.traps = traps;
        store = stage.world().nodes();
        wire = stage.wire();
    }

    void run(StoryCommand words) {
        switch (words.verb()) {
            case "node" -> StoryWorld.matching(words.word(1), store.nodes()).forEach(node -> strike(node, words));
            case "wire" -> traps.awaitNext(wire.set(words));
            case "unwire" -> wire.clear();
            case "give-up" -> stage.world().await(store.operator().giveUpTheDead(stage.site(words.after("in"))));
            case "kill" -> ringIn(words).forEach(SimulatedNode::kill);
            case "reboot" -> rejoin(ringIn(words).subList(0, words.number("replicas", 1)), SimulatedNode::cutPower);
            case "lose-disks" -> rejoin(ringIn(words), SimulatedNode::empty);
            case "copy-disks" -> ringIn(words).forEach(this::copy);
            case "put-back" -> rejoin(List.copyOf(copies.keySet()), this::putBack);
            case "forget-facts" -> loseCatalog(stage.site(words.after("in")));
            case "forget-collections" -> forgetCollections();
            case "remove-kept" -> store.nodes().forEach(it -> it.drive().removeKept());
            case "surface" -> {
                store.surface(words.word(1));
                stage.world().runFor(ofMillis(500));
            }
            case "lose-site-catalog" -> store.loseSiteCatalog(stage.site(words.after("in")));
            default -> throw new IllegalArgumentException("no such command: " + words.verb());
        }
    }

    private void strike(SimulatedNode node, StoryCommand words) {
        for (String fault : words.word(2).split(",", -1)) {
            switch (fault) {
                case "kill" -> node.kill();
                case "power-off" -> node.cutPower();
                case "empty" -> node.empty();
                case "rot" -> node.drive().folders().forEach(it -> it.rot(true));
                case "shred" -> node.drive().folders().forEach(it -> it.damage(true));
                case "rot-with-errors" -> node.drive().folders().forEach(it -> it.rot(true, () -> false, 3));
                case "rot-rows" -> node.drive().folders().forEach(Folder::rotRows);
                case "rot-since-copy" ->
                    node.drive()
                            .folders()
                            .forEach(it -> it.rotSince(requireNonNull(
                                    requireNonNull(copies.get(node)).folders().get(it.replica()))));
                case "go-on" -> node.machine().accept(node.node()::goOn);
                case "copy" -> copy(node);
                case "put-back" -> putBack(node);
                case "doubt" ->
                    stage.world()
                            .backend()
                            .storages()
                            .forEach(it -> node.drive().saveInDoubted(it.id()));
                case "crowd" -> node.drive().setCrowded(true);
                case "fill" -> node.drive().leaveOnlyTheReserve();
                case "brim" -> node.drive().spendMostOfTheReserve();
                case "fail-reads" -> node.drive().failReadsOf(replica -> true);
                case "pass-reads" -> node.drive().failReadsOf(replica -> false);
                case "spoil" ->
                    node.drive().folders().forEach(it -> it.spoil(words.word(3).getBytes(UTF_8)));
                case "save" -> save(node, it -> it.pause(Faults.UNTIL_RECOVERED));
                case "save-suspended" -> save(node, it -> it.suspend(Faults.UNTIL_RECOVERED));
                case "save-frozen" -> save(node, it -> it.freeze(Faults.UNTIL_RECOVERED));
                case "resume" -> requireNonNull(snapshots.remove(node)).run();
                case "die" -> node.die();
                case "pause" -> node.machine().pause(Faults.UNTIL_RECOVERED);
                case "recover" -> node.recover();
                case "skew" -> node.skew(StoryCommand.duration(words.word(3)).toNanos());
                case "slow" ->
                    node.drive().setSlow(StoryCommand.duration(words.word(3)).toNanos());
                case "replace" -> replace(node);
                case "spare" -> store.addNode(node.self().site(), node.self().ring());
                case "grow" -> {
                    SimulatedNode added =
                            store.addNode(node.self().site(), node.self().ring());
                    stage.world()
                            .await(store.operator()
                                    .order(
                                            words.option("from")
                                                    .map(site -> store.nodesOf(Backend.CATALOG, stage.site(site))
                                                            .get(0))
                                                    .orElse(added),
                                            changes -> changes.add(added.self())));
                }
                case "admit" -> requireNonNull(successors.get(node)).forEach(store.operator()::giveUpBefore);
                default -> throw new IllegalArgumentException("no such fault of a node: " + fault);
            }
        }
    }

    private void copy(SimulatedNode node) {
        copies.put(node, node.drive().copy());
    }

    private void save(SimulatedNode node, Consumer<Machine> halt) {
        snapshots.put(node, node.snapshot(halt));
    }

    private void putBack(SimulatedNode node) {
        node.putBack(requireNonNull(copies.get(node)));
    }

    /** A new machine, with the ring's next number, is named for all of its replicas. */
    private void replace(SimulatedNode old) {
        SimulatedNode node = store.addNode(old.self().site(), old.self().ring());
        successors.put(
                node,
                store.trios().all().stream()
                        .flatMap(trio -> trio.members().stream())
                        .filter(member -> member.node().equals(old))
                        .map(member -> store.operator().nameSuccessor(member, node))
                        .toList());
    }

    /** As if release 0.4.0 had made them, which left no notes. */
    private void forgetCollections() {
        MetadataStore catalog = store.operator().clientIn(0).metadata();
        MetadataPartition notes = MetadataPartition.inGroup("collected", StoryWorld.TABLE + "/1");
        List<MetadataRow> all = stage.world().await(catalog.read(notes, "", 100));
        String last = all.get(all.size() - 1).key();
        stage.world().await(catalog.erase(notes, all.get(0).key(), last + "0", Long.MAX_VALUE / 2));
    }

    private void loseCatalog(int site) {
        if (!new CatalogLoss(store).strike(site, ".*")) {
            throw new IllegalStateException("the site would lose a whole order, or has no other site to catch up from");
        }
        store.nodesOf(Backend.CATALOG, site).forEach(SimulatedNode::restart);
        stage.world().runFor(ofSeconds(2));
    }

    private void rejoin(List<SimulatedNode> nodes, Consumer<SimulatedNode> fault) {
        nodes.forEach(fault.andThen(SimulatedNode::restart));
        stage.world()
                .runUntil(() -> nodes.stream().allMatch(it -> it.node().report().isReady()), TIME_TO_JOIN);
    }

    /** By its name, or by the shape of a storage on it. */
    private List<SimulatedNode> ringIn(StoryCommand words) {
        return store.nodesOf(words.word(1).split("/", -1)[0], stage.site(words.after("in")));
    }
}
