package dev.decant.mover.homes;

import dev.decant.mover.agreement.BarrierRepair;
import dev.decant.mover.agreement.RepairRequests;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.LastWrites;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.HomeClaim;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * This site's part in bringing one table to its latest home. Any mover may repeat any step, at any later time.
 *
 * <ol>
 *   <li>If the home is retired, the first remaining site claims its place.
 *   <li>Every site yields to a claim: it shakes hands with its servers, and finishes the rounds that they have left open.
 *   <li>Once all have, the claim's site has the table repaired, and opens the claim. It does that again if it loses a host.
 * </ol>
 *
 * <p>Any other site that has lost its host takes the last step too, before it patches again.
 */
final class HomeChange {
    /** What all changes of a mover share. */
    record Setting(
            Ports ports,
            Settings settings,
            HomeClaims claims,
            GuestHome guest,
            Rounds rounds,
            Function<String, CompletableFuture<Void>> handshake,
            LastWrites lastWrites,
            Supplier<BarrierRepair> repairs) {}

    /** What a repair is to end with. One that began before any of this was true may have missed a write. */
    private record Goal(Fact.OfHome opened, List<String> sites) {}

    private final Setting setting;
    private final Settings settings;
    private final Catalog catalog;
    private final String table;

    /** At most one. It is kept between the steps, as a barrier behind a backlog passes only if it keeps its first marks. */
    private final Map<Goal, BarrierRepair> repair = new HashMap<>();

    private String lastAwaited = "";

    HomeChange(Setting setting, String table) {
        this.setting = setting;
        this.settings = setting.settings;
        this.catalog = setting.claims.catalog();
        this.table = table;
    }

    /** Whether the facts leave this site anything to do. */
    static CompletableFuture<Boolean> isDue(Setting setting, TableFacts facts) {
        return isDueForHome(setting, facts)
                .thenCompose(is -> is ? CompletableFuture.completedFuture(true) : isDueAsGuest(setting, facts));
    }

    /** Whether this site has yet to hear every replica before it decides. Others only yield, and a table's first home need not wait. */
    static CompletableFuture<Boolean> owesACatchUp(Setting setting, TableFacts facts) {
        Settings settings = setting.settings;
        TableHome home = facts.current().map(facts::homeOf).orElse(TableHome.NONE);
        String site = home.latest().site();
        boolean succeeds = settings.retiredSites().contains(site)
                ? settings.sites().get(0).equals(settings.site())
                : site.equals(settings.site())
                        && !home.isDeciding()
                        && !settings.retiredSites().isEmpty();
        return succeeds ? CompletableFuture.completedFuture(true) : isDueAsGuest(setting, facts);
    }

    /**
     * A guest that owes a catch-up only for a copy which no client has used yet says at once that it has caught up. It reads the facts
     * after the retirements, so the copy was still unused when those were complete.
     */
    static CompletableFuture<Void> noteNewCopy(Setting setting, MoveTask task) {
        List<String> retired = setting.settings.retiredSites();
        Order order = task.order();
        boolean isNew = order.kind() == Order.Kind.MOVE || order.kind() == Order.Kind.CREATION;
        return isDueAsGuest(setting, task.facts())
                .thenCompose(isDue -> isDue && isNew
                        ? setting.claims
                                .catalog()
                                .load(task.table())
                                .thenCompose(facts -> noteNewCopy(setting, facts, order, retired))
                        : Async.done());
    }

    private static CompletableFuture<Void> noteNewCopy(
            Setting setting, TableFacts facts, Order order, List<String> retired) {
        String site = setting.settings.site();
        Optional<TableIncarnation> unused = facts.current()
                .filter(it -> it.top().rank().equals(order.rank())
                        && !it.top().reached(Step.MIRRORING)
                        && it.top().confirmation(Step.CREATED, site).isEmpty());
        if (unused.isEmpty()) {
            return Async.done();
        }
        TableHome home = facts.homeOf(unused.get());
        HomeClaim claim =
                home.isOpen() && home.latest().site().equals(site) ? home.latest() : TableHome.claimOfGuest(site);
        Fact opened = new Fact.OfHome(unused.get().number(), claim, Fact.OfHome.Stage.OPENED, retired);
        return setting.guest
                .hostsOf(unused.get().storages(setting.settings.sites()).stream()
                        .filter(it -> !order.targets(it))
                        .toList())
                .thenCompose(others -> home.hasOutlived(site, GuestHome.lost(others, retired))
                        ? setting.claims.catalog().record(facts.table(), List.of(opened))
                        : Async.done());
    }

