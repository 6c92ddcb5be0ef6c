package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private static final Shard SHARD = Shard.ofCatalog(Group.CATALOG);

    @Test
    void stepsAreBoundedAndHaveEveryRowOnceWithItsOrigin() {
        List<PeerCalls.Changes> page =
                List.of(changes(Origin.AFAR, 7), changes(Origin.REPEATED, 0), changes(Origin.ORIGINAL, 5));

        for (int most : List.of(1, 2, 6, 7, 12, Integer.MAX_VALUE)) {
            List<List<PeerCalls.Changes>> steps = Intake.inSteps(page, most);

            assertThat(steps).allSatisfy(step -> assertThat(rowsOf(step)).hasSizeBetween(1, most));
            assertThat(steps.stream().flatMap(step -> rowsOf(step).stream())).containsExactlyElementsOf(rowsOf(page));
        }
    }

    @Test
    void aBatchWithoutRowsStillHasAStepInWhichToAdoptIt() {
        assertThat(Intake.inSteps(List.of(), 2)).containsExactly(List.of());
    }

    private static PeerCalls.Changes changes(Origin origin, int count) {
        List<Row> rows = IntStream.range(0, count)
                .mapToObj(i -> Row.claiming(new Key(i, "k" + i), 0))
                .toList();
        return new PeerCalls.Changes(SHARD, origin, rows, List.of());
    }

    private static List<String> rowsOf(List<PeerCalls.Changes> changes) {
        return changes.stream()
                .flatMap(some -> some.rows().stream()
                        .map(row -> some.origin() + row.key().text()))
                .toList();
    }
}
