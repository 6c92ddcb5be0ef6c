package dev.decant.operations.plan;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.capacity.DiskBudget;
import dev.decant.mover.capacity.ShardDeal;
import dev.decant.mover.config.Placement;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evens out the machines of one ring, and shrinks the groups that are too large to rebuild, by giving some tables other groups of their
 * placements. It counts each table where it will be,
 * and no copy that is only retained, so a plan that has been applied shows at once.
 */
final class RingBalancer {
    /** It begins if a machine is so far from its share, and goes on until all are much nearer. So a second plan finds nothing to do. */
    private static final double UNEVEN = 0.10;

    private static final double EVEN = 0.04;

    /** A plan must bring the furthest machine so much nearer, or else put so much of the ring's data right. */
    private static final double LEAST_GAIN = 0.03;

    /** How much of what a move copies must go from a group that has too much to one that has too little. The best come first. */
    private static final List<Double> YIELDS = List.of(0.5, 0.25, 0.1, 0.03, 0.03);

    private static final int MOST_ROUNDS = 4;

    /** Over all sites. No table is packed onto machines so closely that one has more of its requests than this, or than before. */
    private static final double BUSY = 500;

    /** These bound the time that a plan takes. */
    private static final int MOST_DEALS = 100_000;

    private static final int EMPTIEST_GROUPS = 64;
    private static final int MOVES_PER_SORTING = 8;

    private static final class Machine {
        final Seating.Host host;
        final int index;
        double bytes;
        double share;
        double incoming;

        Machine(Seating.Host host, int index) {
            this.index = index;
            this.host = host;
        }
    }

    private final TableSurvey survey;
    private final String ring;
    private final PlanProposal proposal;
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final Map<Long, Seating.Seats> groups = new LinkedHashMap<>();
    private final Map<Long, Double> targets = new HashMap<>();
    private final Map<Long, Double> limits = new HashMap<>();
    private final Map<Long, Integer> placementOf = new HashMap<>();
    private final Map<Long, Double> groupBytes = new HashMap<>();
    private final Map<String, List<Seating.Seats>> emptiestFirst = new HashMap<>();
    private final Map<TableSurvey.Table, Storage> chosen = new LinkedHashMap<>();
    private int deals;
    private int unsorted;

    RingBalancer(TableSurvey survey, String ring, PlanProposal proposal) {
        this.survey = survey;
        this.ring = ring;
        this.proposal = proposal;
        List<String> placements =
                survey.seatings().keySet().stream().filter(this::isOnRing).toList();
        for (int i = 0; i < placements.size(); i++) {
            for (Seating.Seats seats :
                    requireNonNull(survey.seatings().get(placements.get(i))).groups()) {
                groups.put(seats.group(), seats);
                placementOf.put(seats.group(), i);
                seats.hosts().forEach(it -> machines.putIfAbsent(it.name(), new Machine(it, machines.size())));
            }
        }
    }

