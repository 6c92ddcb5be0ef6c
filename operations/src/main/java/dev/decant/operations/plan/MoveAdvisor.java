package dev.decant.operations.plan;

import static java.util.Comparator.comparingDouble;

import dev.decant.mover.capacity.DiskBudget;
import dev.decant.mover.capacity.HumanUnits;
import dev.decant.mover.config.Placement;
import dev.decant.operations.plan.TableSurvey.Table;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a survey into one proposal. It leaves moving tables alone, and proposes nothing that would overfill a ring. */
public final class MoveAdvisor {
    /** Placements within this share of their fair load are left as they are. */
    private static final double BALANCED = 0.05;

    private final TableSurvey survey;
    private final DiskBudget space;
    private final DiskBudget spaceBefore;
    private final Map<String, Set<Long>> crampedGroups = new HashMap<>();
    private final Map<String, Long> bytesByRing = new HashMap<>();
    private final PlanScope scope;
    private final PlanProposal proposal;

    public MoveAdvisor(TableSurvey survey) {
        this(survey, PlanScope.ALL);
    }

    public MoveAdvisor(TableSurvey survey, PlanScope scope) {
        this.scope = scope;
        this.proposal = new PlanProposal(survey, scope);
        this.survey = survey;
        this.space = new DiskBudget(survey.placements(), survey.disks());
        this.spaceBefore = new DiskBudget(survey.placements(), survey.disks());
        survey.tables()
                .forEach(table -> count(table.movingTo().orElse(table.primary()).placement(), table.bytes()));
    }

    /**
     * Evens out the rings of the placements that are alike, by their disks, and then the machines of each ring. To change a table's
     * profile is to archive it, and only an operator changes its sites. An archive's tables take next to nothing of the disks.
     */
    public PlanProposal rebalance() {
        for (List<String> peers : survey.placements().stream()
                .filter(it -> !it.closed() && !it.isArchive())
                .map(one -> open(one::isLike))
                .filter(it -> !it.isEmpty())
                .distinct()
                .toList()) {
            if (peers.size() == 1) {
                proposal.note("%s is the only %s placement%s, so it has none to share with"
                        .formatted(
                                peers.get(0),
                                placement(peers.get(0)).profile(),
                                placement(peers.get(0)).sites().isEmpty() ? "" : " in its sites"));
            } else if (oneOfEachRing(peers).size() == 1) {
                proposal.note("%s share the disks of ring %s, so no move between them would free any"
                        .formatted(
                                String.join(
                                        " and ",
                                        peers.stream()
                                                .map(PlacementName::shorten)
                                                .toList()),
                                ringOf(peers.get(0))));
            } else {
                rebalance(peers);
            }
        }
        survey.seatings().keySet().stream()
                .map(MoveAdvisor::ringOf)
                .distinct()
                .forEach(ring -> new RingBalancer(survey, ring, proposal).evenOut(space));
        proposal.freeAtOnce(this::isCramped);
        return proposal;
    }

    /** Whether its ring, or a machine of one of its groups, has used up its spare room. */
    private boolean isCramped(Storage storage) {
        Set<Long> groups = crampedGroups.computeIfAbsent(
                storage.placement(),
                placement -> Stream.ofNullable(survey.seatings().get(placement))
                        .flatMap(it -> it.groups().stream())
                        .filter(seats -> seats.hosts().stream().anyMatch(it -> !it.hasRoomFor(0)))
                        .map(Seating.Seats::group)
                        .collect(Collectors.toSet()));
        return spaceBefore.room(storage.placement()) == 0
                || storage.runs().stream().anyMatch(it -> groups.contains(it.group()));
    }

    /**
     * The largest tables first, for the fewest moves. A move must leave its destination clearly emptier than its source
     * was, or it would only take the excess elsewhere, and a few more writes would call for the move back.
     */
    private void rebalance(List<String> peers) {
        List<String> oneOfEachRing = oneOfEachRing(peers);
        double fair = oneOfEachRing.stream().mapToDouble(this::load).sum()
                / oneOfEachRing.stream().mapToDouble(this::capacity).sum();
        for (Table table :
                largestFirst(it -> it.bytes() > 0 && peers.contains(it.primary().placement()))) {
            String from = table.primary().placement();
            String to = emptiest(peers).orElseThrow();
            double afterwards = (load(to) + table.bytes()) / capacity(to);
            if (load(from) / capacity(from) > Math.max(fair, afterwards) + BALANCED * fair) {
                propose(
                        table,
                        to,
                        table.primary().shards(),
                        from + " is fuller than " + to,
                        MoveReason.misplaced(table.primary()));
            }
        }
    }

