package dev.decant.sim.store;

import dev.decant.sim.machine.EventQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A partition or a storage on all its replicas: sorted keys, and for each what every replica holds. */
@SuppressWarnings("ReferenceEquality") // newer() answers with one of its arguments
final class Partition<K extends Comparable<K>, V> {
    static final long NEVER = Long.MAX_VALUE;

    record Cell<K, V>(K key, V value, long stamp, long expiresAt) {}

    /** What some replicas hold together, and the writes that would make each of them hold all of it. */
    record Found<K, V>(List<Cell<K, V>> cells, List<IntConsumer> repairs) {}

    /** Told of each cell that reaches some replicas, with the site that sent it, or {@link #BY_FILE}. */
    interface Arrivals<K> {
        void reached(int replicas, K key, int sender);
    }

    static final int BY_FILE = -1;

    private final class Erasure {
        final K first;
        final K last;
        final long stamp;
        final long forgetAt;
        int holders;

        Erasure(K first, K last, long stamp, long forgetAt) {
            this.first = first;
            this.last = last;
            this.stamp = stamp;
            this.forgetAt = forgetAt;
        }

        boolean hides(Cell<K, V> cell) {
            return cell.stamp <= stamp && first.compareTo(cell.key) <= 0 && last.compareTo(cell.key) >= 0;
        }
    }

    private final EventQueue timeline;
    private final int home;
    private final Comparator<V> tieBreak;
    private final NavigableMap<K, Cell<K, V>[]> copies = new TreeMap<>();
    private final List<Erasure> erasures = new ArrayList<>();

    /** Each replica whose node was replaced, in order. */
    private final List<Integer> replacements = new ArrayList<>();

    private long nextForgetting = NEVER;
    private Arrivals<K> arrivals = (replicas, key, sender) -> {};

    Partition(EventQueue timeline, int home, Comparator<V> tieBreak) {
        this.timeline = timeline;
        this.home = home;
        this.tieBreak = tieBreak;
    }

    /** The replicas that are meant to hold it. */
    int home() {
        return home;
    }

    /** A write that has yet to land. It takes the replicas that it lands on. */
    IntConsumer writing(Cell<K, V> cell, int sender) {
        return replicas -> put(replicas, cell, sender);
    }

    void onArrival(Arrivals<K> listener) {
        arrivals = listener;
    }

    IntConsumer erasing(K first, K last, long stamp, long forgetAt) {
        Erasure erasure = new Erasure(first, last, stamp, forgetAt);
        return replicas -> erase(replicas, erasure);
    }

    @SuppressWarnings("unchecked")
    void put(int replicas, Cell<K, V> cell, int sender) {
        forgetOldErasures();
        int open = replicas;
        for (Erasure erasure : erasures) {
            if (erasure.hides(cell)) {
                open &= ~erasure.holders;
            }
        }
        if (open == 0) {
            return;
        }
        int reachedNewly = 0;
        Cell<K, V>[] held = copies.computeIfAbsent(cell.key, key -> (Cell<K, V>[]) new Cell<?, ?>[Replicas.MOST]);
        for (; open != 0; open &= open - 1) {
            int replica = Integer.numberOfTrailingZeros(open);
            Cell<K, V> kept = newer(live(held[replica]), cell);
            // Files tell as little as the contract allows.
            reachedNewly |= sender != BY_FILE || kept != held[replica] ? 1 << replica : 0;
            held[replica] = kept;
        }
        arrivals.reached(reachedNewly, cell.key, sender);
    }

    private void erase(int replicas, Erasure erasure) {
        if (erasure.holders == 0) {
            erasures.add(erasure);
        }
        erasure.holders |= replicas;
        nextForgetting = Math.min(nextForgetting, erasure.forgetAt);
        if (erasure.first.compareTo(erasure.last) > 0) {
            return;
        }
        copies.subMap(erasure.first, true, erasure.last, true).values().removeIf(held -> {
            boolean isGone = true;
            for (int replica = 0; replica < held.length; replica++) {
                if (held[replica] != null && (replicas >> replica & 1) == 1 && erasure.hides(held[replica])) {
                    held[replica] = null;
                }
                isGone &= held[replica] == null;
            }
            return isGone;
        });
    }

    private void forgetOldErasures() {
        if (timeline.now() >= nextForgetting) {
            erasures.removeIf(erasure -> erasure.forgetAt <= timeline.now());
            nextForgetting = NEVER;
            erasures.forEach(erasure -> nextForgetting = Math.min(nextForgetting, erasure.forgetAt));
        }
    }

