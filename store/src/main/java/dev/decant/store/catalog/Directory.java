package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Tagged;
import dev.decant.store.quorum.GroupViews;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The facts about nodes and groups, which lie in the catalog that all sites share, and one process's cache of the groups. */
public final class Directory implements GroupViews {
    private static final MetadataPartition NODES = MetadataPartition.everywhere("nodes");
    private static final MetadataPartition GROUPS = MetadataPartition.everywhere("groups");

    /** The groups that are in some sites only. */
    private static final MetadataPartition HOSTED = MetadataPartition.everywhere("hosted");

    private static final MetadataPartition NEWS =
            MetadataPartition.everywhere("successors").keptFor(Duration.ofMinutes(1));
    private static final String FOUNDING = "-";
    private static final String EXTENSION = "+";
    private static final int PAGE_LINES = 1000;
    private static final int WRITES_AT_ONCE = 32;
    private static final int SAMPLED_GROUPS = 16;
    private static final Duration DOUBT_EVERY = Duration.ofSeconds(2);
    private static final int DOUBTS_A_PERIOD = 8;
    private static final int MOST_DOUBT_PERIODS = 8;
    private static final Duration FRESH_FOR = Duration.ofMillis(200);
    private static final Duration FRESH_WITHIN = Duration.ofSeconds(1);

    private record Look(long at, CompletableFuture<?> ended) {}

    private final ProtocolLoop loop;
    private final CharterSource charters;
    private final Hosts hosts;
    private final CatalogHolders catalogHolders;
    private final Supplier<MetadataStore> metadata;
    private final Map<Long, Group> groups = new HashMap<>();
    private final Map<Long, CompletableFuture<Group>> loading = new HashMap<>();
    private final Map<Long, Look> looks = new HashMap<>();
    private final Map<Long, Long> doubtedAt = new LinkedHashMap<>(16, 0.75f, true);

    /** Groups whose record this site has been seen to lack. */
    private final Set<Long> unheard = new HashSet<>();

    /** Those of them whose record no remaining site had. */
    private final Set<Long> lost = new HashSet<>();

    /** @param metadata asks this directory where the catalog's own groups are, which the charter tells */
    Directory(
            ProtocolLoop loop,
            CharterSource charters,
            CatalogHolders catalogHolders,
            Supplier<MetadataStore> metadata,
            Hosts hosts) {
        this.hosts = hosts;
        this.loop = loop;
        this.charters = charters;
        this.catalogHolders = catalogHolders;
        this.metadata = metadata;
        charters.onNewHolders(charter -> charter.catalogs().forEach(this::remember));
    }

    @Override
    public CompletableFuture<Group> group(long id) {
        Group known = groups.get(id);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        CompletableFuture<Group> load = loading.get(id);
        if (load == null) {
            load = readGroup(id);
            loading.put(id, load);
            Async.whenEnded(load, (group, failure) -> loading.remove(id));
        }
        return load;
    }

    @Override
    public CompletableFuture<Optional<String>> findHost(Group group, String site) {
        return hosts.find(group, site);
    }

    /** Whether any site may be using another's replicas. */
    CompletableFuture<Boolean> hasGuests() {
        return metadata.get().read(HOSTED, "", 1).thenApply(lines -> !lines.isEmpty());
    }

    /** As last heard, with only so many reads at a time. */
    public CompletableFuture<List<Group>> groups(List<Long> ids) {
        return Async.forEach(ids, 2 * WRITES_AT_ONCE, this::group).thenCompose(cached -> Async.map(ids, this::group));
    }