    void evenOut(DiskBudget space) {
        List<String> open = survey.placements().stream()
                .filter(it -> !it.closed())
                .map(Placement::name)
                .filter(this::isOnRing)
                .toList();
        List<TableSurvey.Table> all = survey.largestFirst();
        all.stream().filter(it -> proposal.lineOf(it).isEmpty()).forEach(it -> count(whereIs(it), it.bytes()));
        all.forEach(table -> proposal.lineOf(table)
                .filter(it -> isOnRing(it.to().placement()))
                .ifPresent(this::welcome));
        List<TableSurvey.Table> here = all.stream()
                .filter(it -> chosen.containsKey(it) || proposal.lineOf(it).isEmpty())
                .toList();
        List<TableSurvey.Table> movable = here.stream()
                .filter(it -> it.bytes() > 0
                        && proposal.mayMove(it)
                        && open.contains(whereIs(it).placement()))
                .toList();
        shareOut();
        open.forEach(it -> limits.putAll(GroupLimits.of(
                requireNonNull(survey.seatings().get(it)).groups(),
                seats -> groupBytes.getOrDefault(seats.group(), 0.0))));
        long tooLarge = groupsThatAreTooLarge();
        long stillTooLarge = tooLarge;
        double unevenBefore = unevenness();
        double unevenAfter = unevenBefore;
        double after = furthest();
        Map<TableSurvey.Table, Storage> kept = new LinkedHashMap<>(chosen);
        // A later round is what a second plan would do, and is kept on less.
        for (int round = 0;
                round < MOST_ROUNDS && after > (round == 0 ? UNEVEN : EVEN) && deals < MOST_DEALS;
                round++) {
            double misplaced = misplaced();
            aim(here);
            double now = approach(movable, space);
            if (Math.max(after - now, misplaced - misplaced()) < (round == 0 ? LEAST_GAIN : LEAST_GAIN / 4)
                    && deals < MOST_DEALS) {
                break;
            }
            after = now;
            unevenAfter = unevenness();
            stillTooLarge = groupsThatAreTooLarge();
            kept = new LinkedHashMap<>(chosen);
        }
        kept.forEach((table, to) -> proposal.add(new PlanProposal.Line(
                table,
                to,
                proposal.lineOf(table)
                        .map(PlanProposal.Line::why)
                        .orElse(tooLarge > 0 ? "to smaller groups" : "to emptier nodes"))));
        if (tooLarge > 0) {
            proposal.note(
                    "%d groups of ring %s are too large to be rebuilt in an hour and without a spare node, and after this plan %d"
                                    .formatted(tooLarge, ring, stillTooLarge)
                            + (stillTooLarge == 0
                                    ? ""
                                    : kept.isEmpty()
                                            ? ": to do better, split its largest tables, or make room"
                                            : ": plan again once the old copies are purged"));
        }
        if (unevenBefore > UNEVEN) {
            proposal.note("the nodes of ring %s are up to %.0f%% from their shares, and after this plan %.0f%%"
                            .formatted(ring, 100 * unevenBefore, 100 * unevenAfter)
                    + (unevenAfter <= UNEVEN
                            ? ""
                            : deals < MOST_DEALS
                                    ? ": to do better, split its largest tables, or make room"
                                    : ": plan again then"));
        }
    }

    /** A table that the plan brings from another ring gets its groups here too, or a second plan might find them uneven. */
    private void welcome(PlanProposal.Line line) {
        Storage dealt = deal(line.table(), line.to());
        chosen.put(line.table(), dealt);
        unsorted++;
        count(dealt, line.table().bytes());
        promise(dealt, line.table().bytes());
    }

    private Storage whereIs(TableSurvey.Table table) {
        return chosen.getOrDefault(table, table.movingTo().orElse(table.primary()));
    }

    private void aim(List<TableSurvey.Table> tables) {
        Map<Long, Double> largestShards = new HashMap<>();
        for (TableSurvey.Table table : tables) {
            Storage storage = whereIs(table);
            storage.runs()
                    .forEach(it ->
                            largestShards.merge(it.group(), (double) table.bytes() / storage.shards(), Math::max));
        }
        List<Seating.Seats> all = List.copyOf(groups.values());
        double[] solved = GroupTargets.solve(
                all.stream()
                        .map(seats -> new GroupTargets.Part(
                                requireNonNull(placementOf.get(seats.group())),
                                seats.hosts().stream()
                                        .mapToInt(it -> machineOf(it).index)
                                        .toArray(),
                                groupBytes.getOrDefault(seats.group(), 0.0),
                                largestShards.getOrDefault(seats.group(), 0.0),
                                mostFor(seats)))
                        .toList(),
                machines.values().stream().mapToDouble(it -> it.share).toArray());
        IntStream.range(0, solved.length).forEach(it -> targets.put(all.get(it).group(), solved[it]));
        emptiestFirst.clear();
    }