    private static List<String> oneOfEachRing(List<String> placements) {
        Map<String, String> byRing = new TreeMap<>();
        placements.forEach(placement -> byRing.putIfAbsent(ringOf(placement), placement));
        return List.copyOf(byRing.values());
    }

    /** @param rate the most requests a second that a shard may have */
    public PlanProposal splitHot(long rate) {
        for (Table table : largestFirst(any -> true)) {
            int shards = table.primary().shards();
            ShardNeed need = ShardNeed.of(
                    table.primary(), table.bytes(), table.requestsPerSecond(), table.keys(), (double) rate);
            if (need.shards() > shards && placementOf(table).closed()) {
                proposal.leaveOut(table, "its placement is closed, so drain that first");
            } else if (need.shards() > shards) {
                String why = "%d shards of %s each, the busiest with %.0f requests/s"
                        .formatted(shards, HumanUnits.bytes(table.bytes() / shards), need.busiest());
                propose(
                        table,
                        table.primary().placement(),
                        need.shards(),
                        why,
                        new MoveReason(MoveReason.Kind.HOT, rate));
            } else if (need.unsplittable() > 0) {
                proposal.leaveOut(
                        table,
                        "one key or prefix, or a few, take %.0f requests/s, which more shards cannot spread. See: decant top keys %s"
                                .formatted(need.unsplittable(), table.name()));
            }
        }
        return proposal;
    }

    /** Brings back the tables on cold placements and archives that have over so many requests a second. */
    public PlanProposal warm(long rate, Optional<String> to) {
        Optional<String> named = to.map(this::requireOpen);
        for (Table table : largestFirst(it -> placementOf(it).cold()
                && it.requestsPerSecond() > rate
                && !named.equals(Optional.of(it.primary().placement())))) {
            proposeProfile(
                    table,
                    named,
                    false,
                    "%.0f requests/s".formatted(table.requestsPerSecond()),
                    new MoveReason(MoveReason.Kind.USED, rate));
        }
        return proposal;
    }

    public PlanProposal archive(Duration idle, Optional<String> to) {
        Optional<String> named = to.map(this::requireOpen);
        boolean isToBucket =
                named.filter(it -> survey.placement(it).isArchive()).isPresent();
        Predicate<Table> archived =
                table -> named.equals(Optional.of(table.primary().placement()))
                        || (isToBucket
                                ? placementOf(table).isArchive()
                                : placementOf(table).cold());
        if (!survey.silentSites().isEmpty()) {
            proposal.note("no table counts as idle, as there is no word from the servers of "
                    + String.join(", ", survey.silentSites()));
        }
        for (Table table : largestFirst(archived.negate().and(it -> it.idle().compareTo(idle) >= 0))) {
            proposeProfile(
                    table,
                    named,
                    true,
                    "idle for " + HumanUnits.roughly(table.idle()),
                    new MoveReason(MoveReason.Kind.IDLE, idle.toMillis()));
        }
        return proposal;
    }

    private void proposeProfile(Table table, Optional<String> named, boolean cold, String why, MoveReason reason) {
        List<String> targets = named.map(List::of)
                .orElseGet(() -> onNodesIfAny(open(it -> it.cold() == cold && it.hasSitesOf(placementOf(table)))));
        if (targets.isEmpty() && !open(it -> it.cold() == cold).isEmpty()) {
            proposal.leaveOut(table, "no " + (cold ? "cold" : "hot") + " placement is in the same sites");
        } else {
            proposeAny(table, targets, why, reason);
        }
    }

    /** An archive answers ten times more slowly, so it gets tables only if it is named, or there is no other. */
    private List<String> onNodesIfAny(List<String> placements) {
        List<String> onNodes = placements.stream()
                .filter(it -> !survey.placement(it).isArchive())
                .toList();
        return onNodes.isEmpty() ? placements : onNodes;
    }