    /** Every server meets every dead node of its site. So the more groups it doubts, the less often it reads each. */
    @Override
    public void doubt(long id) {
        long now = loop.nanos();
        doubtedAt.put(id, now);
        for (Iterator<Long> oldest = doubtedAt.values().iterator();
                now - oldest.next() > DOUBT_EVERY.toNanos() * MOST_DOUBT_PERIODS; ) {
            oldest.remove();
        }
        int periods =
                Group.isCatalog(id) ? 1 : Math.min(MOST_DOUBT_PERIODS, 1 + (doubtedAt.size() - 1) / DOUBTS_A_PERIOD);
        Async.detach(lookAgain(id, DOUBT_EVERY.multipliedBy(periods)));
    }

    @Override
    public CompletableFuture<Group> fresh(Group known) {
        return lookAgain(
                        known.id(),
                        FRESH_FOR.multipliedBy(
                                Group.isCatalog(known.id()) ? 1 : 1 + doubtedAt.size() / DOUBTS_A_PERIOD))
                .thenApply(ended -> remember(known));
    }

    private CompletableFuture<?> lookAgain(long id, Duration unlessWithin) {
        Look last = looks.get(id);
        if (last == null || loop.nanos() - last.at > unlessWithin.toNanos()) {
            CompletableFuture<Void> ended = Async.sleep(loop, FRESH_WITHIN);
            last = new Look(loop.nanos(), ended);
            looks.put(id, last);
            Async.detach(Async.bestEffort(Group.isCatalog(id) ? catalogHolders.askAround(id) : readGroup(id))
                    .thenRun(() -> ended.complete(null)));
        }
        return last.ended;
    }

    /** A process that has left a group alone would otherwise go on to call machines that have been switched off since. */
    public CompletableFuture<Void> hearOfSuccessors() {
        doubtThoseWithoutHoldersHere();
        return MetadataReads.all(metadata.get()::poll, NEWS, PAGE_LINES)
                .thenAcceptBoth(
                        catalogHolders.readCopy(metadata.get()::poll),
                        (lines, ofCatalog) -> lines.forEach(it -> heardOf(Tagged.decode(Holder.class, it.value()))));
    }

    /** A new site's process may have read a group too early. It then has nobody to call, so no failure would make it doubt. */
    private void doubtThoseWithoutHoldersHere() {
        String site = catalogHolders.site();
        groups.values().stream()
                .filter(group -> !Group.isCatalog(group.id())
                        && group.isIn(site)
                        && group.holders().stream().noneMatch(it -> it.site().equals(site)))
                .map(Group::id)
                .sorted()
                .toList()
                .forEach(this::doubt);
    }

    private void heardOf(Holder holder) {
        groups.computeIfPresent(
                holder.id().group(),
                (same, known) -> known.holders().contains(holder) ? known : withSuccessors(known, List.of(holder)));
    }

    /** The news of a successor in a new site may come before that of the site's first holders. */
    private static Group withSuccessors(Group group, List<Holder> successors) {
        List<String> sites = group.sites();
        return group.merge(
                successors.stream().filter(it -> sites.contains(it.site())).toList());
    }

    /** Of some nodes that hold replicas. */
    Stream<String> knownAddressesIn(String site) {
        return groups.values().stream()
                .limit(SAMPLED_GROUPS)
                .flatMap(it -> it.latestIn(site).stream())
                .map(it -> it.node().address());
    }

    /** By a read of this site's quorum that begins after this call. */
    public CompletableFuture<Group> readGroup(long id) {
        if (Group.isCatalog(id)) {
            return charters.get().thenApply(charter -> remember(charter.catalog(id)));
        }
        return all(holdersOf(id)).thenApply(lines -> {
            Group group = groups.get(id);
            List<Holder> firsts = new ArrayList<>();
            List<Holder> holders = new ArrayList<>();
            for (MetadataRow line : lines) {
                if (line.key().equals(FOUNDING)) {
                    group = Tagged.decode(Group.class, line.value());
                } else if (line.key().startsWith(EXTENSION)) {
                    firsts.addAll(Tagged.decode(Group.class, line.value()).holders());
                } else {
                    holders.add(Tagged.decode(Holder.class, line.value()));
                }
            }
            if (group == null) {
                unheard.add(id);
                throw new Unavailable("this site's catalog to hear of group " + Group.nameOf(id));
            }
            return remember(withSuccessors(group.merge(firsts), holders));
        });
    }

