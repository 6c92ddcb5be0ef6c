package dev.decant.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.support.RecordCodec;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class StorageTest {
    @Property(seed = "1", tries = 200)
    void runsTileTheHashesOverDistinctGroupsAndOutliveTheirEncoding(
            @ForAll @IntRange(max = 16) int bits, @ForAll @IntRange(min = 1, max = 3000) int groups, @ForAll long id) {
        Storage storage = new Storage("%032x".formatted(id), "hot", 1 << bits)
                .spreadOver(LongStream.range(0, groups).boxed().toList());

        assertThat(storage.runs())
                .hasSize(Math.min(Storage.MOST_RUNS, Math.min(groups, 1 << bits)))
                .extracting(Storage.Run::group)
                .doesNotHaveDuplicates();
        long next = 0;
        for (int run = 0; run < storage.runs().size(); run++) {
            HashRange range = storage.rangeOfRun(run);
            assertThat(range.from()).isEqualTo(next);
            assertThat(storage.runOf(range.from()))
                    .isEqualTo(storage.runOf(range.to() - 1))
                    .isEqualTo(run);
            next = range.to();
        }
        assertThat(next).isEqualTo(HashRange.ALL.to());
        assertThat(RecordCodec.read(RecordCodec.out().storage(storage).seal(), RecordCodec.In::storage))
                .isEqualTo(storage);
    }
}
