package dev.decant.operations.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Placement;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RingBalancerTest {
    private static final long GB = 1_000_000_000;

    private final List<Seating.Seats> groups = new ArrayList<>();
    private final List<TableSurvey.Table> tables = new ArrayList<>();

    @Test
    void evensOutUnequalDisksAndThenProposesNothing() {
        group(host("a", 1000), host("b", 1000), host("c", 1000));
        group(host("d", 3000), host("e", 3000), host("f", 3000));
        IntStream.range(0, 40).forEach(it -> table("t" + it, 8, (1 + it % 5) * GB, 0, 0));

        assertThat(applyPlan()).isBetween(10, 35);
        assertThat(shareOf(1)).isBetween(0.73, 0.77);
        assertThat(applyPlan()).isZero();
    }

    @Test
    void aSecondPlanProposesNothingOnAnyRing() {
        int planned = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            groups.clear();
            tables.clear();
            List<Seating.Host> hosts = IntStream.range(0, 4 + random.nextInt(9))
                    .mapToObj(it -> host("n" + it, 100_000L * (1 + random.nextInt(2))))
                    .toList();
            IntStream.range(0, hosts.size())
                    .forEach(it -> group(
                            hosts.get(it), hosts.get((it + 1) % hosts.size()), hosts.get((it + 2) % hosts.size())));
            for (int left = 1 + random.nextInt(60); left > 0; left--) {
                table(
                        "t" + left,
                        1 << random.nextInt(7),
                        (long) (GB * Math.exp(4 * random.nextDouble())),
                        0,
                        random.nextInt(3));
            }
            planned += applyPlan() > 0 ? 1 : 0;
            assertThat(applyPlan()).as("seed %d", seed).isZero();
        }
        assertThat(planned).isGreaterThan(280);
    }

    @Test
    void evensOutGroupsThatOverlapDifferentlyInEachSite() {
        for (String seats : List.of("456 456", "123 123", "567 567", "234 134", "123 723", "756 457", "471 162")) {
            group(IntStream.of(0, 1, 2, 4, 5, 6)
                    .mapToObj(it ->
                            new Seating.Host(it / 4 + "-" + seats.charAt(it), "site" + it / 4, 0, 10_000 * GB, 0, true))
                    .toArray(Seating.Host[]::new));
        }
        IntStream.range(0, 24).forEach(it -> table("t" + it, 16, (13 + it) * GB, 0, 0));

        applyPlan();

        Map<String, Double> shares = new HashMap<>();
        groups.forEach(seats ->
                seats.hosts().forEach(it -> shares.merge(it.name(), shareOf(seats.group()) * 7 / 3, Double::sum)));
        assertThat(shares.values()).hasSize(14).allSatisfy(it -> assertThat(it).isBetween(0.95, 1.05));
        assertThat(applyPlan()).isZero();
    }

    /** The machines are even all along: each has two replicas of 2 TB, and six empty ones that the ring has just been given. */
    @Test
    void shrinksGroupsThatAreTooLargeToRebuild() {
        int machines = 60;
        Random random = new Random(1);
        List<Seating.Host> hosts = new ArrayList<>(IntStream.range(0, machines)
                .mapToObj(it -> new Seating.Host("n" + it, "east", 4000 * GB, 1400 * GB, 0, true))
                .toList());
        for (int replica = 0; replica < 8; replica++) {
            for (int first = 0; first < machines; first += 3) {
                group(hosts.get(first), hosts.get(first + 1), hosts.get(first + 2));
            }
            Collections.shuffle(hosts, random);
        }
        int old = 2 * machines / 3;
        for (int i = 0; i < 100 * old; i++) {
            table("t" + i, 8, 20 * GB, 0, i % old, (i + 1 + i / old % (old - 1)) % old);
        }

        int plans = 0;
        int moves = 0;
        for (int moved = applyPlan(); moved > 0; moved = applyPlan()) {
            moves += moved;
            assertThat(++plans).isLessThan(12);
        }

        assertThat(groups).allMatch(it -> shareOf(it.group()) * old * 2000 < 600);
        assertThat(moves).as("three quarters have to move").isLessThan(85 * old);
    }

    @Test
    void givesNothingToANodeThatLacksRoom() {
        group(host("a", 1000), host("b", 1000), host("c", 1000));
        group(host("d", 1000), host("e", 1000), new Seating.Host("f", "east", 900 * GB, 100 * GB, 0, true));
        group(host("g", 1000), host("h", 1000), host("i", 1000));
        IntStream.range(0, 30).forEach(it -> table("t" + it, 4, GB, 0, 0));

        applyPlan();

        assertThat(shareOf(1)).isZero();
        assertThat(shareOf(2)).isGreaterThan(0.3);
    }

    @Test
    void keepsABusyTableSpread() {
        group(host("a", 1000), host("b", 1000), host("c", 1000));
        group(host("d", 1000), host("e", 1000), host("f", 1000));
        table("lump", 1, 100 * GB, 0, 0);
        table("busy", 16, 50 * GB, 10_000, 0, 1);

        assertThat(applyPlan()).isZero();
    }

    @Test
    void takesNoTableOutOfItsSites() {
        List<Placement> placements = List.of(
                new Placement("hot", false, false).onlyIn(List.of("east")),
                new Placement("other", false, false),
                new Placement("cold", true, false));
        IntStream.range(0, 4).forEach(it -> table("t" + it, 1, GB, 0, 0));
        TableSurvey survey = new TableSurvey(tables, placements, Map.of(), Map.of(), Map.of(), List.of());

        assertThat(new MoveAdvisor(survey).rebalance().moves()).isZero();
        assertThat(new MoveAdvisor(survey)
                        .archive(Duration.ZERO, Optional.empty())
                        .moves())
                .isZero();
        assertThatThrownBy(() -> new MoveAdvisor(survey).drain("hot", Optional.empty()))
                .isInstanceOf(RequestRefused.class);
        assertThat(new MoveAdvisor(survey).drain("hot", Optional.of("other")).moves())
                .isEqualTo(4);
    }

    /** Through the file, as an operator would. */
    private int applyPlan() {
        TableSurvey survey = new TableSurvey(
                tables,
                List.of(new Placement("hot", false, false)),
                Map.of(),
                Map.of(),
                Map.of("hot", new Seating(groups, true)),
                List.of());
        MovePlan plan = MovePlan.parse(new MoveAdvisor(survey).rebalance().toText("b", Duration.ZERO));
        assertThat(plan.problems()).isEmpty();
        plan.moves()
                .forEach(move -> tables.replaceAll(it -> it.ref().equals(move.table())
                        ? new TableSurvey.Table(
                                it.ref(),
                                it.primary().withRuns(move.runs()),
                                Optional.empty(),
                                it.bytes(),
                                it.requestsPerSecond(),
                                it.idle())
                        : it));
        return plan.moves().size();
    }

    private double shareOf(long group) {
        return tables.stream()
                        .mapToDouble(table -> IntStream.range(
                                        0, table.primary().runs().size())
                                .filter(run -> table.primary().runs().get(run).group() == group)
                                .mapToDouble(run -> (double) table.bytes()
                                        * table.primary().shardsInRun(run)
                                        / table.primary().shards())
                                .sum())
                        .sum()
                / tables.stream().mapToLong(TableSurvey.Table::bytes).sum();
    }

    private static Seating.Host host(String name, long gigabytes) {
        return new Seating.Host(name, "east", 0, gigabytes * GB, 0, true);
    }

    private void group(Seating.Host... hosts) {
        groups.add(new Seating.Seats(groups.size(), 0, List.of(hosts)));
    }

    private void table(String name, int shards, long bytes, double rate, long... on) {
        Storage storage = new Storage(name, "hot", shards)
                .spreadOver(LongStream.of(on).boxed().toList());
        tables.add(new TableSurvey.Table(TableRef.of(name, 1), storage, Optional.empty(), bytes, rate, Duration.ZERO));
    }
}
