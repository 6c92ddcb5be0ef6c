package dev.decant.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.KeySpan;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StoredPiecesTest {
    private record Load(HashRange range, boolean hasProof, boolean isStored) {}

    @Property(seed = "1")
    void aPieceIsProvenExactlyIfItIsStoredAndNoOtherLoadHasTouchedItsSpan(@ForAll long seed) {
        Random random = new Random(seed);
        List<Load> loads = Stream.generate(() -> random.nextInt(30))
                .map(from -> new Load(
                        new HashRange(from, from + 1 + random.nextInt(5)),
                        random.nextInt(5) > 0,
                        random.nextInt(5) > 0))
                .limit(8)
                .toList();
        StoredPieces pieces = new StoredPieces();
        for (int i = 0; i < loads.size(); i++) {
            long id = loads.get(i).hasProof ? i + 1 : StoredPieces.UNPROVEN;
            pieces.begin(KeySpan.of(loads.get(i).range), id);
            if (loads.get(i).isStored) {
                pieces.hasStored(id);
            }
        }

        for (int i = 0; i < loads.size(); i++) {
            Load own = loads.get(i);
            long touching = loads.stream()
                    .filter(it -> !it.range.within(own.range).isEmpty())
                    .count();
            assertThat(pieces.areProven(List.of(i + 1L))).isEqualTo(own.hasProof && own.isStored && touching == 1);
        }
        assertThat(pieces.areProven(List.of(StoredPieces.UNPROVEN))).isFalse();
    }
}
