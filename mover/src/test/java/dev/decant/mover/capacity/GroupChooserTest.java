package dev.decant.mover.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupChooserTest {
    private static final long GB = 1_000_000_000;

    private final Random random = new Random(1);

    @Test
    void smallTablesPreferTheEmptierAndTheIdlerButDoNotAllGoThere() {
        assertThat(shareOfSecond(seating(host("a", 500, 0), host("b", 200, 0)))).isBetween(0.7, 0.95);
        assertThat(shareOfSecond(seating(host("a", 200, 9000), host("b", 200, 1000))))
                .isBetween(0.7, 0.95);
        assertThat(shareOfSecond(seating(host("a", 200, 0), host("b", 201, 0)))).isBetween(0.45, 0.55);
    }

    @Test
    void aFullNodeGetsNothingWhileAnotherHasRoom() {
        assertThat(seat(64, seating(host("a", 990, 0), host("b", 600, 0)), GB, false)
                        .runs())
                .containsExactly(new Storage.Run(0, 1));
    }

    @Test
    void aLargeTableIsDealtSoThatItFits() {
        Storage dealt = seat(64, seating(host("a", 800, 0), host("b", 200, 0)), 640 * GB, true);

        assertThat(dealt.shardsInRun(0)).isEqualTo(5);
    }

    @Test
    void aSplitUsesOtherMachinesFirstAndAllAlike() {
        Seating.Host hot = host("a", 700, 50_000);
        Seating seating = seating(hot, hot, hot, host("b", 1, 0));
        for (int tries = 0; tries < 50; tries++) {
            assertThat(seat(2, seating, GB, true).runs()).hasSize(2).last().isEqualTo(new Storage.Run(1, 3));
        }
        assertThat(seat(65_536, seating(hot, host("b", 1, 0)), GB, true).shardsInRun(0))
                .isEqualTo(32_768);
    }

    @Test
    void amongThousandsOfGroupsItStillFindsTheFewWithRoomAndUsesAllOthers() {
        Seating crowded = seating(IntStream.range(0, 3000)
                .mapToObj(it -> host("n" + it, it == 1234 ? 100 : 900, 0))
                .toArray(Seating.Host[]::new));
        assertThat(seat(4, crowded, GB, false).runs()).containsExactly(new Storage.Run(0, 1234));

        Seating even = seating(
                IntStream.range(0, 3000).mapToObj(it -> host("n" + it, 100, 0)).toArray(Seating.Host[]::new));
        assertThat(IntStream.range(0, 100)
                        .mapToObj(it -> seat(128, even, 0, false).runs())
                        .flatMap(List::stream)
                        .map(Storage.Run::group)
                        .distinct())
                .hasSizeGreaterThan(2900);
    }

    private double shareOfSecond(Seating seating) {
        return IntStream.range(0, 2000)
                .mapToLong(it -> seat(1, seating, 0, false).runs().get(0).group())
                .average()
                .orElseThrow();
    }

    private Storage seat(int shards, Seating seating, long bytes, boolean isSplit) {
        return GroupChooser.seat(new Storage("s", "hot", shards), seating, bytes, isSplit, random);
    }

    private static Seating seating(Seating.Host... hosts) {
        return new Seating(
                IntStream.range(0, hosts.length)
                        .mapToObj(it -> new Seating.Seats(it, 0, List.of(hosts[it])))
                        .toList(),
                true);
    }

    private static Seating.Host host(String name, long usedGigabytes, long rowsPerSecond) {
        return new Seating.Host(name, "east", usedGigabytes * GB, (1000 - usedGigabytes) * GB, rowsPerSecond, true);
    }
}
