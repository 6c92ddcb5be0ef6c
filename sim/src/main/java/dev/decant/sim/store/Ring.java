package dev.decant.sim.store;

import dev.decant.sim.machine.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The storage nodes of the catalog or of one placement, in all sites, and the faults that they take. */
public final class Ring {
    public enum Health {
        UP,
        /** Answers reads, and refuses writes. */
        FULL,
        DEAD
    }

    private final String name;
    private final boolean offersBulk;
    private final Health[] health;
    private final boolean[] shut;
    private final int[] avoided;
    private final long[] lagNanos;
    private final boolean[][] fenced;
    private final NodeLogs logs = new NodeLogs();
    private final List<Partition<?, ?>> partitions = new ArrayList<>();

    Ring(String name, boolean offersBulk, int sites) {
        this.name = name;
        this.offersBulk = offersBulk;
        health = new Health[sites];
        shut = new boolean[sites];
        avoided = new int[sites];
        lagNanos = new long[sites];
        fenced = new boolean[sites][sites];
        recover();
    }

    public void setHealth(int site, Health newHealth) {
        health[site] = newHealth;
    }

    /** The site's nodes answer nothing while they catch up, whatever their health. */
    public void setShut(int site, boolean isShut) {
        shut[site] = isShut;
    }

    public boolean isOpenEverywhere() {
        return IntStream.range(0, shut.length).noneMatch(site -> shut[site]);
    }

    /** What other sites write from now on takes this much longer to reach the site. */
    public void setLag(int site, long nanos) {
        lagNanos[site] = nanos;
    }

    /** Reads turn to the replica that they have avoided, and meet whatever only it holds. */
    public void turnReads(int site) {
        avoided[site] = (avoided[site] + 1) % Replicas.PER_SITE;
    }

    /** A node loses its disk, and catches up from its site's other two before it answers again. */
    public void replaceNode(int site, int index) {
        logs.restart(site, index);
        partitions.forEach(partition -> partition.replace(Replicas.one(site, index), Replicas.allBut(site, index)));
    }

    /** Every replica of the site loses its rows, and no node notices: as when files rot. */
    public void wipe(int site) {
        for (int index = 0; index < Replicas.PER_SITE; index++) {
            int replica = Replicas.one(site, index);
            partitions.forEach(partition -> partition.wipe(replica));
        }
    }

    /** The store's own repair, which Decant may not count on: afterwards every replica has all that any had on its side of the fences. */
    public void repair() {
        for (int site = 0; site < fenced.length; site++) {
            int sources = 0;
            for (int other = 0; other < fenced.length; other++) {
                sources |= fences(site, other) || fences(other, site) ? 0 : Replicas.ofSite(other);
            }
            for (Partition<?, ?> partition : partitions) {
                partition.repair(partition.home() & sources, partition.home() & Replicas.ofSite(site));
            }
        }
    }

    void fence(int by, int against) {
        fenced[by][against] = true;
    }

    boolean fences(int by, int against) {
        return fenced[by][against];
    }

    void recover() {
        Arrays.fill(health, Health.UP);
        Arrays.fill(lagNanos, 0);
        logs.recover();
    }

    public NodeLogs logs() {
        return logs;
    }

    public boolean offersBulk() {
        return offersBulk;
    }

    Health health(int site) {
        return shut[site] ? Health.DEAD : health[site];
    }

    long lagNanos(int site) {
        return lagNanos[site];
    }

    int avoidedReplica(int site) {
        return Replicas.one(site, avoided[site]);
    }

    /** Like the real one, the store keeps asking the same two replicas, so that a write on the third can hide for long. */
    int quorum(int site, SeededRandom random, double wander) {
        return Replicas.allBut(site, random.chance(wander) ? random.nextInt(Replicas.PER_SITE) : avoided[site]);
    }

    <P extends Partition<?, ?>> P hold(P partition) {
        partitions.add(partition);
        return partition;
    }

    @Override
    public String toString() {
        return name;
    }
}
