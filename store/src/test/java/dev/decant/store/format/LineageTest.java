package dev.decant.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.HashRange;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class LineageTest {
    private static final List<String> STORAGES = List.of("a", "b");
    private static final int HASHES = 6;

    @Provide
    Arbitrary<HashRange> ranges() {
        return Combinators.combine(
                        Arbitraries.longs().between(0, HASHES - 1),
                        Arbitraries.longs().between(0, HASHES - 1))
                .as((one, other) -> new HashRange(Math.min(one, other), Math.max(one, other) + 1));
    }

    @Provide
    Arbitrary<Lineage> lineages() {
        return Combinators.combine(
                        Arbitraries.of(STORAGES),
                        Arbitraries.longs().between(1, 2),
                        Arbitraries.longs().between(0, 3),
                        ranges())
                .as((storage, log, position, range) ->
                        Lineage.NONE.raise(storage, LogVector.of(log, position)).within(range))
                .list()
                .ofMaxSize(5)
                .map(parts -> parts.stream().reduce(Lineage.NONE, Lineage::raise));
    }

    @Property(seed = "1")
    void itIsRaisedLoweredAndCutHashByHash(
            @ForAll("lineages") Lineage one, @ForAll("lineages") Lineage other, @ForAll("ranges") HashRange range) {
        for (String storage : STORAGES) {
            for (long hash = 0; hash < HASHES; hash++) {
                LogVector own = at(one, storage, hash);
                assertThat(at(one.raise(other), storage, hash)).isEqualTo(own.raise(at(other, storage, hash)));
                assertThat(at(one.lower(other), storage, hash)).isEqualTo(own.lower(at(other, storage, hash)));
                assertThat(at(one.within(range), storage, hash))
                        .isEqualTo(range.contains(hash) ? own : LogVector.EMPTY);
            }
            assertThat(LongStream.range(range.from(), range.to())
                            .mapToObj(hash -> at(one, storage, hash))
                            .reduce(LogVector::lower))
                    .contains(one.of(storage, range));
        }
    }

    /** Replicas compare digests of their lineages. */
    @Property(seed = "1")
    void oneMeaningHasOneForm(@ForAll("lineages") Lineage one, @ForAll("lineages") Lineage other) {
        assertThat(one.raise(other)).isEqualTo(other.raise(one));
        assertThat(one.raise(one.lower(other))).isEqualTo(one);
        assertThat(one.covers(other)).isEqualTo(one.raise(other).equals(one));
        assertThat(Tagged.decode(Lineage.class, Tagged.encode(one))).isEqualTo(one);
    }

    private static LogVector at(Lineage lineage, String storage, long hash) {
        return lineage.of(storage, new HashRange(hash, hash + 1));
    }
}