    private double mostFor(Seating.Seats seats) {
        double limit = limits.getOrDefault(seats.group(), Double.MAX_VALUE);
        return seats.hosts().stream().allMatch(it -> it.hasRoomFor(0))
                ? limit
                : Math.min(limit, groupBytes.getOrDefault(seats.group(), 0.0));
    }

    /** Gives how far the furthest machine then is from its share. */
    private double approach(List<TableSurvey.Table> movable, DiskBudget space) {
        double now = furthest();
        for (double yield : YIELDS) {
            for (TableSurvey.Table table : movable) {
                if (now > EVEN && deals < MOST_DEALS && improve(table, yield, space)) {
                    now = furthest();
                }
            }
        }
        return now;
    }

    /** A table that moves already costs no more if it goes elsewhere. */
    private boolean improve(TableSurvey.Table table, double yield, DiskBudget space) {
        boolean moves = chosen.containsKey(table);
        Storage from = whereIs(table);
        Map<Long, Double> change = new LinkedHashMap<>();
        forEachRun(from, -table.bytes(), (seats, part) -> change.merge(seats.group(), part, Double::sum));
        double least = (moves ? LEAST_GAIN / 10 : yield) * table.bytes();
        if (gain(change) <= least || (!moves && space.room(from.placement()) < table.bytes())) {
            return false;
        }
        count(from, -table.bytes());
        promise(from, moves ? -table.bytes() : 0);
        Storage dealt = deal(table, from);
        forEachRun(dealt, table.bytes(), (seats, part) -> change.merge(seats.group(), part, Double::sum));
        boolean isBetter = gain(change) > least
                && spread(dealt, table.bytes()).entrySet().stream()
                        .allMatch(it -> it.getKey().host.hasRoomFor(it.getKey().incoming + it.getValue()));
        Storage to = isBetter ? dealt : from;
        unsorted += isBetter ? 1 : 0;
        count(to, table.bytes());
        if (to.equals(table.primary())) {
            chosen.remove(table);
        } else {
            chosen.put(table, to);
            promise(to, table.bytes());
            space.promise(to.placement(), moves ? 0 : table.bytes());
        }
        return isBetter;
    }

    private double gain(Map<Long, Double> change) {
        return change.entrySet().stream()
                .mapToDouble(
                        it -> Math.max(0, surplusOf(it.getKey())) - Math.max(0, surplusOf(it.getKey()) + it.getValue()))
                .sum();
    }

    private double surplusOf(long group) {
        return groupBytes.getOrDefault(group, 0.0) - targets.getOrDefault(group, 0.0);
    }

    private Storage deal(TableSurvey.Table table, Storage shape) {
        double mostShare = Math.max(
                BUSY / Math.max(1, table.requestsPerSecond()),
                spread(shape, 1).values().stream().mapToDouble(it -> it).max().orElse(0));
        return shape.withRuns(ShardDeal.of(shape.shards(), candidatesFor(shape), (deal, seats) -> {
            int rank = 0;
            for (Seating.Host host : seats.hosts()) {
                double share = deal.nextShareOf(host);
                rank = Math.max(
                        rank,
                        !host.hasRoomFor(machineOf(host).incoming + share * table.bytes())
                                ? 2
                                : share > mostShare ? 1 : 0);
            }
            return new ShardDeal.Cost(
                    rank, surplusOf(seats.group()) + deal.turnsOf(seats) * deal.step() * table.bytes());
        }));
    }

