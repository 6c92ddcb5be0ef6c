package dev.decant.mover.membership;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.lease.Runs;
import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The movers of this site, and the passes that they want help with. They share work by rendezvous hashing, which only
 * saves effort: nothing goes wrong while they disagree about who is there.
 */
public final class MoverMembership {

    public static final MetadataPartition PARTITION = Runs.Kind.MOVER.partition();

    /** @param priority of the move that the pass is for */
    public record Offer(RangePass pass, Optional<Integer> priority) {}

    /** @param highest the priority of the foremost move that the mover is copying */
    private record Beat(List<Offer> offers, Optional<Integer> highest) {}

    private final Limits limits;
    private final ClusterLevel level;
    private final String run;
    private final HeartbeatTable runs;
    private final PeriodicTask heartbeats;
    private final Map<RangePass, Offer> offered = new LinkedHashMap<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private List<String> members = List.of();
    private List<Offer> wanted = List.of();
    private Supplier<Optional<Integer>> ownHighest = Optional::empty;
    private Optional<Integer> othersHighest = Optional.empty();
    private long counter;

    public MoverMembership(Ports ports, Limits limits, ClusterLevel level, String run) {
        this.level = level;
        this.limits = limits;
        this.run = run;
        this.runs = new HeartbeatTable(ports, limits, PARTITION);
        this.heartbeats = new PeriodicTask(ports, limits::moverBeat, this::beat);
    }

    public PeriodicTask routine() {
        return heartbeats;
    }

    /** Lets the others take over at once. */
    public CompletableFuture<Void> leave() {
        return runs.erase(run, counter);
    }

    /** False for everything until this mover has seen who else is there. */
    public boolean owns(String work) {
        String owner = null;
        long best = Long.MIN_VALUE;
        for (String member : members) {
            long score = mix(((long) member.hashCode() << 32) + work.hashCode());
            if (score >= best) {
                best = score;
                owner = member;
            }
        }
        return HeartbeatTable.nameOf(run).equals(owner);
    }

    public int size() {
        return Math.max(1, members.size());
    }

    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    public void offer(Offer offer) {
        offered.put(offer.pass, offer);
        heartbeats.hurry();
    }

    public void withdraw(RangePass pass) {
        offered.remove(pass);
    }

    /** What the other movers offer. */
    public List<Offer> wanted() {
        return wanted;
    }

    /** Has each heartbeat tell the highest priority among the moves that this mover is copying. */
    public void tellHighest(Supplier<Optional<Integer>> priority) {
        ownHighest = priority;
    }

    /** The highest that the other movers have told. */
    public Optional<Integer> othersHighest() {
        return othersHighest;
    }

    private CompletableFuture<?> beat() {
        byte[] value =
                encode(new Beat(List.copyOf(offered.values()), ownHighest.get()), level.hasReached(FormatLevel.V5));
        return runs.write(run, ++counter, value)
                .thenCompose(written -> runs.read())
                .thenCompose(seen -> {
                    meet(seen.stream()
                            .filter(it -> it.still().compareTo(limits.moverSilence()) < 0
                                    && !it.row().key().equals(run))
                            .toList());
                    return runs.eraseDead(seen);
                });
    }

    private void meet(List<HeartbeatTable.Seen> others) {
        List<Beat> beats = others.stream()
                .map(it -> RecordCodec.read(it.row().value(), MoverMembership::decode))
                .toList();
        wanted = beats.stream().flatMap(it -> it.offers.stream()).toList();
        othersHighest = beats.stream().flatMap(it -> it.highest.stream()).max(Integer::compare);
        List<String> now = Stream.concat(
                        Stream.of(run), others.stream().map(it -> it.row().key()))
                .map(HeartbeatTable::nameOf)
                .distinct()
                .sorted()
                .toList();
        if (!now.equals(members)) {
            members = now;
            listeners.forEach(Runnable::run);
        }
    }

    /** The finalizer of SplitMix64. */
    private static long mix(long seed) {
        long bits = (seed ^ (seed >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }

    /** The priorities follow the passes, since earlier releases know only those. */
    private static byte[] encode(Beat beat, boolean tellsPriorities) {
        RecordCodec.Out record = RecordCodec.out().list(beat.offers, (out, offer) -> offer.pass.write(out));
        if (tellsPriorities && (beat.highest.isPresent() || !beat.offers.isEmpty())) {
            record.optional(beat.highest, (out, it) -> out.number(it));
            beat.offers.forEach(offer -> record.optional(offer.priority, (out, it) -> out.number(it)));
        }
        return record.seal();
    }

    private static Beat decode(RecordCodec.In in) {
        List<RangePass> passes = in.list(RangePass::read);
        boolean hasPriorities = in.hasMore();
        Supplier<Optional<Integer>> priority =
                () -> hasPriorities ? in.optional(it -> (int) it.number()) : Optional.empty();
        Optional<Integer> highest = priority.get();
        List<Offer> offers = new ArrayList<>();
        passes.forEach(pass -> offers.add(new Offer(pass, priority.get())));
        return new Beat(offers, highest);
    }
}
