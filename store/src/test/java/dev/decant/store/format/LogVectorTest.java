package dev.decant.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class LogVectorTest {
    @Property(seed = "1")
    void itActsAsAPositionForEveryLog(@ForAll("positions") List<Long> a, @ForAll("positions") List<Long> b) {
        assertThat(vector(a).raise(vector(b))).isEqualTo(vector(zip(a, b, Math::max)));
        assertThat(vector(a).lower(vector(b))).isEqualTo(vector(zip(a, b, Math::min)));
        assertThat(vector(a).covers(vector(b))).isEqualTo(zip(a, b, Math::max).equals(a));
    }

    @Property(seed = "2")
    void aLineageKeepsItsStoragesApart(@ForAll("positions") List<Long> a, @ForAll("positions") List<Long> b) {
        Lineage one = Lineage.NONE.raise("x", vector(a));
        Lineage other = Lineage.NONE.raise("y", vector(b));

        assertThat(one.covers(other)).isEqualTo(vector(b).isEmpty());
        assertThat(one.lower(other)).isEqualTo(Lineage.NONE);
        assertThat(one.raise(other).lower(other)).isEqualTo(other);
    }

    @Provide
    Arbitrary<List<Long>> positions() {
        return Arbitraries.longs().between(0, 3).list().ofSize(4);
    }

    private static List<Long> zip(List<Long> a, List<Long> b, BinaryOperator<Long> choose) {
        return IntStream.range(0, a.size())
                .mapToObj(i -> choose.apply(a.get(i), b.get(i)))
                .toList();
    }

    private static LogVector vector(List<Long> positions) {
        return IntStream.range(0, positions.size())
                .mapToObj(i -> LogVector.of(2 - i, positions.get(i)))
                .reduce(LogVector.EMPTY, LogVector::raise);
    }
}
