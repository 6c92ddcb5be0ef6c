package dev.decant.sim.nodes;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.catalog.Lines;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What no node can know: which disks have lost data, and when that went beyond what the store promises to survive. */
public final class Trios implements Drive.Watcher {
    /** A checker. */
    public interface Listener {
        /** The trio has a new quorum, which may show less than the others. */
        default void hasNewQuorum(Trio trio) {}

        default void filled(Member member, Shard shard) {}

        default void sealed(Member member, Shard shard) {}

        /** A node has deleted rows that the disk had before. */
        default void erased(Member member, Shard shard, DiskImage before) {}

        /** Its folder is now in {@code aside/}. The result is told when that is deleted, by its node or by an operator. */
        default Runnable setAside(Member member, DiskImage readable) {
            return () -> {};
        }

        /** It is about to keep its open folder aside, as it is now. */
        default void keepsOwn(Member member) {}

        /** A node has left a folder in {@code aside/} to an operator. */
        default void kept(DiskImage readable) {}

        /** Told of each broken trio, at each loss of a site, or of a disk of its group. */
        default void isBeyondTheLimit(Trio trio) {}
    }

    private record Name(long group, int site) {}

    private static final long FENCES =
            Lines.start(MetadataPartition.everywhere("fences").name()).hash();

    private final SimulatedStore store;
    private final Map<Name, Trio> trios = new LinkedHashMap<>();
    private final Map<Folder, Member> members = new HashMap<>();
    private final Map<SimulatedNode, Set<Member>> joining = new HashMap<>();
    private final Set<String> admittedByWord = new HashSet<>();
    private final Set<String> vouchedFor = new HashSet<>();
    private final Set<String> removed = new HashSet<>();
    private final Set<String> givenUp = new HashSet<>();
    private final Set<Integer> abandoned = new HashSet<>();
    private final List<Listener> listeners = new ArrayList<>();

    Trios(SimulatedStore store) {
        this.store = store;
    }

    public void listen(Listener listener) {
        listeners.add(listener);
    }

    public Trio of(long group, int site) {
        return trios.computeIfAbsent(new Name(group, site), it -> new Trio(group, site));
    }

    public Trio of(Member member) {
        return of(member.id().group(), member.node().site());
    }

    public List<Trio> all() {
        return trios.values().stream().filter(it -> !it.members().isEmpty()).toList();
    }

    /** A broken trio still owes its readers what one of its disks has, and what a quorum of another site has logged. */
    public Optional<Version> owed(Trio broken, Shard shard, Key key) {
        Stream<Version> elsewhere = ofGroup(broken.group())
                .filter(it -> !store.isFenced(it.site()))
                .flatMap(it -> it.durable(shard, key).stream());
        return Stream.concat(broken.onAnySeat(shard, key).map(Row::version).stream(), elsewhere)
                .max(Comparator.naturalOrder());
    }

    boolean isAbandoned(int site) {
        return abandoned.contains(site);
    }

    /** By an operator's word this holder stands for its seat, so what only the earlier ones had counts as lost. */
    void giveUpBefore(String successor) {
        vouchedFor.add(successor);
        admitUnjoined(successor);
    }

    /** The operator has asked for that, whatever becomes of the request. */
    void noteRemoval(String node, boolean acceptsLoss) {
        (acceptsLoss ? givenUp : removed).add(node);
    }

    /** The store admits a successor before it has joined. That excuses a loss only if an operator has given up the seat's holder. */
    public void admitUnjoined(String successor) {
        admittedByWord.add(successor);
        all().forEach(trio -> trio.members().forEach(this::heedWord));
    }

    private void heedWord(Member member) {
        if (!admittedByWord.isEmpty() && admittedByWord.remove(member.id().toString()) && !member.isAdmitted) {
            if (mayLackWrites(member)) {
                losing(member.folder());
                member.isAdmitted = true;
                lost(member.folder());
            } else {
                member.isAdmitted = true;
                member.owesJoin = true;
            }
        }
    }

    private boolean mayLackWrites(Member successor) {
        Trio trio = of(successor);
        return vouchedFor.contains(successor.id().toString())
                || trio.members().stream()
                        .filter(it -> it.id().seat() == successor.id().seat() && it.isAdmitted)
                        .max(Comparator.comparingLong(it -> it.id().rank()))
                        .filter(it ->
                                it.hasLostData || isWrittenOff(it.node().self().name(), trio))
                        .isPresent();
    }

    /** With fewer than three replicas no successor can join without a word, so there a plain removal is one. */
    private boolean isWrittenOff(String node, Trio trio) {
        return givenUp.contains(node) || (removed.contains(node) && trio.seats() < Group.FULL_SEATS);
    }

