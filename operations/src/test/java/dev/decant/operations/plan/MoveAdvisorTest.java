package dev.decant.operations.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Placement;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Capacity.Disk;
import dev.decant.protocol.row.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MoveAdvisorTest {
    private static final long GB = 1_000_000_000;

    private final List<TableSurvey.Table> tables = new ArrayList<>();
    private final List<Placement> placements = new ArrayList<>();
    private final Map<String, Disk> disks = new HashMap<>();

    @Test
    void rebalancesByTheSizeOfEachRing() {
        placement("hot", 1000 * GB);
        placement("hot-new", 3000 * GB);
        placement("cold", 9000 * GB);
        for (String name : List.of("a", "b", "c", "d")) {
            table(name, "hot", 64, 10 * GB, 0, 0);
        }

        assertThat(moves(advisor().rebalance())).containsExactly("a hot-new", "b hot-new", "c hot-new");
    }

    @Test
    void aPlacementInOtherSitesNeitherNeedsThisOnesDisksNorHidesThem() {
        placement("hot", 1000 * GB);
        placement("hot-new", 3000 * GB);
        placements.add(new Placement("far@hot", false, false).onlyIn(List.of("west")));
        List.of("a", "b", "c", "d").forEach(name -> table(name, "hot", 64, 200 * GB, 0, 0));

        assertThat(moves(advisor().rebalance())).containsExactly("a hot-new", "b hot-new", "c hot-new");
        assertThat(moves(advisor().drain("hot", Optional.of("far")))).hasSize(4);
    }

    @Test
    void doesNotMoveATableThatWouldOnlyTipTheOtherWay() {
        placement("hot", 1000 * GB);
        placement("hot-new", 1000 * GB);
        table("only", "hot", 64, 10 * GB, 0, 0);

        assertThat(moves(advisor().rebalance())).isEmpty();
    }

    @Test
    void aFewKilobytesDoNotTipALargeTableOver() {
        placement("hot", 1000 * GB);
        placement("hot-new", 1000 * GB);
        table("large", "hot", 64, 10 * GB, 0, 0);
        table("tiny", "hot", 1, 4000, 0, 0);

        assertThat(moves(advisor().rebalance())).containsExactly("tiny hot-new");
    }

    @Test
    void placementsOnOneRingCountAsOne() {
        placement("hot", 1000 * GB);
        placement("more@hot", 1000 * GB);
        table("a", "hot", 64, 10 * GB, 0, 0);
        table("b", "hot", 64, 10 * GB, 0, 0);
        table("c", "hot", 64, 10 * GB, 0, 0);
        table("d", "more@hot", 64, 10 * GB, 0, 0);
        assertThat(moves(advisor().rebalance())).isEmpty();

        placement("hot-new", 1000 * GB);
        assertThat(moves(advisor().rebalance())).containsExactly("a hot-new", "b hot-new");
    }

    @Test
    void aTableThatIsMovingCountsWhereItWillBe() {
        placement("hot", 1000 * GB);
        placement("hot-new", 1000 * GB);
        table("stays", "hot", 64, 10 * GB, 0, 0);
        tables.add(new TableSurvey.Table(
                TableRef.of("leaves", 1),
                new Storage("s", "hot", 1),
                Optional.of(new Storage("t", "hot-new", 1)),
                10 * GB,
                0,
                Duration.ZERO));

        assertThat(moves(advisor().rebalance())).isEmpty();
    }

    @Test
    void splitsWhatIsTooLargeOrTooBusyForItsShards() {
        placement("hot", 1000 * GB);
        table("large", "hot", 2, 64 * GB, 0, 0);
        table("busy", "hot", 1, 1000, 3000, 0);
        table("fine", "hot", 16, GB, 3000, 0);

        assertThat(moves(advisor().splitHot(500))).containsExactly("large 32", "busy 16");
    }

    @Test
    void archivesWhatIsIdleAndFits() {
        placement("hot", 1000 * GB);
        placement("cold", 100 * GB);
        table("fits", "hot", 1, 20 * GB, 0, 40);
        table("no-more", "hot", 1, 10 * GB, 0, 40);
        table("in-use", "hot", 1, GB, 0, 29);
        table("there", "cold", 1, GB, 0, 400);

        PlanProposal proposal = advisor().archive(Duration.ofDays(30), Optional.empty());

        assertThat(moves(proposal)).containsExactly("fits cold");
        assertThat(proposal.toText("b", Duration.ZERO)).contains("# no-more is left out: it would overfill cold");
    }

    @Test
    void anArchiveGetsTablesIfItIsNamedOrThereIsNoOtherAndNeedsLittleDisk() {
        placement("hot", 1000 * GB);
        placements.add(new Placement("attic", false, false).inBucket("main"));
        disks.put("attic", new Disk(0, 100 * GB, 3));
        table("huge", "hot", 1, 1000 * GB, 0, 40);
        disks.put("hot", new Disk(2100 * GB, 1000 * GB, 3));
        table("busy", "attic", 1, GB, 11, 0);
        assertThat(moves(advisor().archive(Duration.ofDays(30), Optional.empty())))
                .containsExactly("huge attic");
        assertThat(moves(advisor().warm(10, Optional.empty()))).containsExactly("busy hot");

        placement("cold", 9000 * GB);
        table("cool", "cold", 1, 100 * GB, 0, 40);
        disks.put("cold", new Disk(130 * GB, 9000 * GB, 3));
        assertThat(moves(advisor().archive(Duration.ofDays(30), Optional.empty())))
                .containsExactly("huge cold");
        assertThat(moves(advisor().drain("hot", Optional.empty()))).containsExactly("huge cold");
        PlanProposal named = advisor().archive(Duration.ofDays(30), Optional.of("attic"));
        assertThat(moves(named)).containsExactly("huge attic", "cool attic");
        assertThat(named.toText("b", Duration.ZERO)).contains("this saves about 2.2 TB of disk in each site");
    }

    @Test
    void drainsIntoItsLikeOrElseAnywhere() {
        placement("hot", 1000 * GB);
        table("a", "hot", 1, GB, 0, 0);
        assertThatThrownBy(() -> advisor().drain("hot", Optional.empty())).isInstanceOf(RequestRefused.class);

        placement("cold", 9000 * GB);
        assertThat(moves(advisor().drain("hot", Optional.empty()))).containsExactly("a cold");

        placement("hot-new", 1000 * GB);
        assertThat(moves(advisor().drain("hot", Optional.empty()))).containsExactly("a hot-new");
    }

    private void placement(String name, long freeBytes) {
        placements.add(new Placement(name, name.equals("cold"), false));
        disks.put(name, new Disk(0, freeBytes, 3));
    }

    private void table(String name, String placement, int shards, long bytes, double rate, int idleDays) {
        tables.add(new TableSurvey.Table(
                TableRef.of(name, 1),
                new Storage(name, placement, shards),
                Optional.empty(),
                bytes,
                rate,
                Duration.ofDays(idleDays)));
    }

    private MoveAdvisor advisor() {
        return new MoveAdvisor(survey());
    }

    /** Through the file, as an operator would get them. */
    private static List<String> moves(PlanProposal proposal) {
        MovePlan plan = MovePlan.parse(proposal.toText("b", Duration.ZERO));
        assertThat(plan.problems()).isEmpty();
        assertThat(plan.moves()).allMatch(move -> move.table().incarnation().isPresent());
        return plan.moves().stream()
                .map(move -> move.table().name() + " "
                        + move.placement().orElseGet(() -> "" + move.shards().orElseThrow()))
                .toList();
    }

    @Test
    void aBusyPrefixIsNamedAndTheShardsAroundItAreSplit() {
        placement("hot", 1000 * GB);
        sampled("one-prefix", 16, 2000, n -> 7);
        sampled("one-shard", 16, 2000, n -> n << 28);
        sampled("spread", 16, 6000, n -> new Random(n * 7919).nextLong() >>> 24);

        PlanProposal proposal = advisor().splitHot(500);

        assertThat(moves(proposal)).containsExactly("one-shard 128");
        assertThat(proposal.leftOut())
                .singleElement()
                .satisfies(it -> assertThat(it.table() + ": " + it.why()).startsWith("one-prefix: one key or prefix"));
    }

    @Test
    void aScopeKeepsAPlanToItsPrefixAndItsBytes() {
        placement("hot", 1000 * GB);
        placement("cold", 1000 * GB);
        table("a:large", "hot", 1, 20 * GB, 0, 40);
        table("a:middle", "hot", 1, 10 * GB, 0, 40);
        table("a:small", "hot", 1, GB, 0, 40);
        table("b", "hot", 1, GB, 0, 40);
        disks.put("hot", new Disk(64 * GB, 1000 * GB, 3));
        PlanScope scope = new PlanScope("a:", 25 * GB, Duration.ZERO, Optional.empty(), Set.of(), Set.of());

        PlanProposal proposal = new MoveAdvisor(survey(), scope).archive(Duration.ofDays(30), Optional.empty());

        assertThat(moves(proposal)).containsExactly("a:large cold", "a:small cold");
        assertThat(proposal.leftOut()).extracting(PlanProposal.LeftOut::table).containsExactly("a:middle");
        assertThat(proposal.toText("b", Duration.ZERO)).contains("this saves about 13.7 GB of disk in each site");
    }

    @Test
    void warmsWhatIsColdAndBusy() {
        placement("hot", 1000 * GB);
        placement("cold", 1000 * GB);
        table("busy", "cold", 1, GB, 11, 0);
        table("quiet", "cold", 1, GB, 10, 0);
        table("there", "hot", 1, GB, 100, 0);

        assertThat(moves(advisor().warm(10, Optional.empty()))).containsExactly("busy hot");
    }

    @Test
    void aRebalanceRetainsNothingOnARingThatIsFull() {
        placement("hot", 1000 * GB);
        placement("hot-new", 1000 * GB);
        List.of("a", "b", "c", "d").forEach(name -> table(name, "hot", 64, 10 * GB, 0, 0));
        assertThat(advisor().rebalance().toText("b", Duration.ZERO))
                .contains("hot-new")
                .doesNotContain("retain");

        disks.put("hot", new Disk(120 * GB, 5 * GB, 3));

        assertThat(MovePlan.parse(advisor().rebalance().toText("b", Duration.ZERO))
                        .moves())
                .isNotEmpty()
                .allMatch(it -> it.retain().isZero());
    }

    private void sampled(String name, int shards, double rate, LongUnaryOperator sample) {
        KeyLoads keys = new KeyLoads();
        LongStream.range(0, 256).forEach(n -> keys.add(sample.applyAsLong(n), rate / 256));
        tables.add(new TableSurvey.Table(
                TableRef.of(name, 1),
                new Storage(name, "hot", shards),
                Optional.empty(),
                1000,
                rate,
                Duration.ZERO,
                Optional.empty(),
                false,
                keys));
    }

    private TableSurvey survey() {
        return new TableSurvey(tables, placements, disks, Map.of(), Map.of(), List.of());
    }
}
