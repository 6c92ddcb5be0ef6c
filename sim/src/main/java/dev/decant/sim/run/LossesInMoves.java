package dev.decant.sim.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.check.InvariantChecker;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.store.Backend;
import dev.decant.sim.store.Call;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Losses that make a move's records false, and that it must survive since another storage still has the rows: a mirror
 * or a retained copy is emptied, a site forgets a promotion that it alone knew, or a site is lost in the middle of a move.
 */
final class LossesInMoves {
    private final Deployment deployment;
    private final World world;
    private final Backend store;
    private final SeededRandom random;
    private final Nemesis nemesis;
    private final Operators operators;
    private final Traffic traffic;
    private final double emptiedCopies;
    private final double forgottenPromotions;
    private double lostSites;

    /** For each table, the furthest step that was ever sent of each order. */
    private final Map<String, NavigableMap<OrderRank, Fact.Reached>> furthest = new HashMap<>();

    private final Map<String, Set<Integer>> promotionsConfirmed = new HashMap<>();
    private final Set<OrderRank> released = new HashSet<>();
    private boolean isCut;

    LossesInMoves(InvariantChecker checker, Nemesis nemesis, Operators operators, Traffic traffic) {

        this.deployment = checker.deployment();
        this.world = deployment.world();
        this.store = world.backend();
        this.random = world.random();
        this.nemesis = nemesis;
        this.operators = operators;
        this.traffic = traffic;
        emptiedCopies = random.oneOf(0.0, 0.0, 0.2, 0.5);
        forgottenPromotions = world.sites().size() == 1 ? 0 : random.oneOf(0.0, 0.0, 0.05, 0.5);
        lostSites = world.sites().size() == 1
                        || world.nodes().isOutside(world.sites().size() - 1)
                ? 0
                : random.oneOf(0.0, 0.0, 0.0, 0.05);
    }

    void start() {
        store.onWrite(this::sent);
        deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.STEP_CONFIRMED) {
                confirmed(machine.site(), subject, detail);
            }
        });
    }

    private void confirmed(int site, String subject, String step) {
        if (step.equals("promoted")) {
            promotionsConfirmed.computeIfAbsent(subject, it -> new HashSet<>()).add(site);
        }
        if (step.equals(random.oneOf("created", "created", "mirroring")) && random.chance(lostSites)) {
            lostSites = 0;
            nemesis.later(0, () -> loseSite(site, subject.substring(0, subject.indexOf(' '))));
        }
    }

    private void sent(Call call) {
        String table = call.table();
        call.facts(Fact.Released.class).forEach(it -> released.add(it.rank()));
        for (Fact.Reached step : call.steps()) {
            Map<OrderRank, Fact.Reached> orders = furthest.computeIfAbsent(table, it -> new TreeMap<>());
            Fact.Reached before = orders.get(step.rank());
            if (before == null || !before.step().isAtLeast(step.step())) {
                orders.put(step.rank(), step);
                reached(call.caller().site(), table, step.order(), step.step());
            }
        }
    }

    private void reached(int site, String table, Order order, Step step) {

        if (changesRings(order)
                && (step == Step.MIRRORING || isHeld(order, step) || random.chance(0.1))
                && random.chance(emptiedCopies)) {
            for (int losses = random.oneOf(1, 1, 3); losses > 0; losses--) {
                Storage storage = random.oneOf(order.target(), order.target(), order.from())
                        .orElseThrow();
                nemesis.later(
                        random.between(ofNanos(100_000), ofMillis(random.oneOf(2, 20, 300))),
                        () -> emptyIfSpare(table, order.rank().incarnation(), storage));
            }
        }
        if (step == Step.PROMOTED && order.kind() == Order.Kind.MOVE && !isCut && random.chance(forgottenPromotions)) {
            isCut = true;
            nemesis.later(0, () -> forgetInACut(table, site));
        }
    }

    private boolean isHeld(Order order, Step step) {
        return step == Step.CONSISTENT && order.terms().hold() && !released.contains(order.rank());
    }

    /** A loss empties its whole ring, which must not hold the source too. */
    private boolean changesRings(Order order) {
        return order.from().isPresent()
                && order.target().isPresent()
                && !ringOf(order.from().get()).equals(ringOf(order.target().get()));
    }

    static String ringOf(Storage storage) {
        return PlacementName.parse(storage.placement()).ring();
    }

    private void emptyIfSpare(String table, int incarnation, Storage storage) {
        if (!nemesis.nodeFaults().mayExceed() || !isSpare(table, incarnation, storage)) {
            return;
        }
        int first = random.nextInt(world.sites().size());
        boolean everywhere = random.chance(0.3);
        for (int site = 0; site < world.sites().size(); site++) {
            if (everywhere || site == first) {
                note(site, "LOSES ITS DISKS of " + storage + " of " + table);
                nemesis.nodeFaults().empty(site, storage);
            }
        }
    }

    /** Whether every site has promoted another storage, and no later order has brought this one as far as COPIED, unless it is held. */
    private boolean isSpare(String table, int incarnation, Storage storage) {
        for (Fact.Reached it :
                requireNonNull(furthest.get(table)).descendingMap().values()) {
            Order order = it.order();
            if (it.rank().incarnation() != incarnation) {
                continue;
            }
            if (order.isDeletion()
                    || (order.targets(storage)
                            && ((it.step().isAtLeast(Step.COPIED) && !isHeld(order, it.step()))
                                    || order.kind() == Order.Kind.CREATION))) {
                return false;
            }
            int confirmed = Optional.ofNullable(promotionsConfirmed.get(table + " " + order.moveId()))
                    .map(Set::size)
                    .orElse(0);
            if (!order.targets(storage) && confirmed == world.sites().size()) {
                return true;
            }
        }
        return false;
    }

    /** Its movers stop, its servers write on, and then it is cut off and retired. */
    private void loseSite(int site, String table) {
        note(site, "LOSES ITS MOVERS while " + table + " moves, and will be retired");
        deployment.movers().stream()
                .filter(mover -> mover.site() == site)
                .forEach(mover -> mover.machine().pause(ofSeconds(5).toNanos()));
        for (int i = 0; i < 12; i++) {
            soon(() -> traffic.putIn(site, table));
        }
        nemesis.later(ofSeconds(random.oneOf(2, 4)).toNanos(), () -> new Retirements(deployment, nemesis).lose(site));
    }

    private void forgetInACut(String table, int site) {
        note(site, "is CUT OFF as it promotes " + table);
        store.cutOff(site, true, true);
        for (int i = 0; i < 6; i++) {
            soon(() -> traffic.visit(table));
        }
        soon(() -> operators.cancelElsewhere(table, site));
        nemesis.later(ofSeconds(4).toNanos(), () -> {
            if (nemesis.nodeFaults().loseCatalog(site)) {
                note(site, "FORGETS the facts of " + table + " that it alone had");
            }
            store.cutOff(site, false, false);

            isCut = false;
        });
    }

    private void soon(Runnable action) {
        nemesis.later(random.between(ofMillis(200), ofSeconds(3)), action);
    }

    private void note(int site, String what) {
        world.trace().note(world.sites().get(site), () -> what);
    }
}