    /** The first cells from {@code from} (or from just after it) and below {@code to}. Null is no bound. */
    Found<K, V> read(int replicas, @Nullable K from, boolean inclusive, @Nullable K to, int limit, int reader) {
        forgetOldErasures();
        List<Cell<K, V>> cells = new ArrayList<>();
        List<IntConsumer> repairs = new ArrayList<>();
        List<Erasure> disputed = new ArrayList<>();
        for (Erasure erasure : erasures) {
            if ((erasure.holders & replicas) != 0 && (erasure.holders & replicas) != replicas) {
                disputed.add(erasure);
                repairs.add(lacking -> erase(lacking, erasure));
            }
        }
        for (Map.Entry<K, Cell<K, V>[]> entry : (from == null ? copies : copies.tailMap(from, inclusive)).entrySet()) {
            if (cells.size() >= limit || (to != null && entry.getKey().compareTo(to) >= 0)) {
                break;
            }
            Cell<K, V> newest = newest(entry.getValue(), replicas);
            if (newest != null && (disputed.isEmpty() || disputed.stream().noneMatch(e -> e.hides(newest)))) {
                cells.add(newest);
                // As in Cassandra, a replica that has the cell is not sent it, and so does not log it again.
                int lacking = lacking(entry.getValue(), replicas, newest);
                if (lacking != 0) {
                    int replacedBefore = replacements.size();
                    repairs.add(reached -> {
                        put(reached & lacking, newest, reader);
                        // A real node waits out the reads that are under way before it pulls, and so gets their
                        // repairs.
                        put(reached & ~lacking & replacedSince(replacedBefore), newest, BY_FILE);
                    });
                }
            }
        }
        return new Found<>(cells, repairs);
    }

    List<Cell<K, V>> cells(int replicas) {
        return read(replicas, null, true, null, Integer.MAX_VALUE, BY_FILE).cells;
    }

    /** Gives each of the targets all that any of the sources has. */
    void repair(int sources, int targets) {
        for (Erasure erasure : List.copyOf(erasures)) {
            if ((erasure.holders & sources) != 0 && (erasure.holders & targets) != targets) {
                erase(targets, erasure);
            }
        }
        cells(sources).forEach(cell -> put(targets, cell, BY_FILE));
    }

    /** The replica loses all that it has, and pulls from the others. */
    void replace(int replica, int others) {
        replacements.add(replica);
        wipe(replica);
        repair(others, replica);
    }

    private int replacedSince(int count) {
        return replacements.stream().skip(count).reduce(0, (some, more) -> some | more);
    }

    void wipe(int replica) {
        erasures.forEach(erasure -> erasure.holders &= ~replica);
        erasures.removeIf(erasure -> erasure.holders == 0);
        copies.values().forEach(held -> held[Integer.numberOfTrailingZeros(replica)] = null);
    }

    /** What the least informed quorum of the site holds, or null. Every read there returns at least this. */
    @Nullable
    Cell<K, V> assured(int site, K key) {
        Cell<K, V>[] held = copies.get(key);
        if (held == null) {
            return null;
        }
        Cell<K, V> least = newest(held, Replicas.allBut(site, 0));
        for (int left = 1; left < Replicas.PER_SITE; left++) {
            Cell<K, V> other = newest(held, Replicas.allBut(site, left));
            least = newer(least, other) == least ? other : least;
        }
        return least;
    }

    private @Nullable Cell<K, V> newest(Cell<K, V>[] held, int replicas) {
        Cell<K, V> newest = null;
        for (int rest = replicas; rest != 0; rest &= rest - 1) {
            Cell<K, V> own = held[Integer.numberOfTrailingZeros(rest)];
            newest = own == newest ? newest : newer(newest, live(own));
        }
        return newest;
    }

    private int lacking(Cell<K, V>[] held, int replicas, Cell<K, V> cell) {
        int lacking = 0;
        for (int rest = replicas; rest != 0; rest &= rest - 1) {
            Cell<K, V> own = held[Integer.numberOfTrailingZeros(rest)];
            if (newer(own, cell) != own) {
                lacking |= Integer.lowestOneBit(rest);
            }
        }
        return lacking;
    }

    private @Nullable Cell<K, V> live(Cell<K, V> cell) {
        return cell == null || cell.expiresAt <= timeline.now() ? null : cell;
    }

    /** Of equal cells, the first. */
    @Nullable
    Cell<K, V> newer(@Nullable Cell<K, V> first, @Nullable Cell<K, V> second) {
        if (first == second || first == null || second == null) {
            return first == null ? second : first;
        }
        int order = Long.compare(first.stamp, second.stamp);
        order = order != 0 ? order : tieBreak.compare(first.value, second.value);
        order = order != 0 ? order : Long.compare(first.expiresAt, second.expiresAt);
        return order >= 0 ? first : second;
    }

    static <V> Comparator<V> byBytes(Function<V, byte[]> bytes) {
        return (first, second) -> Arrays.compareUnsigned(bytes.apply(first), bytes.apply(second));
    }
}