    @Override
    public void mayVoteAnew(Folder folder) {
        Member member = members.computeIfAbsent(folder, first -> {
            Member added = new Member(store.node(folder.drive().toString()), folder);
            of(added).members().add(added);
            return added;
        });
        heedWord(member);
        member.voter = null;
        joining.computeIfAbsent(member.node(), node -> new LinkedHashSet<>()).add(member);
    }

    void lostPower(SimulatedNode node) {
        members.values().stream().filter(it -> it.node().equals(node)).forEach(it -> it.hasRebooted = true);
    }

    void afterTaskOf(SimulatedNode node) {
        Set<Member> waiting = joining.get(node);
        if (waiting != null && waiting.removeIf(this::hasJoined) && waiting.isEmpty()) {
            joining.remove(node);
        }
    }

    private boolean hasJoined(Member member) {
        member.voter = member.run().orElse(null);
        if (member.vote().isEmpty()) {
            return false;
        }
        // A poll takes its answer only while the third replica is silent, which the guarantees assume away.
        if (member.folder().isResumed && member.vote().orElseThrow().unsure()) {
            member.voter = null;
            return false;
        }
        member.folder().isResumed = false;
        store.trace()
                .note(
                        member.node(),
                        () -> "votes in " + WireCall.briefGroup(member.id().group()));
        of(member).joined(member);
        store.guests().note(of(member));
        listeners.forEach(it -> it.hasNewQuorum(of(member)));
        return true;
    }

    @Override
    public void synced(Folder folder) {
        if (folder.replica().group() == Group.CATALOG) {
            lookForFences(folder.image());
        }
    }

    @Override
    public void thrownAway(Folder folder, DiskImage before) {
        Member member = requireNonNull(members.get(folder));
        member.hasLeft |= member.node().node().report().replaced().contains(member.id());
        before.shards().stream()
                .filter(had -> !Group.isCatalog(had.shard().group()))
                .forEach(had -> listeners.forEach(it -> it.erased(member, had.shard(), before)));
    }

    @Override
    public Runnable setAside(Folder folder, DiskImage readable) {
        List<Runnable> checks = listeners.stream()
                .map(it -> it.setAside(requireNonNull(members.get(folder)), readable))
                .toList();
        return () -> checks.forEach(Runnable::run);
    }

    @Override
    public void keepsOwn(Folder folder) {
        listeners.forEach(it -> it.keepsOwn(requireNonNull(members.get(folder))));
    }

    @Override
    public void kept(DiskImage readable) {
        listeners.forEach(it -> it.kept(readable));
    }

    @Override
    public void changed(Folder folder, ShardRecord now, DiskImage before) {
        if (Group.isCatalog(now.shard().group()) || now.state() == ShardState.UNFILLED) {
            return;
        }
        Member member = requireNonNull(members.get(folder));
        store.trace().note(member.node(), () -> "has " + WireCall.brief(now.shard()) + " " + now.state());
        if (now.state() == ShardState.FILLED) {
            listeners.forEach(it -> it.filled(member, now.shard()));
        } else if (now.state() == ShardState.SEALED) {
            listeners.forEach(it -> it.sealed(member, now.shard()));
        } else {
            listeners.forEach(it -> it.erased(member, now.shard(), before));
        }
    }

    private void lookForFences(DiskImage catalog) {
        for (Row row : catalog.rows(Shard.ofCatalog(Group.CATALOG), new HashRange(FENCES, FENCES + 1))) {
            if (!Lines.toMetadata(row).key().startsWith("+")
                    && store.fenceSeen(Tagged.decode(Charter.Fence.class, row.lineValue()))) {
                excuse(all());
            }
        }
    }

    @Override
    public void losing(Folder folder) {
        ofGroup(folder.replica().group()).forEach(Trio::noteDurable);
        of(requireNonNull(members.get(folder))).noteDisks();
    }

    @Override
    public void lost(Folder folder) {
        Member member = requireNonNull(members.get(folder));
        member.voter = null;
        boolean wasWithin = !of(member).isBroken();
        of(member).lost(member);
        if (wasWithin && of(member).isBroken()) {
            store.trace()
                    .note(
                            member.id().site(),
                            () -> "is BEYOND THE LIMIT in "
                                    + WireCall.briefGroup(member.id().group()));
        }
        excuse(all().stream().filter(it -> it.group() == member.id().group()).toList());
    }

    private void excuse(List<Trio> touched) {
        for (Trio trio : touched) {
            if (trio.isBroken()) {
                if (trio.group() == Group.CATALOG && store.isFenced(trio.site())) {
                    abandoned.add(trio.site());
                }

                listeners.forEach(it -> it.isBeyondTheLimit(trio));
            }
        }
    }

    private Stream<Trio> ofGroup(long group) {
        return IntStream.range(0, store.sites().size()).mapToObj(site -> of(group, site));
    }
}
