package dev.decant.mover.capacity;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Chooses the groups of a new storage. It leaves out those with a machine that lacks room, uses as many machines and groups as there
 * are shards, and gives more to the emptier and the idler.
 *
 * <p>It draws lots by those weights, and does not just take the best. New tables are empty, and hundreds of servers choose at once,
 * so the best group would stay the best until it had all of them.
 */
public final class GroupChooser {
    /** Differences well below these are noise. */
    private static final double FEW_BYTES = 16 << 20;

    private static final double FEW_ROWS_PER_SECOND = 200;
    private static final double MOST_FOR_EMPTINESS = 4;
    private static final double MOST_FOR_IDLENESS = 2;
    private static final double IF_SILENT = 0.25;

    /** Of a placement with more groups than this, and three for each run, only so many are looked at. */
    private static final int SAMPLE = 256;

    private final double meanFill;
    private final double meanLoad;
    private final double meanGroupBytes;

    private GroupChooser(Seating seating) {

        List<Seating.Host> hosts = seating.groups().stream()
                .flatMap(it -> it.hosts().stream())
                .distinct()
                .toList();
        meanFill = hosts.stream().mapToDouble(Seating.Host::usedBytes).sum()
                / hosts.stream().mapToDouble(Seating.Host::capacity).sum();
        meanLoad = hosts.stream()
                .mapToDouble(Seating.Host::rowsPerSecond)
                .average()
                .orElse(0);
        meanGroupBytes = seating.groups().stream()
                .mapToDouble(Seating.Seats::bytes)
                .average()
                .orElse(0);
    }

    /**
     * @param bytes what the table has now
     * @param isSplit whether it is to be spread evenly. The machines that it is on look full and busy because of the table itself
     */
    public static Storage seat(Storage storage, Seating seating, long bytes, boolean isSplit, RandomGenerator random) {
        if (!seating.isMeasured()) {
            return storage.spreadOver(
                    seating.groups().stream().map(Seating.Seats::group).toList());
        }
        Seating some = sample(seating, SAMPLE + 3 * Math.min(storage.shards(), Storage.MOST_RUNS), random);
        GroupChooser chooser = new GroupChooser(some);
        Map<Long, Lot> lots = new HashMap<>();
        some.groups().forEach(it -> lots.put(it.group(), new Lot(chooser.weightOf(it, isSplit), random.nextDouble())));
        return storage.withRuns(ShardDeal.of(
                storage.shards(),
                some.groups(),
                (deal, seats) -> requireNonNull(lots.get(seats.group())).cost(deal, seats, bytes)));
    }

    /** Weighing thousands of groups would hold the loop for each table. Where few have room, it weighs all. */
    private static Seating sample(Seating seating, int size, RandomGenerator random) {
        if (seating.groups().size() <= size) {
            return seating;
        }
        List<Seating.Seats> left = new ArrayList<>(seating.groups());
        List<Seating.Seats> roomy = new ArrayList<>();
        while (roomy.size() < size && !left.isEmpty()) {
            Collections.swap(left, random.nextInt(left.size()), left.size() - 1);
            Seating.Seats drawn = left.remove(left.size() - 1);
            if (drawn.hosts().stream().allMatch(it -> it.hasRoomFor(0))) {
                roomy.add(drawn);
            }
        }
        return roomy.size() < size ? seating : new Seating(roomy, true);
    }

    private record Lot(double weight, double draw) {
        ShardDeal.Cost cost(ShardDeal deal, Seating.Seats seats, long bytes) {
            int tightness = 0;
            double shared = 0;
            for (Seating.Host host : seats.hosts()) {
                double more = bytes * deal.nextShareOf(host);
                tightness = Math.max(tightness, host.hasRoomFor(more) ? 0 : host.takes(more) ? 1 : 2);
                shared += (double) deal.turnsOf(host) / seats.hosts().size();
            }
            int use = deal.turnsOf(seats) > 0 ? 2 : shared > 0 ? 1 : 0;
            return new ShardDeal.Cost(3 * tightness + use, ((deal.turnsOf(seats) + shared) / 2 + draw) / weight);
        }
    }

    /** By the harmonic mean of its machines', so that the weakest counts most. */
    private double weightOf(Seating.Seats seats, boolean isSplit) {
        double ofHosts = 1
                / seats.hosts().stream()
                        .mapToDouble(it -> 1 / weightOf(it, isSplit))
                        .average()
                        .orElse(1);
        // A replica moves as a whole, so machines can be even only if groups are.
        return isSplit
                ? ofHosts
                : ofHosts * Math.sqrt(favour(seats.bytes(), meanGroupBytes, FEW_BYTES, MOST_FOR_EMPTINESS));
    }

    private double weightOf(Seating.Host host, boolean isSplit) {
        double weight = host.capacity() * (host.hasAnswered() ? 1 : IF_SILENT);
        return isSplit
                ? weight
                : weight
                        * favour(host.usedBytes(), meanFill * host.capacity(), FEW_BYTES, MOST_FOR_EMPTINESS)
                        * favour(host.rowsPerSecond(), meanLoad, FEW_ROWS_PER_SECOND, MOST_FOR_IDLENESS);
    }

    private static double favour(long own, double usual, double noise, double most) {
        return Math.max(1 / most, Math.min(most, (usual + noise) / (own + noise)));
    }
}
