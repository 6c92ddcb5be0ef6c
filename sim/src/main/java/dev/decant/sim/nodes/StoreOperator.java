package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;

import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The few things that the store leaves to a person. Each is done only in the state that calls for it, so a run that needs more is stuck. */
public final class StoreOperator {
    private final SimulatedStore store;
    private final Map<Integer, StoreClient> clients = new HashMap<>();
    private final List<Holder> named = new ArrayList<>();
    private final Set<ReplicaId> vouchedFor = new HashSet<>();

    StoreOperator(SimulatedStore store) {
        this.store = store;
    }

    /** Names a new machine for the member's seat. The old one may well be running. */
    public Holder nameSuccessor(Member old, SimulatedNode node) {
        ReplicaId seat = old.id();
        Holder successor =
                new Holder(new ReplicaId(seat.group(), seat.site(), seat.seat(), named.size() + 1), node.self(), false);
        named.add(successor);
        store.trace().note(node, () -> "is NAMED to succeed " + old);
        record(successor);
        return successor;
    }

    /** The operator's word, which admits the successor at once. */
    public void giveUpBefore(Holder successor) {
        if (vouchedFor.add(successor.id())) {
            store.trace()
                    .note(
                            successor.node().name(),
                            () -> "is ADMITTED by an operator in "
                                    + WireCall.briefGroup(successor.id().group()));
            store.trios().giveUpBefore(successor.id());
            record(successor.admit());
        }
    }

    public void attend() {
        for (Trio trio : store.trios().all()) {
            if (trio.members().stream().anyMatch(it -> it.node().isDead() && !trio.isSuperseded(it))
                    && trio.votingSeats().count() < 2) {
                replaceTheDead(trio);
            }
            // A node never sets aside what may be the only copy.
            trio.members().stream()
                    .filter(it -> trio.seats() == 1 && it.folder().isDamaged && it.folder().opening == null)
                    .forEach(it -> it.folder().clear());
        }

        // A retired site has nobody to catch up from.
        store.nodes().stream()
                .filter(node -> store.isFenced(node.site()))
                .forEach(node -> node.machine().accept(node.node()::goOn));
    }

    /** The catalog's replicas cannot move, so a new machine takes the dead one's name. */
    private void replaceTheDead(Trio trio) {
        for (int seat = 0; seat < trio.seats(); seat++) {
            int wanted = seat;
            Member last = trio.members().stream()
                    .filter(it -> it.id().seat() == wanted)
                    .max(Comparator.comparing(Member::id))
                    .orElseThrow();
            Optional<Holder> successor = named.stream()
                    .filter(it -> it.id().group() == trio.group()
                            && it.site().equals(last.id().site())
                            && it.seat() == wanted)
                    .reduce((earlier, later) -> later)
                    .filter(it -> !store.node(it.node().name()).isDead());
            if (successor.isPresent()
                    && !(last.isAdmitted() && last.id().equals(successor.get().id()))) {
                giveUpBefore(successor.get());
            } else if (last.node().isDead() && (Group.isCatalog(trio.group()) || trio.seats() < Group.FULL_SEATS)) {
                last.node().revive();
            } else if (last.node().isDead()) {
                giveUpBefore(nameSuccessor(last, spareFor(trio)));
            }
        }
    }

    /** A node of the trio's ring that has no part in it, or else a new one. */
    public SimulatedNode spareFor(Trio trio) {
        NodeRef any = trio.members().get(0).node().self();
        return store.nodesOf(any.ring(), trio.site()).stream()
                .filter(node -> !node.isDead()
                        && trio.members().stream().noneMatch(it -> it.node().equals(node)))
                .filter(node -> named.stream()
                        .noneMatch(it ->
                                it.id().group() == trio.group() && it.node().equals(node.self())))
                .findFirst()
                .orElseGet(() -> store.addNode(any.site(), any.ring()));
    }

    private void record(Holder holder) {
        StoreClient client = clients.computeIfAbsent(store.sites().indexOf(holder.site()), store::clientIn);
        client.directory().record(holder).whenComplete((recorded, failure) -> {
            if (failure != null) {
                client.loop().after(ofSeconds(1), () -> record(holder));
            }
        });
    }
}
