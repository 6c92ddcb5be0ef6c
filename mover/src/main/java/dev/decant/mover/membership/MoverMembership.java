package dev.decant.mover.membership;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.lease.Runs;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The movers of this site, and the passes that they want help with. They share work by rendezvous hashing, which only
 * saves effort: nothing goes wrong while they disagree about who is there.
 */
public final class MoverMembership {

    public static final MetadataPartition PARTITION = Runs.Kind.MOVER.partition();

    private final Limits limits;
    private final String run;
    private final HeartbeatTable runs;
    private final PeriodicTask heartbeats;
    private final Set<RangePass> offered = new LinkedHashSet<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private List<String> members = List.of();
    private List<RangePass> wanted = List.of();
    private long counter;

    public MoverMembership(Ports ports, Limits limits, String run) {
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

    public void offer(RangePass pass) {
        offered.add(pass);
        heartbeats.hurry();
    }

    public void withdraw(RangePass pass) {
        offered.remove(pass);
    }

    /** What the other movers offer. */
    public List<RangePass> wanted() {
        return wanted;
    }

    private CompletableFuture<?> beat() {
        byte[] value = encode(List.copyOf(offered));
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
        wanted = others.stream()
                .flatMap(it -> RecordCodec.read(it.row().value(), in -> in.list(RangePass::read)).stream())
                .toList();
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

    private static byte[] encode(List<RangePass> offered) {
        return RecordCodec.out().list(offered, (out, pass) -> pass.write(out)).seal();
    }
}
