package dev.decant.core.move;

import dev.decant.core.Event;
import dev.decant.core.ProtocolSettings;
import dev.decant.core.Safeguard;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.FactRecorder;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Rank;
import dev.decant.core.catalog.Step;
import dev.decant.core.catalog.Tally;
import dev.decant.core.copy.Copier;
import dev.decant.core.flow.Async;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * How one site confirms a step, using only its own quorum: write the step, shake hands, look again, do the step's work,
 * and write the confirmation.
 */
public final class Steps {
    private static final CompletableFuture<Tally> NO_WORK = CompletableFuture.completedFuture(Tally.NONE);

    private final Ports ports;
    private final ProtocolSettings settings;
    private final Catalog catalog;
    private final FactRecorder recorder;
    private final Announcer announcer;
    private final Copier copier;
    private final Purger purger;
    private final Destinations destinations;

    public Steps(
            Ports ports,
            ProtocolSettings settings,
            Catalog catalog,
            FactRecorder recorder,
            Announcer announcer,
            Copier copier,
            Purger purger) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = catalog;
        this.recorder = recorder;
        this.announcer = announcer;
        this.copier = copier;
        this.purger = purger;
        this.destinations = new Destinations(ports, settings.limits());
    }

    public CompletableFuture<Void> confirm(Turn turn, Step step) {
        Fact.Reached reached = new Fact.Reached(turn.order(), step);
        Facts known = turn.facts().with(reached);
        return mayReach(turn, step)
                .thenCompose(allowed -> reach(turn, step))
                .thenCompose(written -> shakeHands(turn, step, known))
                // After the write, never before: a cancel and an expiry each write and then read, so one sees the
                // other. And after the handshake, so that the sweep starts from a primary as new as any server's.
                .thenCompose(flushed -> lookAgain(turn, step, known))
                .thenCompose(facts -> finish(turn, step, facts));
    }

    public CompletableFuture<Void> reach(Turn turn, Step step) {
        Fact.Reached reached = new Fact.Reached(turn.order(), step);
        if (turn.life().top().reached(step)) {
            return catalog.record(turn.table(), List.of(reached));
        }
        // Only a move's start is news. The other sites come to any later step by the same confirmations as this one.
        CompletableFuture<Void> written = step == Step.CREATED
                ? recorder.record(turn.table(), reached)
                : catalog.record(turn.table(), List.of(reached));
        return written.thenRun(() -> ports.witness().saw(Event.STEP_REACHED, turn.subject(), step.toString()));
    }

    /** From MIRRORING on, clients need the target. It must not join while its ring is down in any site. */
    private CompletableFuture<Void> mayReach(Turn turn, Step step) {
        Optional<Storage> joining =
                turn.order().target().filter(target -> source(turn.life()).isPresent());
        if (step != Step.MIRRORING || turn.life().top().reached(step) || joining.isEmpty()) {
            return Async.done();
        }
        return destinations.answeredLately(joining.get());
    }

    private CompletableFuture<Void> shakeHands(Turn turn, Step step, Facts known) {
        // Only these change the live set, which is all that servers go by. The others are a matter between movers.
        if (step != Step.MIRRORING && step != Step.PROMOTED) {
            return Async.done();
        }
        turn.mayWaitFor(announcer::obstacle);
        CompletableFuture<Void> flushed = announcer.flush(known);
        return Safeguard.HANDSHAKE.holds() ? flushed : Async.done();
    }

    private CompletableFuture<Facts> lookAgain(Turn turn, Step step, Facts known) {
        // The comparison needs to know what each site swept from, and the step may have got here before that.
        if (step == Step.COPIED && sweptFrom(turn.life()).isEmpty()) {
            return catalog.settle(known.table());
        }
        // A site may hold copied rows of a superseded order that it never heard of, and miss the tombstones too. So
        // whoever may be the first to purge gives every site the facts that any has.
        if (step == Step.PURGED
                && Safeguard.SETTLE_BEFORE_PURGE.holds()
                && turn.life().top().confirmations().stream().noneMatch(it -> it.step() == Step.PURGED)) {
            return catalog.settle(known.table());
        }
        return Safeguard.LOOK_AGAIN.holds() ? catalog.load(known.table()) : CompletableFuture.completedFuture(known);
    }

    private CompletableFuture<Void> finish(Turn turn, Step step, Facts facts) {
        Order order = turn.order();
        if (!facts.isDriven(order.rank())) {
            ports.witness().saw(Event.HIGHER_ORDER_SEEN, turn.subject(), step.toString());
            return Async.done();
        }
        Life life = facts.lifeOf(order.rank()).orElseThrow();
        if (step == Step.CREATED && life.isVoid(order) && Safeguard.VOID_CHECK.holds()) {
            return replace(turn, life);
        }
        // Every site has confirmed the step, this one too.
        if (life.top().step() != step && life.top().reached(step)) {
            return Async.done();
        }
        turn.mayWaitFor(copier::obstacle);
        return work(turn, step, life).thenCompose(tally -> {
            Fact.Confirmed confirmed = new Fact.Confirmed(
                    order.rank(), step, settings.site(), ports.loop().wallMicros(), idOf(life.primary()), tally);
            return recorder.confirm(turn.table(), order, confirmed)
                    .thenRun(() -> ports.witness().saw(Event.STEP_CONFIRMED, turn.subject(), step.toString()));
        });
    }

    private CompletableFuture<Tally> work(Turn turn, Step step, Life life) {
        return switch (step) {
            case CREATED ->
                source(life)
                        .map(from -> prefill(turn, from))
                        .orElseGet(() -> mirror(turn).skipPrefill());
            case MIRRORING -> source(life).map(from -> sweep(turn, from)).orElse(NO_WORK);
            case COPIED -> compareSites(turn, life);
            case PURGED -> purge(turn, life).thenApply(purged -> Tally.NONE);
            default -> NO_WORK;
        };
    }

    /** The primary, unless it is the target already, as after an early cancel: that works with the destination dead. */
    private static Optional<Storage> source(Life life) {
        return life.primary().filter(primary -> !life.top().order().targets(primary));
    }

    private CompletableFuture<Tally> prefill(Turn turn, Storage from) {
        // Asked now, the answer is there by the time a short copy ends.
        Async.bestEffort(destinations.answeredLately(turn.order().target().orElseThrow()));
        return mirror(turn).prefill(from);
    }

    private CompletableFuture<Tally> sweep(Turn turn, Storage from) {
        boolean sweeps = Safeguard.SWEEP_EVERY_SITE.holds() || settings.sites().indexOf(settings.site()) == 0;
        return sweeps ? mirror(turn).sweep(from).thenApply(swept -> Tally.NONE) : NO_WORK;
    }

    private CompletableFuture<Tally> compareSites(Turn turn, Life life) {
        if (!Safeguard.COMPARE_SITES.holds()) {
            return NO_WORK;
        }
        Optional<Storage> sweptFrom = sweptFrom(life);
        if (sweptFrom.isEmpty()) {
            ports.witness().saw(Event.SITES_SWEPT_APART, turn.subject(), "so every row is compared");
        }
        return mirror(turn).compareSites(sweptFrom).thenApply(compared -> Tally.NONE);
    }

    /** The primary, if every site swept from it. They differ when only some have met an earlier order's promotion. */
    private Optional<Storage> sweptFrom(Life life) {
        return life.primary()
                .filter(primary -> settings.sites().stream()
                        .allMatch(site -> life.top()
                                .confirmation(Step.MIRRORING, site)
                                .filter(it -> it.primary().equals(primary.id()))
                                .isPresent()));
    }

    private static String idOf(Optional<Storage> storage) {
        return storage.map(Storage::id).orElse("");
    }

    private Mirror mirror(Turn turn) {
        return new Mirror(ports, settings, copier, turn);
    }

    private CompletableFuture<Void> purge(Turn turn, Life life) {
        boolean first = new Planner(settings.site(), settings.sites()).isHome(life.top());
        List<Storage> retired = life.storages(settings.sites()).stream()
                .filter(turn.order()::retires)
                .toList();
        // A spared copy may still be rolled back to.
        if (turn.order().spared().isEmpty()) {
            Async.bestEffort(new Baselines(ports, settings.limits())
                    .forget(turn.table(), turn.order().rank()));
        }
        return Async.forEach(retired, 1, storage -> purger.purge(turn.subject(), storage, first));
    }

    /**
     * The void order's target may be gone, but the order outranks the expiry and would stop all work on the table. Its
     * replacement says "stay where you are", and ranks just above it so as never to undo an operator's later order.
     */
    private CompletableFuture<Void> replace(Turn turn, Life life) {
        Order late = turn.order();
        ports.witness().saw(Event.ORDER_VOID, turn.subject(), "its target has expired");
        Rank rank = Safeguard.REPLACEMENT_RANK.holds()
                ? late.rank().justAbove(ports.loop().random().nextInt())
                : late.rank().next(ports.loop());
        Order replacement = stay(rank, Order.Kind.REPLACEMENT, life.primaryBelow(late.rank()), life);
        return recorder.place(turn.table(), new Fact.Reached(replacement, Step.CREATED));
    }

    public CompletableFuture<Void> endRetention(Turn turn, List<Rank> ranks) {
        return Async.map(ranks, rank -> recorder.record(turn.table(), new Fact.Elapsed(rank, settings.site())))
                .thenAccept(recorded -> {});
    }

    /**
     * The finished order's promotion is confirmed everywhere, and this one has the same target. So it starts at its
     * expiry, which races a rollback as any other does.
     */
    public CompletableFuture<Void> expireSpared(Turn turn) {
        Rank rank = turn.order().rank().justAbove(ports.loop().random().nextInt());
        Order expiry = stay(rank, Order.Kind.EXPIRY, turn.order().target(), turn.life());
        ports.witness().saw(Event.KEPT_COPY_EXPIRED, turn.subject(), "its retention is over");
        return recorder.place(turn.table(), new Fact.Reached(expiry, Step.EXPIRED));
    }

    private Order stay(Rank rank, Order.Kind kind, Optional<Storage> primary, Life life) {
        return new Order(
                rank,
                kind,
                primary,
                primary,
                Order.Terms.retaining(Duration.ZERO),
                new Order.Origin(settings.site(), settings.name(), ports.loop().wallMicros(), ""),
                life.stillRetained(settings.sites()));
    }
}