    private static CompletableFuture<Boolean> isDueAsGuest(Setting setting, TableFacts facts) {
        Settings settings = setting.settings;
        List<String> retired = settings.retiredSites();
        Optional<TableIncarnation> current = facts.current();
        if (retired.isEmpty() || current.isEmpty() || !setting.ports.level().hasReached(FormatLevel.V4)) {
            return CompletableFuture.completedFuture(false);
        }
        return setting.guest
                .hostsOf(current.get().storages(settings.sites()))
                .thenApply(hosts ->
                        !facts.homeOf(current.get()).hasOutlived(settings.site(), GuestHome.lost(hosts, retired)));
    }

    private static CompletableFuture<Boolean> isDueForHome(Setting setting, TableFacts facts) {
        Settings settings = setting.settings;
        Optional<TableIncarnation> current = facts.current();
        TableHome home = current.map(facts::homeOf).orElse(TableHome.NONE);
        String site = home.latest().site();
        List<String> retired = settings.retiredSites();
        if (retired.contains(site)) {
            return CompletableFuture.completedFuture(settings.sites().get(0).equals(settings.site()));
        }
        if (!home.isOpen() || retired.isEmpty() || !site.equals(settings.site())) {
            return CompletableFuture.completedFuture(!home.isOpen());
        }
        // Also for a target that is still being filled, so that conditions need not pause when it becomes live.
        return setting.guest
                .hostsOf(current.orElseThrow().storages(settings.sites()))
                .thenApply(hosts -> !home.hasOutlived(GuestHome.lost(hosts, retired)));
    }

    /** Takes the next step, and says whether there may be another. */
    CompletableFuture<Boolean> advance(List<HomeClaims.Entry> listed) {
        return catalog.load(table)
                .thenCompose(facts -> withListed(facts, listed))
                .thenCompose(facts -> settings.ensureSites()
                        .thenCompose(sure -> isDue(setting, facts))
                        .thenCompose(isDue -> (isDue
                                        ? step(facts, facts.current().orElseThrow())
                                        : setting.claims.close(table, endedAmong(listed, facts)))
                                .thenApply(done -> isDue)));
    }

    private CompletableFuture<TableFacts> withListed(TableFacts facts, List<HomeClaims.Entry> listed) {
        List<Fact> missing = listed.stream()
                .filter(it -> !facts.hasEnded(it.incarnation()))
                .map(HomeClaims.Entry::fact)
                .filter(it -> !facts.ofHomes().contains(it))
                .map(Fact.class::cast)
                .toList();
        return missing.isEmpty()
                ? CompletableFuture.completedFuture(facts)
                : catalog.record(table, missing).thenApply(recorded -> facts.with(missing));
    }

    /** The home alone ends its own and the lesser claims, so that only one site has to reach all the others. */
    private List<HomeClaims.Entry> endedAmong(List<HomeClaims.Entry> listed, TableFacts facts) {
        return listed.stream()
                .filter(entry -> facts.hasEnded(entry.incarnation())
                        || facts.current()
                                .filter(it -> it.number() == entry.incarnation())
                                .map(facts::homeOf)
                                .filter(home ->
                                        home.isOpen() && home.latest().site().equals(settings.site()))
                                .isPresent())
                .toList();
    }

    private CompletableFuture<?> step(TableFacts facts, TableIncarnation incarnation) {
        TableHome home = facts.homeOf(incarnation);
        HomeClaim claim = home.latest();
        if (settings.retiredSites().contains(claim.site())) {
            // Without a primary, a creation whose home lives may still win.
            return incarnation.primary().isPresent() && settings.sites().get(0).equals(settings.site())
                    ? setting.claims.make(facts, incarnation, settings.site())
                    : catchUpAsGuest(facts, incarnation);
        }
        List<String> awaited = home.isOpen() ? List.of() : home.awaited(settings.sites());
        if (awaited.contains(settings.site())) {
            return yieldTo(claim, incarnation.number(), home);
        }
        if (!claim.site().equals(settings.site())) {
            return catchUpAsGuest(facts, incarnation);
        }
        return awaited.isEmpty() || !Safeguard.HOME_AWAITS_EVERY_SITE.holds()
                ? open(claim, incarnation.number(), Event.HOME_OPENED)
                : catalog.settle(table);
    }

