package dev.decant.lab.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@link dev.decant.protocol.port.MetadataStore} promises, of any store. */
abstract class MetadataStoreContract {
    private static final AtomicInteger PARTITIONS = new AtomicInteger();

    private final Subject subject;
    private final MetadataPartition partition =
            MetadataPartition.inGroup("contract", "s" + PARTITIONS.incrementAndGet());

    MetadataStoreContract(Subject subject) {
        this.subject = subject;
    }

    @Test
    void readsLinesInOrderFromAKeyUpToALimit() {
        write(line("b", 1, "x"), line("a/2", 2, ""), line("", 3, "y"), line("a/10", 4, "z"), line("B", 5, "w"));

        assertThat(keys("", 10)).containsExactly("", "B", "a/10", "a/2", "b");
        assertThat(read(partition, 0, "a/10", 2)).containsExactly(line("a/10", 4, "z"), line("a/2", 2, ""));
        assertThat(keys("c", 10)).isEmpty();
    }

    @Test
    void partitionsOfOneGroupThatAreReadTogetherKeepTheirOwnLinesAndLimits() {
        List<MetadataPartition> partitions = IntStream.range(0, 40)
                .mapToObj(i -> MetadataPartition.inGroup("contract", partition.name() + "-" + i))
                .toList();
        // The first partition alone has more lines than one statement takes.
        IntFunction<List<MetadataRow>> linesOf = i -> IntStream.range(0, i == 0 ? 5000 : i % 7)
                .mapToObj(n -> line("%04d".formatted(n), 1, "of " + i))
                .toList();
        List<Integer> all = IntStream.range(0, partitions.size()).boxed().toList();
        subject.call(0, ports -> Async.map(all, i -> ports.metadata().write(partitions.get(i), linesOf.apply(i))));

        List<List<MetadataRow>> read = subject.call(
                0, ports -> Async.map(partitions, it -> ports.metadata().read(it, "", 4)));
        assertThat(read)
                .isEqualTo(all.stream()
                        .map(i -> linesOf.apply(i).stream().limit(4).toList())
                        .toList());
    }

    @Test
    void theGreaterStampWinsThenTheGreaterValue() {
        write(line("stamp", 7, "a"), line("value", 7, "b"));
        write(line("stamp", 6, "z"), line("value", 7, "\u00e9"));
        write(line("value", 7, "c"));

        assertThat(read(partition, 0, "", 10)).containsExactly(line("stamp", 7, "a"), line("value", 7, "\u00e9"));
    }

    @Test
    void anErasureCoversBothEndsAndStampsUpToItsOwnAlsoOfLaterWrites() {
        write(line("a", 5, ""), line("b", 5, ""), line("c", 6, ""), line("d", 5, ""), line("e", 5, ""));
        subject.call(0, ports -> ports.metadata().erase(partition, "b", "d", 5));
        subject.call(0, ports -> ports.metadata().erase(partition, "e", "e", 5));
        assertThat(keys("", 10)).containsExactly("a", "c");

        write(line("b", 5, "late"), line("d", 6, "newer"), line("e", 4, "late"));
        assertThat(keys("", 10)).containsExactly("a", "c", "d");
    }

    @Test
    void erasedLinesNeitherFailNorShortenARead() {
        List<MetadataRow> lines = IntStream.range(0, 3000)
                .mapToObj(n -> line("%05d".formatted(n), 1, "x"))
                .toList();
        write(lines.toArray(MetadataRow[]::new));
        subject.call(
                0,
                ports -> CompletableFuture.allOf(lines.subList(0, 2990).stream()
                        .map(line -> ports.metadata().erase(partition, line.key(), line.key(), 1))
                        .toArray(CompletableFuture[]::new)));

        assertThat(read(partition, 0, "", 8)).isEqualTo(lines.subList(2990, 2998));
    }

    @Test
    void aKeptLineIsThereUntilItsTime() {
        MetadataPartition kept = partition.keptFor(Duration.ofHours(1));
        subject.call(0, ports -> ports.metadata().write(kept, List.of(line("a", 1, "x"))));

        assertThat(read(kept, 0, "", 10)).containsExactly(line("a", 1, "x"));
    }

    @Test
    void aSiteNeverSeesAnothersOwnPartition() {
        MetadataPartition own = MetadataPartition.ofSite(partition.name());
        subject.call(0, ports -> ports.metadata().write(own, List.of(line("a", 1, "x"))));
        subject.call(0, ports -> ports.metadata().settle(own, "", 10));

        assertThat(read(own, 0, "", 10)).hasSize(1);
        assertThat(read(own, 1, "", 10)).isEmpty();
        assertThat(read(partition, 0, "", 10)).isEmpty();
    }

    @Test
    void aCutOffSiteWritesAndReadsButCannotSettle() {
        MetadataRow here = line("here", 1, "x");
        MetadataRow there = line("there", 1, "y");
        subject.whileCut(() -> {
            write(here);
            subject.call(1, ports -> ports.metadata().write(partition, List.of(there)));
            assertThat(read(partition, 0, "", 10)).containsExactly(here);
            assertThatThrownBy(() -> subject.call(0, ports -> ports.metadata().settle(partition, "", 10)))
                    .hasCauseInstanceOf(Unavailable.class);
        });

        List<MetadataRow> settled = subject.call(0, ports -> ports.metadata().settle(partition, "", 10));
        assertThat(settled).containsExactly(here, there);
        assertThat(read(partition, 1, "", 10)).containsExactly(here, there);
    }

    private static MetadataRow line(String key, long stamp, String value) {
        return new MetadataRow(key, stamp, value.getBytes(UTF_8));
    }

    private void write(MetadataRow... lines) {
        subject.call(0, ports -> ports.metadata().write(partition, List.of(lines)));
    }

    private List<MetadataRow> read(MetadataPartition which, int site, String from, int limit) {
        return subject.call(site, ports -> ports.metadata().read(which, from, limit));
    }

    private List<String> keys(String from, int limit) {
        return read(partition, 0, from, limit).stream().map(MetadataRow::key).toList();
    }
}
