package dev.decant.sim.nodes;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.row.Storage;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Whose replicas each site uses, of the groups that are in some sites only. A fence counts from when any disk has it. */
public final class Guests {
    private final SimulatedStore store;
    private final Map<Long, List<String>> only = new TreeMap<>();
    private final List<Charter.Fence> fences = new ArrayList<>();
    private final List<Consumer<Trio>> listeners = new ArrayList<>();

    private final Map<Charter.Fence, Long> fencedAt = new LinkedHashMap<>();

    Guests(SimulatedStore store) {
        this.store = store;
    }

    /** The listener is told the guest's own trio, which has no members, whenever the guest has lost its host. */
    public void onHostLost(Consumer<Trio> listener) {
        listeners.add(listener);
    }

    public boolean isGuest(long group, int site) {
        return only.containsKey(group)
                && !only.get(group).contains(store.sites().get(site));
    }

    /** It has no members if the site can use none. */
    public Trio usedBy(long group, int site) {
        if (!isGuest(group, site)) {
            return store.trios().of(group, site);
        }
        String guest = store.sites().get(site);
        String host = requireNonNull(only.get(group)).stream()
                .filter(it -> !isFenced(it, guest))
                .findFirst()
                .filter(it -> !isFenced(guest, it))
                .orElse(guest);
        return store.trios().of(group, store.sites().indexOf(host));
    }

    /** Before then no site has done without another. */
    public long firstFenceNanos() {
        return fencedAt.values().stream().findFirst().orElse(Long.MAX_VALUE);
    }

    /** The site whose replicas of the storage this one uses until a retirement. */
    public int firstHostOf(Storage storage, int site) {
        long group = Shard.of(storage, 0).group();
        return isGuest(group, site)
                ? store.sites().indexOf(requireNonNull(only.get(group)).get(0))
                : site;
    }

    /** Whether no fence ran between any two of these sites by then. */
    public boolean wereTogether(Collection<Integer> sites, long nanos) {
        List<String> names = sites.stream().map(store.sites()::get).toList();
        return fencedAt.entrySet().stream()
                .filter(it -> it.getValue() <= nanos)
                .map(it -> it.getKey().sites())
                .allMatch(behind -> behind.containsAll(names) || names.stream().noneMatch(behind::contains));
    }

    /** The sites that use the trio, its own among them. */
    public List<Integer> usersOf(Trio trio) {
        return IntStream.range(0, store.sites().size())
                .filter(site -> usedBy(trio.group(), site).equals(trio))
                .boxed()
                .toList();
    }

    /** Whether the site can use no replicas of the storage, as their sites are retired. */
    public boolean isGone(Storage storage, int site) {
        long group = Shard.of(storage, 0).group();
        return isGuest(group, site) && usedBy(group, site).site() == site;
    }

    /** Whether any group has been made all of whose sites this one has retired. */
    public boolean hasLostAGroup(int site) {
        String guest = store.sites().get(site);
        return Stream.concat(
                        only.values().stream(),
                        store.visible(site, MetadataPartition.everywhere("groups")).stream()
                                .flatMap(line -> sitesOf(site, line.key())))
                .anyMatch(sites -> sites.stream().allMatch(it -> isFenced(it, guest)));
    }

    /** A replica of the trio votes, so its site's catalog has had the group. */
    void note(Trio trio) {
        sitesOf(trio.site(), Group.nameOf(trio.group())).forEach(sites -> only.put(trio.group(), sites));
    }

    private Stream<List<String>> sitesOf(int asked, String group) {
        return store.founding(asked, group).map(Group::only).filter(sites -> !sites.isEmpty());
    }

    void note(Charter.Fence fence) {
        if (!fences.contains(fence)) {
            Map<Trio, Trio> before = new LinkedHashMap<>();
            for (long group : only.keySet()) {
                IntStream.range(0, store.sites().size())
                        .forEach(site -> before.put(store.trios().of(group, site), usedBy(group, site)));
            }
            fences.add(fence);
            fencedAt.put(fence, store.timeline().now());
            before.forEach((guest, host) -> {
                if (!usedBy(guest.group(), guest.site()).equals(host)) {
                    listeners.forEach(it -> it.accept(guest));
                }
            });
        }
    }

    private boolean isFenced(String site, String seenFrom) {
        return fences.stream()
                .anyMatch(it -> it.sites().contains(site) && !it.sites().contains(seenFrom));
    }
}
