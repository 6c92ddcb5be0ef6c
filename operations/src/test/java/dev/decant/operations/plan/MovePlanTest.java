package dev.decant.operations.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MovePlanTest {
    private static final TableRef REVIEWS = TableRef.of("reviews", 2);

    @Test
    void readsEveryWordAndStoresIt() {
        MovePlan plan = MovePlan.parse("""
                # a comment
                batch spring

                reviews placement=cold shards=256 retain=1h hold=true priority=-3 id=%s # why
                batch shards=2
                """.formatted(REVIEWS.id()));

        assertThat(plan.problems()).isEmpty();
        assertThat(plan.name()).isEqualTo("spring");
        assertThat(plan.moves())
                .containsExactly(
                        new MovePlan.Move(
                                4, REVIEWS, Optional.of("cold"), Optional.of(256), Duration.ofHours(1), true, -3),
                        new MovePlan.Move(
                                5,
                                TableRef.named("batch"),
                                Optional.empty(),
                                Optional.of(2),
                                Duration.ofHours(24),
                                false,
                                0));
        MovePlan.Move bound = plan.moves().get(0);
        assertThat(RecordCodec.read(bound.write(RecordCodec.out()).seal(), MovePlan.Move::read))
                .isEqualTo(bound);
    }

    @Test
    void namesEveryBadLine() {
        MovePlan plan = MovePlan.parse("""
                good shards=4
                a
                B shards=4
                c shards=3
                d shards=131072
                e shards=4 shards=8
                f shard=4
                g shards=4 retain=soon
                h shards=4 hold=yes
                i shards=4 priority=10
                good placement=cold
                batch No
                j shards=4 id=0000000000000001
                """);

        assertThat(plan.moves()).extracting(move -> move.table().name()).containsExactly("good");
        assertThat(plan.problems())
                .extracting(MovePlan.Problem::line)
                .containsExactly(2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13);
    }

    @Test
    void isNamedAfterItsMovesAlone() {
        String name = MovePlan.parse("a shards=4").name();

        assertThat(MovePlan.parse("# note\r\n  a\tshards=4 retain=1d # again\r\n")
                        .name())
                .isEqualTo(name);
        assertThat(MovePlan.parse("a shards=8").name()).isNotEqualTo(name);
    }

    @Test
    void stopsAtTooManyLinesWhetherGoodOrBad() {
        assertThatThrownBy(() -> MovePlan.parse("x\n".repeat(100_001))).hasMessageContaining("at most");
        assertThat(MovePlan.parse("# note\n".repeat(200_000) + "a shards=2").moves())
                .hasSize(1);
        assertThat(MovePlan.parse("a shards=2" + " x".repeat(100)).problems()).hasSize(1);
    }

    @Property
    void takesAnyText(@ForAll String text) {
        MovePlan plan = MovePlan.parse(text);

        assertThat(plan.name()).matches(MovePlan.NAME);
    }

    @Test
    void namesACharacterThatCannotBeSeen() {
        assertThat(MovePlan.parse("a\u00a0shards=4 # \u00e9").problems().get(0).message())
                .contains("U+00A0 (NO-BREAK SPACE)");
    }

    @Test
    void aByteOrderMarkChangesNothing() {
        String plan = "# Split it.\r\nreviews shards=4\r\n";

        assertThat(MovePlan.parse("\ufeff" + plan)).isEqualTo(MovePlan.parse(plan));
    }

    @Test
    void readsTheGroupsOfALine() {
        MovePlan plan = MovePlan.parse("a groups=0000000000000a:3,0000000000000b:1");
        assertThat(plan.moves().get(0).runs()).containsExactly(new Storage.Run(0, 10), new Storage.Run(3, 11));
        assertThat(plan.moves().get(0).shards()).contains(4);
        assertThat(plan.name()).isNotEqualTo(MovePlan.parse("a shards=4").name());
        assertThat(List.of(
                        "",
                        "a:4",
                        "0000000000000a:3",
                        "0000000000000a:0",
                        "0000000000000a:4,",
                        "0000000000000a:4 shards=8",
                        "0000000000000a:1,".repeat(2047) + "0000000000000a:1"))
                .allSatisfy(bad ->
                        assertThat(MovePlan.parse("a groups=" + bad).problems()).hasSize(1));
    }
}
