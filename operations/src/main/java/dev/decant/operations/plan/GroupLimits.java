package dev.decant.operations.plan;

import dev.decant.protocol.port.Seating;
import dev.decant.store.catalog.GroupSizes;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** How much each group of a placement may hold, if its replicas are to be rebuilt soon, and on disks that are in use. */
final class GroupLimits {
    /** Where the groups cannot all be small enough, they may differ by this much, so that machines can still be even. */
    private static final double SLACK = 1.05;

    /** With fewer replicas on a machine, no choice of groups makes them small. */
    private static final int FEWEST_ON_A_MACHINE = 4;

    private GroupLimits() {}

    /** By the group's id. It is empty if the placement has too few groups. */
    static Map<Long, Double> of(List<Seating.Seats> groups, ToDoubleFunction<Seating.Seats> bytes) {
        List<String> seats = groups.stream()
                .flatMap(it -> it.hosts().stream())
                .map(Seating.Host::name)
                .toList();
        if (seats.size() < FEWEST_ON_A_MACHINE * seats.stream().distinct().count()) {
            return Map.of();
        }
        double stretch = Math.max(
                1,
                SLACK
                        * groups.stream().mapToDouble(bytes).sum()
                        / groups.stream().mapToDouble(GroupLimits::largest).sum());
        return groups.stream()
                .filter(it -> !it.hosts().isEmpty())
                .collect(Collectors.toMap(Seating.Seats::group, it -> stretch * largest(it)));
    }

    private static double largest(Seating.Seats seats) {
        return GroupSizes.largestReplica(
                seats.hosts().stream().mapToLong(Seating.Host::capacity).min().orElse(0));
    }
}