    private CompletableFuture<Void> catchUpAsGuest(TableFacts facts, TableIncarnation incarnation) {
        return isDueAsGuest(setting, facts)
                .thenCompose(isDue -> isDue && incarnation.primary().isPresent()
                        ? open(TableHome.claimOfGuest(settings.site()), incarnation.number(), Event.GUEST_CAUGHT_UP)
                        : Async.done());
    }

    /**
     * Every site gets the claim first. Otherwise this one could lose it with its catalog, and decide again after its yield had got out.
     * After the handshake, each round either has the claim in its view, or already had its promise, and is finished or outbid.
     */
    private CompletableFuture<Void> yieldTo(HomeClaim claim, int incarnation, TableHome home) {
        String site = settings.site();
        boolean finishes =
                !claim.site().equals(site) && home.mayHaveDecided(site) && Safeguard.YIELD_FINISHES_ROUNDS.holds();
        return catalog.settle(table)
                .thenCompose(settled -> {
                    if (settled.ofHomes().stream()
                            .noneMatch(it -> it.incarnation() == incarnation
                                    && it.claim().equals(claim))) {
                        throw new Unavailable("the facts of " + table + " to be read again");
                    }
                    return Safeguard.YIELD_AFTER_HANDSHAKE.holds() ? setting.handshake.apply(table) : Async.done();
                })
                .thenCompose(
                        heard -> finishes ? setting.rounds.finishAll(TableRef.of(table, incarnation)) : Async.done())
                .thenCompose(finished -> catalog.record(
                        table, List.of(new Fact.OfHome(incarnation, claim, Fact.OfHome.Stage.YIELDED, List.of(site)))));
    }

    /** A repair leaves every site with all that any has, also of a retired site's last writes, and through any move. */
    private CompletableFuture<Void> open(HomeClaim claim, int incarnation, Event event) {
        Goal goal = new Goal(
                new Fact.OfHome(incarnation, claim, Fact.OfHome.Stage.OPENED, settings.retiredSites()),
                settings.sites());
        return tryToRepair(goal)
                .thenCompose(isDone -> isDone && goal.sites.equals(settings.sites())
                        ? catalog.record(table, List.of(goal.opened))
                                .thenRun(() -> setting.ports.events().record(event, table, claim.site()))
                        : Async.done());
    }

    /** One try only, so that tables whose ring is down do not keep the places of all others. */
    private CompletableFuture<Boolean> tryToRepair(Goal goal) {
        if (!Safeguard.HOME_CATCHES_UP.holds()) {
            return CompletableFuture.completedFuture(true);
        }
        repair.keySet().retainAll(List.of(goal));
        // The repair's barriers take their marks only afterwards, and so bring this site what was gathered in another.
        return (repair.isEmpty() ? gatherLastWrites(goal) : Async.done()).thenCompose(gathered -> {
            int[] tries = {0};
            return repair.computeIfAbsent(goal, first -> setting.repairs.get())
                    .run("for its home", Optional.of(List.of(table)), () -> tries[0]++ == 0)
                    .thenApply(state -> {
                        if (state != RepairRequests.State.RUNNING) {
                            repair.clear();
                        }
                        return state == RepairRequests.State.DONE;
                    });
        });
    }

    /** By every site's facts, as the retired one may have told only one of them of an order. */
    private CompletableFuture<Void> gatherLastWrites(Goal goal) {
        if (goal.opened.sites().isEmpty()) {
            return Async.done();
        }
        return catalog.settle(table)
                .thenCompose(facts -> facts.current()
                        .map(it -> setting.lastWrites.gather(table, it, goal.sites))
                        .orElseGet(Async::done))
                .whenComplete((gathered, failure) -> {
                    String awaited = failure == null
                            ? ""
                            : String.valueOf(Async.cause(failure).getMessage());
                    if (!awaited.isEmpty() && !awaited.equals(lastAwaited)) {
                        setting.ports.events().record(Event.LAST_WRITES_AWAITED, table, awaited);
                    }
                    lastAwaited = awaited;
                });
    }
}