    /** Adds to the cache, and gives all that it now has of the group. */
    public Group remember(Group group) {
        return groups.merge(
                group.id(), group, (known, heard) -> known.equals(heard) ? known : known.merge(heard.holders()));
    }

    /** Of all placements, and none of the catalog's. A few may belong to a placement whose adding failed. */
    public CompletableFuture<List<Long>> groupIds() {
        return groupIds(metadata.get()::read);
    }

    public CompletableFuture<List<Long>> groupIds(MetadataReads.Source source) {
        return ids(source, GROUPS).thenCompose(this::withoutLost);
    }

    /** A retired site's last group may have got into the index without its record, which will then never come. */
    private CompletableFuture<List<Long>> withoutLost(List<Long> ids) {
        List<Long> unknown = unheard.stream()
                .filter(id -> !groups.containsKey(id) && ids.contains(id))
                .sorted()
                .toList();
        if (unknown.isEmpty()) {
            return CompletableFuture.completedFuture(ids);
        }
        return Async.forEach(
                        unknown,
                        2 * WRITES_AT_ONCE,
                        id -> Async.bestEffort(
                                group(id).thenAccept(read -> {}).exceptionallyCompose(failure -> noteIfLost(id))))
                .thenApply(asked -> ids.stream()
                        .filter(id -> groups.containsKey(id) || !lost.contains(id))
                        .toList());
    }

    private CompletableFuture<Void> noteIfLost(long id) {
        return lost.contains(id)
                ? Async.done()
                : MetadataReads.line((from, limit) -> metadata.get().settle(holdersOf(id), from, limit), FOUNDING)
                        .thenAccept(line -> {
                            if (line.isEmpty()) {
                                lost.add(id);
                            }
                        });
    }

    /**
     * All that may hold the placement's storages. Its own record can name fewer: of two who add it at once, each makes groups, and
     * the loser's may have been given tables by then.
     */
    public CompletableFuture<List<Long>> groupIdsFor(String placement) {
        return groupIdsFor(metadata.get()::read, placement);
    }

    public CompletableFuture<List<Long>> groupIdsFor(MetadataReads.Source source, String placement) {
        return ids(source, groupsFor(placement));
    }

    /** Those in which the node has ever been named, and none of the catalog's. */
    public CompletableFuture<List<Long>> groupIdsOf(String node) {
        return ids(metadata.get()::read, replicasOf(node));
    }

    /** Those of every site, in the order of their names. */
    public CompletableFuture<List<NodeRef>> nodes() {
        return nodes(metadata.get()::read);
    }

    public CompletableFuture<List<NodeRef>> nodes(MetadataReads.Source source) {
        return MetadataReads.all(source, NODES, PAGE_LINES)
                .thenApply(lines -> lines.stream()
                        .map(it -> Tagged.decode(NodeRef.class, it.value()))
                        .toList());
    }

    /** Writes that a successor is named or, if it says so, admitted. */
    public CompletableFuture<Void> record(Holder holder) {
        long id = holder.id().group();
        if (Group.isCatalog(id)) {
            return charters.get().thenCompose(charter -> catalogHolders.record(holder));
        }
        MetadataRow line = lineOf(holder);
        return listOnItsNode(holder)
                .thenCompose(indexed -> metadata.get().write(holdersOf(id), List.of(line)))
                .thenRun(() -> {
                    heardOf(holder);
                    Async.detach(metadata.get().write(NEWS, List.of(line)));
                });
    }

    /** That is where a node looks for its groups. */
    public CompletableFuture<Void> listOnItsNode(Holder holder) {
        return index(replicasOf(holder.node().name()), holder.id().group());
    }