    /** To placements in the same sites, and of the same profile where there are any. */
    public PlanProposal drain(String name, Optional<String> to) {
        Placement drained = placement(name);
        if (to.map(this::placement).equals(Optional.of(drained))) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID, "invalid-placement", "a placement cannot be drained into itself");
        }
        List<String> alike = open(it -> !it.equals(drained) && it.isLike(drained));
        List<String> targets = to.map(this::requireOpen)
                .map(List::of)
                .orElseGet(() -> alike.isEmpty()
                        ? onNodesIfAny(open(it -> !it.equals(drained) && it.hasSitesOf(drained)))
                        : alike);
        for (Table table : largestFirst(it -> placementOf(it).isCalled(name))) {
            proposeAny(table, targets, "from " + name, MoveReason.misplaced(table.primary()));
        }
        survey.placements().stream()
                .filter(it -> it.isCalled(name))
                .flatMap(it -> survey.deletedTablesIn(it.name()).stream())
                .forEach(it -> proposal.note(name + " cannot be removed yet: " + it));
        return proposal;
    }

    private List<Table> largestFirst(Predicate<Table> wanted) {
        Map<Boolean, List<Table>> byLoss = survey.largestFirst().stream()
                .filter(wanted.and(scope::covers))
                .collect(Collectors.groupingBy(
                        it -> survey.lost().contains(it.primary().placement())));
        byLoss.getOrDefault(true, List.of()).forEach(it -> proposal.leaveOut(it, "all of its sites are retired"));
        return byLoss.getOrDefault(false, List.of());
    }

    private void proposeAny(Table table, List<String> targets, String why, MoveReason reason) {
        List<String> roomy = targets.stream()
                .filter(it -> space.room(it) >= table.bytes() && !scope.down().contains(it))
                .toList();
        String to = emptiest(roomy.isEmpty() ? targets : roomy)
                .orElseThrow(() -> new RequestRefused(
                        RequestRefused.Kind.CONFLICT,
                        "no-destination",
                        "there is no placement to move to: add or name one"));
        propose(table, to, table.primary().shards(), why, reason);
    }

    private void propose(Table table, String to, int shards, String why, MoveReason reason) {
        Optional<String> objection = scope.objectionTo(table).or(() -> space.objection(to, table.bytes()));
        objection.ifPresent(it -> proposal.leaveOut(table, it));
        if (objection.isEmpty()
                && proposal.add(new PlanProposal.Line(table, new Storage("", to, shards), why, reason))) {
            space.promise(to, table.bytes());
            count(table.primary().placement(), -table.bytes());
            count(to, table.bytes());
        }
    }

    private Optional<String> emptiest(List<String> placements) {
        return placements.stream().min(comparingDouble(name -> load(name) / capacity(name)));
    }

    /** The bytes of all tables on the placement's ring, once the moves that are under way or proposed have ended. */
    private double load(String placement) {
        return bytesByRing.getOrDefault(ringOf(placement), 0L).doubleValue();
    }

    private void count(String placement, long bytes) {
        bytesByRing.merge(ringOf(placement), survey.placement(placement).bytesOnANode(bytes), Long::sum);
    }

    private static String ringOf(String placement) {
        return PlacementName.parse(placement).ring();
    }

    /** Unless every ring reports its disks, all are taken to be alike. */
    private double capacity(String placement) {
        return space.capacity(placement).isEmpty()
                        || survey.placements().stream()
                                .anyMatch(it ->
                                        it.sites().isEmpty() && !survey.disks().containsKey(it.name()))
                ? 1
                : space.capacity(placement).orElseThrow();
    }

    private List<String> open(Predicate<Placement> wanted) {
        return survey.placements().stream()
                .filter(placement ->
                        !placement.closed() && !survey.lost().contains(placement.name()) && wanted.test(placement))
                .map(Placement::name)
                .toList();
    }

    private String requireOpen(String name) {
        if (placement(name).closed()) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID, "invalid-placement", "placement " + name + " is closed to tables");
        }
        return placement(name).name();
    }

    private Placement placementOf(Table table) {
        return survey.placement(table.primary().placement());
    }

    private Placement placement(String name) {
        return survey.placements().stream()
                .filter(placement -> placement.isCalled(name))
                .min(Comparator.comparing(Placement::closed))
                .orElseThrow(() -> new RequestRefused(
                        RequestRefused.Kind.INVALID,
                        "invalid-placement",
                        "there is no placement " + name + "; there are " + open(any -> true)));
    }
}
