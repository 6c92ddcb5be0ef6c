package dev.decant.sim.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.row.Storage;
import dev.decant.sim.World;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.CatalogLoss;
import dev.decant.sim.nodes.Drive;
import dev.decant.sim.nodes.Folder;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.Trio;
import dev.decant.sim.nodes.WireCall;
import dev.decant.sim.store.Backend;
import dev.decant.store.format.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** What befalls the nodes. The faults crowd into one ring of one site, as only several in one group are a danger. */
final class NodeFaults {
    private static final int MOST_HOLDERS = 5;

    private final Nemesis nemesis;
    private final SimulatedStore store;
    private final SeededRandom random;
    private final Map<SimulatedNode, Drive.Copy> oldDisks = new HashMap<>();
    private final boolean mayExceed;
    private final int hotSite;
    private final String hotRing;
    private final double strays;
    private final CatalogLoss catalogLoss;
    private final MachineChanges machines;

    NodeFaults(Nemesis nemesis, World world) {
        this.nemesis = nemesis;
        store = world.nodes();
        random = world.random();
        mayExceed = random.chance(0.4);
        hotSite = nemesis.anySite();
        hotRing = nemesis.anyRing();
        strays = random.oneOf(1.0, 0.5, 0.05);
        catalogLoss = new CatalogLoss(store);
        machines = new MachineChanges(nemesis, store);
    }

    /** Those that bring failed writes to light. */
    List<Runnable> stirring() {
        return List.of(() -> store.stirCatalog(nemesis.anySite()), () -> store.surface(nemesis.anyRing()));
    }

    /** Those for which no request may fail. */
    List<Runnable> gentle() {
        return List.of(this::skew, this::changeMachines);
    }

    List<Runnable> harsh() {
        return List.of(
                () -> outage(List.of(anyNode()), SimulatedNode::kill),
                () -> outage(List.of(anyNode()), SimulatedNode::cutPower),
                () -> outage(anyRing(), SimulatedNode::cutPower),
                this::cutSitesPower,
                () -> anyNode().restartGently(),
                () -> emptyDisks(List.of(anyNode())),
                () -> putBack(List.of(anyNode())),
                () -> emptyDisks(someOf(anyRing())),
                () -> putBack(someOf(anyRing())),
                this::emptyEverywhere,
                this::damage,
                this::die,
                this::replace,
                () -> machines.removeWhileDown(anyNode()),
                this::pause,
                this::isolate,
                this::fillDisks,
                this::slowDisk,
                () -> loseCatalog(nemesis.anySite()));
    }

    private void outage(List<SimulatedNode> nodes, Consumer<SimulatedNode> fault) {
        boolean isBrief = random.chance(0.5);
        for (SimulatedNode node : nodes) {
            fault.accept(node);
            nemesis.later(isBrief ? random.between(ofMillis(1), ofMillis(300)) : nemesis.aWhile(), node::restart);
        }
    }

    private void cutSitesPower() {
        int site = anyNode().site();
        outage(store.nodes().stream().filter(it -> it.site() == site).toList(), SimulatedNode::cutPower);
    }

    private void emptyDisks(List<SimulatedNode> nodes) {
        replaceDisks(nodes, node -> Drive.Copy.EMPTY);
    }

    /** The copies are taken now, unless there are older ones, and put back a little later. */
    private void putBack(List<SimulatedNode> nodes) {
        nodes.stream()
                .filter(node -> !oldDisks.containsKey(node) || random.chance(0.6))
                .forEach(node -> oldDisks.put(node, node.drive().copy()));
        nemesis.later(
                random.between(ofMillis(20), ofSeconds(20)),
                () -> replaceDisks(nodes, node -> requireNonNull(oldDisks.get(node))));
    }

    private void replaceDisks(List<SimulatedNode> nodes, Function<SimulatedNode, Drive.Copy> disk) {
        if (mayLose(member -> nodes.contains(member.node()))) {
            boolean reboots = random.chance(0.5);
            outage(nodes.stream().filter(node -> !node.isDead()).toList(), node -> {
                node.putBack(disk.apply(node));
                if (reboots) {
                    node.cutPower();
                }
            });
        }
    }

    private void emptyEverywhere() {
        String ring = anyNode().self().ring();
        if (random.chance(0.2)) {
            emptyDisks(store.nodes().stream()
                    .filter(it -> it.self().ring().equals(ring))
                    .toList());
        }
    }