    static MetadataRow lineOf(Holder holder) {
        return new MetadataRow(holder.id().toString(), holder.admitted() ? 2 : 1, Tagged.encode(holder));
    }

    /** In this site. The others hear of them in time. */
    public CompletableFuture<Void> list(List<NodeRef> nodes) {
        return metadata.get()
                .write(
                        NODES,
                        nodes.stream()
                                .map(it -> new MetadataRow(it.name(), 1, Tagged.encode(it)))
                                .toList());
    }

    /** Holders keep the rack that their node had when they were named, so only this list may be asked for one. */
    public CompletableFuture<Void> moveToRack(String node, String rack) {
        return MetadataReads.line((from, limit) -> metadata.get().read(NODES, from, limit), node)
                .thenCompose(line -> line.map(it -> {
                            NodeRef was = Tagged.decode(NodeRef.class, it.value());
                            NodeRef now = new NodeRef(was.name(), was.site(), was.ring(), rack, was.address());
                            return metadata.get()
                                    .write(NODES, List.of(new MetadataRow(node, it.stamp() + 1, Tagged.encode(now))));
                        })
                        .orElseGet(Async::done));
    }

    CompletableFuture<Void> recordNodes(List<NodeRef> nodes) {
        return list(nodes)
                .thenCompose(written ->
                        MetadataReads.all((from, limit) -> metadata.get().settle(NODES, from, limit), PAGE_LINES))
                .thenAccept(settled -> {});
    }

    /** The group comes before the indexes, so whoever finds it in one can read it. */
    CompletableFuture<Void> recordGroup(Group group) {
        return metadata.get()
                .write(holdersOf(group.id()), List.of(new MetadataRow(FOUNDING, 1, Tagged.encode(group))))
                .thenCompose(written -> index(GROUPS, group.id()))
                .thenCompose(listed -> Async.forEach(group.holders(), WRITES_AT_ONCE, this::listOnItsNode));
    }

    /** Gives a group its first holders in a new site. They are one line, so that nobody sees only some of the seats. */
    CompletableFuture<Void> extend(Group part) {
        return Async.forEach(part.holders(), WRITES_AT_ONCE, this::listOnItsNode)
                .thenCompose(listed -> metadata.get()
                        .write(
                                holdersOf(part.id()),
                                List.of(new MetadataRow(EXTENSION + part.sites().get(0), 1, Tagged.encode(part)))))
                .thenRun(() -> groups.computeIfPresent(part.id(), (same, known) -> known.merge(part.holders())));
    }

    CompletableFuture<Void> offer(Group group) {
        CompletableFuture<?> known = group.only().isEmpty()
                ? Async.done()
                : index(HOSTED, group.id()).thenCompose(listed -> metadata.get().settle(HOSTED, "", 1));
        return known.thenCompose(everywhere -> index(groupsFor(group.placement()), group.id()));
    }

    private CompletableFuture<Void> index(MetadataPartition index, long group) {
        return metadata.get().write(index, List.of(new MetadataRow(Group.nameOf(group), 1, new byte[0])));
    }

    private CompletableFuture<List<Long>> ids(MetadataReads.Source source, MetadataPartition index) {
        return MetadataReads.all(source, index, PAGE_LINES)
                .thenApply(lines -> lines.stream()
                        .map(it -> HexFormat.fromHexDigitsToLong(it.key()))
                        .toList());
    }

    private CompletableFuture<List<MetadataRow>> all(MetadataPartition partition) {
        return MetadataReads.all((from, limit) -> metadata.get().read(partition, from, limit), PAGE_LINES);
    }

    private static MetadataPartition holdersOf(long group) {
        return MetadataPartition.inGroup("holders", Group.nameOf(group));
    }

    private static MetadataPartition replicasOf(String node) {
        return MetadataPartition.inGroup("replicas", node);
    }

    private static MetadataPartition groupsFor(String placement) {
        return MetadataPartition.inGroup("offered", placement);
    }
}
