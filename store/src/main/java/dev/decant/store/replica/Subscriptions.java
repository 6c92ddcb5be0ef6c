package dev.decant.store.replica;

import dev.decant.store.call.Answer;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides whom a replica follows. Any replica can resume from any other, so no promise rests on it.
 *
 * <p>Each follows its neighbours. For each other site the seats stand in a line, and a replica follows that site unless one
 * before it says that it does. So a write crosses once to each site, and the next in line steps in as soon as it misses that word.
 */
final class Subscriptions implements Subscription.Owner {
    private final Core core;
    private final Links links;
    private final Follower follower;
    private final Consumer<Answer<PeerCalls.Pulled>> onNeighboursBatch;
    private final Map<ReplicaId, Subscription> near = new TreeMap<>();
    private final Map<String, Subscription> far = new TreeMap<>();
    private final Runnable onHearing;
    private final BooleanSupplier isVoting;
    private final Audience audience;
    private List<String> hears = List.of();

    private boolean isReviewDue;

    /** @param onHearing is told whenever {@link #hears} changes */
    Subscriptions(
            Core core,
            Links links,
            Follower follower,
            Consumer<Answer<PeerCalls.Pulled>> onNeighboursBatch,
            Runnable onHearing,
            BooleanSupplier isVoting,
            Audience audience) {
        this.audience = audience;
        this.isVoting = isVoting;
        this.onHearing = onHearing;
        this.core = core;
        this.links = links;
        this.follower = follower;
        this.onNeighboursBatch = onNeighboursBatch;
    }

    /** The sites whose writes reach this replica by its own streams. */
    List<String> hears() {
        return hears;
    }

    boolean hearsAllNeighbours() {
        return near.values().stream().allMatch(Subscription::flows);
    }

    void review() {
        Group group = core.roster().group();
        boolean isReplaced = group.isSuperseded(core.self().id());
        String home = core.self().site();
        keep(
                near,
                isReplaced
                        ? List.of()
                        : core.context().neighbours().stream().map(Holder::id).toList(),
                id -> subscribe(
                        home, () -> core.roster().group().holder(id).stream().toList()));
        keep(
                far,
                core.roster().otherSites().stream()
                        .filter(site -> !isReplaced && !isAnyAhead(site, it -> it.senderHears(site)))
                        .toList(),
                site -> subscribe(site, () -> core.roster().group().candidatesIn(site)));
        core.disk().setShortHanded(!hearsAllNeighbours());
        List<String> now = new ArrayList<>();
        if (!isReplaced && (group.seats() == 1 || near.values().stream().anyMatch(Subscription::flows))) {
            now.add(home);
        }
        far.entrySet().stream().filter(it -> it.getValue().flows()).forEach(it -> now.add(it.getKey()));
        if (!now.equals(hears)) {
            core.foretelling().hearsNeighbours(now.contains(home), core.nanos());
            hears = now;
            onHearing.run();
        }
    }

    private Subscription subscribe(String site, Supplier<List<Holder>> sources) {
        return new Subscription(core, links, follower, this, site, sources);
    }

    private static <K> void keep(Map<K, Subscription> running, List<K> wanted, Function<K, Subscription> make) {
        running.forEach((key, subscription) -> {
            if (!wanted.contains(key)) {
                subscription.stop();
            }
        });
        running.keySet().retainAll(wanted);
        for (K key : wanted) {
            if (!running.containsKey(key)) {
                running.computeIfAbsent(key, make).start();
            }
        }
    }

    private boolean isAnyAhead(String site, Predicate<Subscription> test) {
        Group group = core.roster().group();
        List<String> sites = group.sites();
        long first = group.id() % group.seats()
                + sites.indexOf(site)
                + sites.indexOf(core.self().site());
        int mine = Math.floorMod(core.self().seat() - first, group.seats());
        return near.entrySet().stream()
                .anyMatch(it ->
                        Math.floorMod(it.getKey().seat() - first, group.seats()) < mine && test.test(it.getValue()));
    }

    @Override
    public boolean isBare(String site) {
        return core.isFar(site) && isAnyAhead(site, Subscription::flows) && !hears.contains(site);
    }

    /** The shared catalog is never quite at rest, and each write to it would echo between all of its replicas. */
    @Override
    public boolean isLazy() {
        return core.state().group() == Group.CATALOG && isVoting.getAsBoolean() && hearsAllNeighbours();
    }

    /** While a neighbour is away, a write may have one copy less until a stream has brought it. */
    @Override
    public boolean maySpace(String site) {
        return !Group.isCatalog(core.state().group())
                && isVoting.getAsBoolean()
                && hearsAllNeighbours()
                && !follower.isAwaited()
                && !(core.isFar(site) && audience.isInSite());
    }

    void stopSpacing() {
        near.values().forEach(Subscription::stopSpacing);
        far.values().forEach(Subscription::stopSpacing);
    }

    @Override
    public void heard(Answer<PeerCalls.Pulled> answer) {
        if (!core.isFar(answer.from().site())) {
            if (answer.body().standing().hasAudience()) {
                audience.waitsAtNeighbour();
            }
            onNeighboursBatch.accept(answer);
        }
    }

    @Override
    public void changed() {
        if (!isReviewDue) {
            isReviewDue = true;
            core.after(Duration.ZERO, () -> {
                isReviewDue = false;
                review();
            });
        }
    }
}
