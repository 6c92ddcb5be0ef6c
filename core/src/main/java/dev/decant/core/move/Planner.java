package dev.decant.core.move;

import dev.decant.core.Safeguard;
import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Rank;
import dev.decant.core.catalog.Standing;
import dev.decant.core.catalog.Step;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * The state machine of a move: from the facts and the time, what this site does next about a life's top order. Movers
 * act on it, and a move's status tells it to operators.
 */
public record Planner(String site, List<String> sites) {
    /** The other sites leave the closing to the order's home, unless that has not come to it in this time. */
    private static final long HOME_CLOSES_MICROS = Duration.ofMinutes(1).toNanos() / 1000;

    public Action next(Life life, long wallMicros) {
        Standing top = life.top();
        if (top.isPaused() && !top.isPurgedIn(sites)) {
            return new Action.AwaitResume();
        }
        return switch (top.step()) {
            case QUEUED -> isHome(top) ? new Action.Admit() : new Action.AwaitAdmission();
            case CONSISTENT -> top.isHeld() ? new Action.AwaitRelease() : new Action.Confirm(Step.PROMOTED);
            default -> confirmOrGoOn(life, wallMicros);
        };
    }

    private Action confirmOrGoOn(Life life, long wallMicros) {
        Standing top = life.top();
        List<String> awaited = top.awaited(sites);
        if (awaited.contains(site)) {
            // The home's tombstones reach every site, so the others wait for them and mostly find nothing to do.
            boolean afterHome = top.step() == Step.PURGED && !isHome(top) && awaited.contains(home(top));
            return afterHome ? new Action.AwaitSites(top.step(), List.of(home(top))) : new Action.Confirm(top.step());
        }
        if (!awaited.isEmpty() && Safeguard.EVERY_SITE_CONFIRMS.holds()) {
            return new Action.AwaitSites(top.step(), awaited);
        }
        return afterEverySite(life, wallMicros);
    }

    private Action afterEverySite(Life life, long wallMicros) {
        Standing top = life.top();
        long confirmedHere = top.confirmation(top.step(), site).orElseThrow().micros();
        return switch (top.step()) {
            // The order is void in no site, and each has filled its target.
            case CREATED -> new Action.Confirm(Step.MIRRORING);
            // In every site, the target has all that was acknowledged there, and gets every new write.
            case MIRRORING -> new Action.Confirm(isFirstStorage(top) ? Step.PROMOTED : Step.COPIED);
            // Nothing that is still on its way between sites is needed any more.
            case COPIED -> new Action.Reach(Step.CONSISTENT);
            // No server reads the old storage any more.
            case PROMOTED -> {
                if (top.order().kind() == Order.Kind.CREATION
                        && life.storages(sites).size() == 1) {
                    yield close(top, wallMicros - confirmedHere);
                }
                yield top.retainedBy(sites).isEmpty()
                        ? new Action.Confirm(Step.EXPIRED)
                        : retain(List.of(top), confirmedHere, wallMicros);
            }
            // Every site wrote the expiry and then saw no higher order, so any cancel still to come is void everywhere.
            case EXPIRED -> new Action.Confirm(Step.DROPPED);
            // Every site knows that, so none will count on a retired storage again.
            case DROPPED -> new Action.Confirm(Step.PURGED);
            case PURGED ->
                top.order().spared().isEmpty()
                        ? close(top, wallMicros - confirmedHere)
                        : retainSpared(life, confirmedHere, wallMicros);
            case QUEUED, CONSISTENT -> throw new IllegalStateException("no site confirms " + top.step());
        };
    }

    /** A creation that met no rival in any site has nothing to compare. */
    private static boolean isFirstStorage(Standing top) {
        return top.order().kind() == Order.Kind.CREATION
                && top.confirmations().stream().allMatch(it -> it.primary().isEmpty());
    }

    private Action retainSpared(Life life, long confirmedHere, long wallMicros) {
        List<Order.Spared> retained = life.stillRetained(sites);
        List<Standing> orders =
                retained.stream().flatMap(it -> life.find(it.by()).stream()).toList();
        Action next = orders.isEmpty() ? new Action.Finished() : retain(orders, confirmedHere, wallMicros);
        boolean someAreOver = !retained.containsAll(life.top().order().spared());
        // Those that are over here are recorded first, so that one expiry takes them all.
        return someAreOver && isHome(life.top()) && !(next instanceof Action.Work) ? new Action.ExpireSpared() : next;
    }

    /**
     * Each site times a retention by its own clock, from its own confirmation of the promotion, and it ends when all say
     * so. A wrong clock can then only make it longer.
     */
    private Action retain(List<Standing> orders, long latestStart, long wallMicros) {
        List<Action.AwaitRetention> running = orders.stream()
                .filter(it -> it.retainedBy(sites).contains(site))
                .map(it -> {
                    Duration length = it.order().terms().retain();
                    long start = it.confirmation(Step.PROMOTED, site)
                            .map(Fact.Confirmed::micros)
                            .orElse(latestStart);
                    return new Action.AwaitRetention(it.rank(), length, start + length.toMillis() * 1000);
                })
                .sorted(Comparator.comparingLong(Action.AwaitRetention::untilMicros))
                .toList();
        if (running.isEmpty()) {
            return new Action.AwaitClocks(orders.get(0).retainedBy(sites));
        }
        // All at once, or the home would start an expiry for the first, and the rest would wait for it to end.
        List<Rank> over = running.stream()
                .filter(it -> it.untilMicros() <= wallMicros)
                .map(Action.AwaitRetention::rank)
                .toList();
        return over.isEmpty() ? running.get(0) : new Action.EndRetention(over);
    }

    private Action close(Standing top, long finishedForMicros) {
        return isHome(top) || finishedForMicros > HOME_CLOSES_MICROS ? new Action.Close() : new Action.Finished();
    }

    public boolean isHome(Standing standing) {
        return home(standing).equals(site);
    }

    private String home(Standing standing) {
        String origin = standing.order().origin().site();
        return sites.contains(origin) ? origin : sites.get(0);
    }
}
