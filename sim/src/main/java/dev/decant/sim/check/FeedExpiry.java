package dev.decant.sim.check;

import dev.decant.mover.groups.Departures;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.sim.World;
import dev.decant.sim.nodes.Guests;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.Trio;
import dev.decant.sim.nodes.Trios;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A feed may expire only if it is as far behind as logs last, if a log has been cut at its cap, or if entries of a group that a table has left
 * have gone with its sites or its disks.
 */
final class FeedExpiry {
    private static final String DEPARTURES = "departures/";

    private final InvariantChecker checker;
    private final World world;
    private final int site;
    private final List<String> tables;

    /** When one of the feed's tables last left other sites' groups. */
    private long departedAt = -1;

    /** One of the feed's tables has left a group, whose logs reached so far. */
    private record Departure(long group, LogVector logged, long at) {}

    private final List<Departure> departures = new ArrayList<>();

    /** The groups of which the site has lost the replicas that it used: two of their disks, or the site that was its host. */
    private final Set<Long> lostGroups = new HashSet<>();

    /** The departures from those groups whose entries were then missing on a replica that the site used. */
    private final Set<Departure> cutShort = new HashSet<>();

    private boolean hasLostCatalog;

    FeedExpiry(InvariantChecker checker, int site, List<String> tables) {
        this.checker = checker;
        this.world = checker.deployment().world();
        this.site = site;
        this.tables = tables;
        world.backend().onWrite(call -> {
            if (call.target() instanceof String partition
                    && partition.startsWith(DEPARTURES)
                    && call.caller().site() == site
                    && tables.contains(
                            ((MetadataRow) call.payload().get(0)).key().split(" ", -1)[0])) {
                long group = HexFormat.fromHexDigitsToLong(partition.substring(DEPARTURES.length()));
                long now = world.timeline().now();
                if (world.nodes().guests().isGuest(group, site)) {
                    departedAt = now;
                }
                departures.add(new Departure(
                        group, Departures.loggedIn((MetadataRow) call.payload().get(0)), now));
                noteMissingEntries(group);
            }
        });
        world.nodes().guests().onHostLost(guest -> {
            if (guest.site() == site) {
                lostGroups.add(guest.group());
                noteMissingEntries(guest.group());
            }
        });
        world.nodes().trios().listen(new Trios.Listener() {
            @Override
            public void isBeyondTheLimit(Trio trio) {
                if (world.nodes().guests().usersOf(trio).contains(site)) {
                    lostGroups.add(trio.group());
                    hasLostCatalog |= trio.group() == Group.CATALOG;
                    noteMissingEntries(trio.group());
                }
            }

            @Override
            public void hasNewQuorum(Trio trio) {
                noteMissingEntries(trio.group());
            }
        });
    }

    /** A voter's vector only rises, so it is enough to look when a replica begins to vote, or the site begins to use it. */
    private void noteMissingEntries(long group) {
        if (!lostGroups.contains(group)) {
            return;
        }
        world.nodes().guests().usedBy(group, site).members().stream()
                .filter(it -> it.vote().isPresent())
                .flatMap(it -> it.run().stream())
                .forEach(voter -> departures.stream()
                        .filter(it -> it.group == group && !voter.vector().covers(it.logged))
                        .forEach(cutShort::add));
    }

    /** @param currentAt when the feed had last caught up, or 0 */
    void requireCause(long currentAt) {
        // Lost disks take positions back, and a new disk or host has logs that the feed has never read.
        long since = isAnyDiskLost() ? 0 : currentAt;
        if (!mayHaveOutlastedALog(world.unfencedSites().size() < world.sites().size() ? 0 : since)
                && !mayBeCutAtTheCap()
                && !hasMissedAMove(since)
                && !hasLostALeftLog(currentAt)) {
            throw new Violation(
                    "feed",
                    "the feed of %s has expired, though it had caught up %s ago",
                    world.sites().get(site),
                    Duration.ofNanos(world.timeline().now() - currentAt));
        }
    }

    /** One that the feed had not read since, unless the catalog has lost how far that was. */
    private boolean hasLostALeftLog(long currentAt) {
        long since = hasLostCatalog ? 0 : currentAt;
        return cutShort.stream().anyMatch(it -> it.at >= since);
    }

    /** A log goes by its node's wall clock, so one that is wrong shortens a short life to nothing. */
    private boolean mayHaveOutlastedALog(long since) {
        Duration life = world.nodes().shape().limits().logLasts();
        return hasDroppedEntries()
                && (world.timeline().now() - since >= life.toNanos()
                        || (!life.equals(StoreLimits.STANDARD.logLasts())
                                && world.nodes().nodes().stream()
                                        .anyMatch(it -> it.hasClockErredSince(0)
                                                || it.machine().clocks().hasErred())));
    }

    private boolean mayBeCutAtTheCap() {
        return world.nodes().shape().limits().logBytes() <= StoreLimits.STANDARD.pageBytes() && hasDroppedEntries();
    }

    /** Of any table, as a replica cannot know whose a shard is until that is filled. */
    private boolean hasDroppedEntries() {
        return isAnyDiskLost()
                || members()
                        .filter(it -> !Group.isCatalog(it.id().group()))
                        .flatMap(it -> it.folder().image().shards().stream())
                        .anyMatch(it -> !it.trimmed().isEmpty());
    }

    /** A fill logs no old row. So if one of the feed's tables has left sites that are retired now, a change may exist that no log has. */
    private boolean hasMissedAMove(long since) {
        Guests guests = world.nodes().guests();
        return departedAt >= since
                && guests.hasLostAGroup(site)
                && checker.owners().stream()
                        .anyMatch(it -> tables.contains(it.table()) && guests.isGone(it.storage(), site));
    }

    /** Of the replicas that the feed's site reads. */
    private boolean isAnyDiskLost() {
        return members()
                .filter(it -> it.node().site() == site
                        || world.nodes().guests().isGuest(it.id().group(), site))
                .anyMatch(it -> it.folder().replacements() > 0 || it.id().rank() > 0);
    }

    private Stream<Member> members() {
        return world.nodes().trios().all().stream().flatMap(it -> it.members().stream());
    }
}
