package dev.decant.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AncestryTest {
    static LongStream seeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void throughSplitsAndMergesEachCopyAccountsForItsSourceAndStaysSmall(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<ShardRecord> sources = List.of(filled(0, HashRange.ALL, Lineage.NONE));
        for (int move = 1; move <= 30; move++) {
            int shards = 1 << random.nextInt(4);
            List<ShardRecord> targets = new ArrayList<>();
            for (int i = 0; i < shards; i++) {
                Shard target = shard(move, HashRange.slice(i, shards));
                Lineage lineage = Lineage.NONE;
                for (ShardRecord source : sources) {
                    HashRange shared = source.shard().range().within(target.range());
                    Lineage mark = source.mark(LogVector.of(random.nextInt(3), 1 + random.nextInt(9)));
                    Lineage given =
                            Ancestry.handedOn(source.shard(), mark, target).within(shared);
                    assertThat(given.covers(Ancestry.summaryOf(source).within(shared)))
                            .isTrue();
                    assertThat(mark.raise(Ancestry.summaryOf(source)).covers(given))
                            .isTrue();
                    lineage = lineage.raise(given);
                }
                assertThat(lineage.parts()).hasSizeLessThanOrEqualTo(4 * 8);
                ShardRecord made = filled(move, target.range(), lineage);
                assertThat(made.provenance().orElseThrow().source()).isEqualTo(id(move - 1));
                targets.add(made);
            }
            sources = targets;
        }
    }

    @Test
    void aSourceReplicaWhoseFillBroughtMoreLongAgoIsNotAccountedFor() {
        ShardRecord builder = sourceWith(LogVector.of(1, 5));
        ShardRecord other = sourceWith(LogVector.of(1, 6));

        Lineage given = handedOn(builder);

        assertThat(given.of(id(0))).isEqualTo(LogVector.EMPTY);
        assertThat(given.covers(Ancestry.summaryOf(builder))).isTrue();
        assertThat(given.covers(Ancestry.summaryOf(other))).isFalse();
        assertThat(given.covers(handedOn(other))).isFalse();
    }

    @Test
    void sitesAgreeInTheNamesUnlessOneHadReopenedAShard() {
        Lineage here = handedOn(sourceWith(LogVector.of(1, 5)));

        assertThat(handedOn(sourceWith(LogVector.of(2, 9))).hashesByStorage()).isEqualTo(here.hashesByStorage());
        assertThat(handedOn(sourceWith(LogVector.EMPTY)).hashesByStorage()).isNotEqualTo(here.hashesByStorage());
    }

    @Test
    void aShardThatIsFilledAnewLearnsWhatItHadOfItsOwnLogs() {
        ShardRecord source = sourceWith(LogVector.of(1, 5));

        Lineage given = Ancestry.handedOn(source.shard(), source.mark(LogVector.of(3, 3)), shard(0, HashRange.ALL));

        assertThat(given.of(id(0))).isEqualTo(LogVector.of(1, 5));
    }

    private static Lineage handedOn(ShardRecord source) {
        return Ancestry.handedOn(source.shard(), source.mark(LogVector.of(3, 3)), shard(3, HashRange.ALL));
    }

    private static ShardRecord sourceWith(LogVector ofFirstStorage) {
        return filled(
                2, HashRange.ALL, Lineage.NONE.raise(id(0), ofFirstStorage).raise(id(1), LogVector.of(2, 2)));
    }

    private static ShardRecord filled(int storage, HashRange range, Lineage lineage) {
        return new ShardRecord(shard(storage, range), ShardState.FILLED, "t", lineage, LogVector.EMPTY);
    }

    private static Shard shard(int storage, HashRange range) {
        return new Shard(7, id(storage), range);
    }

    private static String id(int storage) {
        return "%032x".formatted(storage);
    }
}