    private void damage() {
        SimulatedNode node = anyNode();
        List<Folder> folders = node.drive().folders();
        Folder folder = folders.isEmpty() ? null : random.pick(folders);
        if (folder != null && mayLose(member -> member.folder().equals(folder))) {
            store.trace()
                    .note(
                            node,
                            () -> "has " + WireCall.briefGroup(folder.replica().group()) + " DAMAGED");
            if (random.chance(0.5)) {
                double holes = random.chance(0.5) ? 0.2 : 0;
                folder.rot(random.chance(0.5), () -> random.chance(holes), random.chance(0.5) ? 3 : 0);
            } else {
                folder.damage(random.chance(0.5));
            }
        }
    }

    private void die() {
        SimulatedNode node = anyNode();
        if (store.nodesOf(node.self().ring(), node.site()).stream().noneMatch(SimulatedNode::isDead)
                && !store.isOutside(node.site())
                && mayLose(member -> member.node().equals(node))) {
            node.die();
        }
    }

    private void replace() {
        SimulatedNode node = anyNode();
        for (Trio trio : store.trios().all()) {
            Optional<Member> old =
                    trio.members().stream().filter(it -> it.node().equals(node)).findFirst();
            boolean mayMove = !Group.isCatalog(trio.group())
                    && trio.seats() == Group.FULL_SEATS
                    && trio.members().size() < MOST_HOLDERS;
            if (old.isPresent()
                    && mayMove
                    && trio.votingSeats()
                                    .filter(seat -> seat != old.get().id().seat())
                                    .count()
                            == 2) {
                store.operator().nameSuccessor(old.get(), store.operator().spareFor(trio));
            }
        }
    }

    private void changeMachines() {
        random.<Consumer<SimulatedNode>>oneOf(
                        node -> Answers.detach(machines.add(node)),
                        machines::drain,
                        machines::replace,
                        machines::replace,
                        node -> Answers.detach(machines.list(node)))
                .accept(anyNode());
    }

    /** For one that has been drained and removed. */
    void switchOff(SimulatedNode node) {
        if (mayLose(member -> member.node().equals(node))) {
            node.die();
        }
    }

    private void pause() {
        anyNode().machine().pause(nemesis.aWhile());
    }

    private void isolate() {
        nemesis.isolate(anyNode().machine());
    }

    private void fillDisks() {
        for (SimulatedNode node : random.chance(0.5) ? List.of(anyNode()) : anyRing()) {
            store.trace().note(node, () -> "has a FULL DISK");
            node.drive().setFull(true);
            nemesis.later(nemesis.aWhile(), () -> node.drive().makeALittleRoom());
        }
    }

    private void slowDisk() {
        SimulatedNode node = anyNode();
        store.trace().note(node, () -> "has a SLOW DISK");
        node.drive().setSlow(random.between(ofMillis(10), ofSeconds(8)));
        nemesis.later(nemesis.aWhile(), () -> node.drive().setSlow(0));
    }

    /** At most one of a site's nodes of the catalog, by whose clocks the catalog's rows end. */
    private void skew() {
        SimulatedNode node = anyNode();
        boolean isOfCatalog = node.self().ring().equals(Backend.CATALOG);
        if (!isOfCatalog
                || store.nodesOf(Backend.CATALOG, node.site()).stream().noneMatch(it -> it.hasClockErredSince(0))) {
            node.skew(nemesis.skew());
            nemesis.noteClock(node.machine());
        }
    }

    boolean mayExceed() {
        return mayExceed;
    }

    void empty(int site, Storage storage) {
        emptyDisks(store.nodesOf(LossesInMoves.ringOf(storage), site));
    }

    /** Says whether it did. */
    boolean loseCatalog(int site) {
        boolean isLost = catalogLoss.strike(site);
        if (isLost) {
            outage(store.nodesOf(Backend.CATALOG, site), SimulatedNode::cutPower);
        }
        return isLost;
    }

    /** Only {@link CatalogLoss} takes the catalog beyond the limit. */
    private boolean mayLose(Predicate<Member> losers) {
        return store.trios().all().stream()
                .filter(trio -> (!mayExceed || Group.isCatalog(trio.group()))
                        && trio.members().stream().anyMatch(losers))
                .allMatch(trio -> trio.survives(losers));
    }

    private List<SimulatedNode> someOf(List<SimulatedNode> ring) {
        SimulatedNode spared = random.chance(0.5) ? random.pick(ring) : null;
        return ring.stream().filter(node -> !node.equals(spared)).toList();
    }

    private List<SimulatedNode> anyRing() {
        return store.nodesOf(
                random.chance(strays) ? nemesis.anyRing() : hotRing,
                random.chance(strays) ? nemesis.anySite() : hotSite);
    }

    private SimulatedNode anyNode() {
        return random.pick(anyRing());
    }
}