    private List<Seating.Seats> candidatesFor(Storage shape) {
        deals++;
        if (unsorted >= MOVES_PER_SORTING) {
            unsorted = 0;
            emptiestFirst.clear();
        }
        List<Seating.Seats> sorted = emptiestFirst.computeIfAbsent(
                shape.placement(),
                name -> requireNonNull(survey.seatings().get(name)).groups().stream()
                        .sorted(Comparator.comparingDouble(it -> surplusOf(it.group())))
                        .toList());
        Map<Long, Seating.Seats> some = new LinkedHashMap<>();
        Stream.concat(
                        shape.runs().stream().map(it -> groups.get(it.group())).filter(Objects::nonNull),
                        sorted.stream().limit(Math.max(EMPTIEST_GROUPS, shape.shards())))
                .forEach(it -> some.put(it.group(), it));
        return List.copyOf(some.values());
    }

    /** What each machine has of so many bytes in that storage. */
    private Map<Machine, Double> spread(Storage storage, long bytes) {
        Map<Machine, Double> spread = new LinkedHashMap<>();
        forEachRun(
                storage,
                bytes,
                (seats, part) -> seats.hosts().forEach(it -> spread.merge(machineOf(it), part, Double::sum)));
        return spread;
    }

    private void forEachRun(Storage storage, long bytes, ObjDoubleConsumer<Seating.Seats> visitor) {
        for (int run = 0; run < storage.runs().size(); run++) {
            Seating.Seats seats = groups.get(storage.runs().get(run).group());
            if (seats != null) {
                visitor.accept(seats, (double) bytes * storage.shardsInRun(run) / storage.shards());
            }
        }
    }

    private void count(Storage storage, long bytes) {
        forEachRun(storage, bytes, (seats, part) -> {
            groupBytes.merge(seats.group(), part, Double::sum);
            seats.hosts().forEach(it -> machineOf(it).bytes += part);
        });
    }

    private void promise(Storage storage, long bytes) {
        spread(storage, bytes).forEach((machine, part) -> machine.incoming += part);
    }

    /** Each site's bytes, by the sizes of its disks. */
    private void shareOut() {
        for (List<Machine> site : machines.values().stream()
                .collect(Collectors.groupingBy(it -> it.host.site()))
                .values()) {
            double fill = site.stream().mapToDouble(it -> it.bytes).sum()
                    / site.stream().mapToDouble(it -> it.host.capacity()).sum();
            site.forEach(it -> it.share = fill * it.host.capacity());
        }
    }

    /** How far the furthest machine is from its share, or the largest group above its limit. */
    private double furthest() {
        return Math.max(unevenness(), excesses().max().orElse(0));
    }

    /** What each group has beyond its limit, as a part of that. */
    private DoubleStream excesses() {
        return limits.entrySet().stream()
                .mapToDouble(it -> groupBytes.getOrDefault(it.getKey(), 0.0) / it.getValue() - 1);
    }

    private long groupsThatAreTooLarge() {
        return excesses().filter(it -> it > UNEVEN).count();
    }

    private double unevenness() {
        return machines.values().stream()
                .mapToDouble(it -> Math.abs(it.bytes - it.share) / Math.max(1, it.share))
                .max()
                .orElse(0);
    }

    /** The part of the ring's bytes that is beyond a machine's share, and the part that is beyond a group's limit. */
    private double misplaced() {
        double inGroups = limits.entrySet().stream()
                        .mapToDouble(it -> Math.max(0, groupBytes.getOrDefault(it.getKey(), 0.0) - it.getValue()))
                        .sum()
                / Math.max(1, groupBytes.values().stream().mapToDouble(it -> it).sum());
        return inGroups
                + machines.values().stream()
                                .mapToDouble(it -> Math.max(0, it.bytes - it.share))
                                .sum()
                        / machines.values().stream().mapToDouble(it -> it.share).sum();
    }

    private Machine machineOf(Seating.Host host) {
        return requireNonNull(machines.get(host.name()));
    }

    /** An archive's tables are left out, as their bytes are not on its machines. */
    private boolean isOnRing(String placement) {
        return PlacementName.parse(placement).ring().equals(ring)
                && survey.seatings().containsKey(placement)
                && !survey.placement(placement).isArchive();
    }
}
