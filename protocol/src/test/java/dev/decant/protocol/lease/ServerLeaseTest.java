package dev.decant.protocol.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Each test begins with a lease from second 0 to second 10, and answers the catalog's calls itself. */
class ServerLeaseTest {
    private record Identity(
            String site,
            List<String> sites,
            List<String> retiredSites,
            String name,
            Duration lease,
            ProtocolLimits limits)
            implements ProcessIdentity {}

    private final List<CompletableFuture<Void>> beats = new ArrayList<>();
    private final List<CompletableFuture<List<MetadataRow>>> reads = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final NoteChannel channel = new NoteChannel();
    private final ServerLease lease;
    private Duration now = Duration.ZERO;

    ServerLeaseTest() {
        Outside outside = new Outside();
        Ports ports = new Ports(outside, outside, null, null, channel, (event, subject, detail) -> {}, outside);
        ProtocolLimits limits = new ProtocolLimits() {};
        lease = new ServerLease(
                ports,
                new Identity("east", List.of("east"), List.of(), "s", Duration.ofSeconds(10), limits),
                "s@1",
                new ViewCache(ports, "east", new Catalog(ports, limits), limits));
        lease.start();
        assertThat(reads).as("a new server reads only once movers can see it").isEmpty();
        beats.remove(0).complete(null);
        reads.remove(0).complete(List.of());
    }

    @Test
    void aRenewalNeedsBothOfItsCallsAndMakesThemAtOnce() {
        atSecond(3);
        reads.get(0).complete(List.of());
        atSecond(6);
        reads.get(1).complete(List.of());
        beats.get(0).complete(null);

        atSecond(12);
        assertThat(lease.holds()).isTrue();
        atSecond(13);
        assertThat(lease.holds()).isFalse();
    }

    @Test
    void aReadDoesNotCountIfTheLeaseEndsBeforeItsHeartbeatIsStored() {
        atSecond(8);
        reads.get(0).complete(List.of());
        atSecond(10);
        beats.get(0).complete(null);
        assertThat(lease.holds()).isFalse();

        reads.get(1).complete(List.of());
        assertThat(lease.holds()).isTrue();
    }

    @Test
    void norIfAnEarlierHeartbeatWasStoredTooLate() {
        atSecond(6);
        atSecond(9);
        reads.get(1).complete(List.of());
        atSecond(11);
        beats.get(0).complete(null);
        beats.get(1).complete(null);

        assertThat(lease.holds()).isFalse();
    }

    @Test
    void aRenewalThatWasOvertakenDoesNotShortenTheLease() {
        atSecond(3);
        atSecond(6);
        for (int renewal : List.of(1, 0)) {
            beats.get(renewal).complete(null);
            reads.get(renewal).complete(List.of());
        }

        atSecond(15);
        assertThat(lease.holds()).isTrue();
    }

    @Test
    void theNextAnnouncementOfALogIsAnsweredWithoutTheCatalogAndRenewsNoLease() {
        now = Duration.ofSeconds(9);
        tell("s@1", 1, "key");
        tell("s@1", 2, "key");
        tell("s@1", 1, "key");
        now = Duration.ofSeconds(11);

        assertThat(answers()).containsExactly(1L, 2L, 2L);
        assertThat(reads).isEmpty();
        assertThat(beats).isEmpty();
        assertThat(lease.holds()).isFalse();
    }

    @Test
    void afterALostNoteTheAnswerSaysOnlyWhatTheLogHasShown() {
        tell("s@1", 2, "key");
        assertThat(answers()).isEmpty();

        reads.get(0).complete(List.of());
        assertThat(answers()).containsExactly(0L);
    }

    @Test
    void aNoteWithAnotherKeyOrForAnotherRunIsIgnored() {
        tell("s@1", 1, "guess");
        tell("s@0", 1, "key");

        assertThat(answers()).isEmpty();
        assertThat(reads).isEmpty();
    }

    private void tell(String server, long number, String key) {
        byte[] note =
                NoteChannel.bytesOf(new HandshakeNote(server, "m@1", number, "m", Optional.of(List.of("t"))), key);
        channel.listeners.forEach(it -> it.accept(note));
    }

    private List<Long> answers() {
        return channel.sent.stream()
                .map(it -> HandshakeNote.open(channel, it, server -> "key")
                        .orElseThrow()
                        .number())
                .toList();
    }

    private void atSecond(int second) {
        now = Duration.ofSeconds(second);
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }

    private static <T> CompletableFuture<T> open(List<CompletableFuture<T>> calls) {
        calls.add(new CompletableFuture<>());
        return calls.get(calls.size() - 1);
    }

    private final class Outside implements ProtocolLoop, MetadataStore, ClusterLevel {
        @Override
        public FormatLevel heard() {
            return FormatLevel.LATEST;
        }

        @Override
        public CompletableFuture<FormatLevel> read() {
            return CompletableFuture.completedFuture(heard());
        }

        @Override
        public CompletableFuture<Void> require(FormatLevel level, String what) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public long nanos() {
            return now.toNanos();
        }

        @Override
        public long wallMicros() {
            return nanos() / 1000;
        }

        @Override
        public void after(Duration delay, Runnable task) {
            timers.add(task);
        }

        @Override
        public void execute(Runnable task) {
            timers.add(task);
        }

        @Override
        public RandomGenerator random() {
            return new Random(1);
        }

        @Override
        public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
            return open(beats);
        }

        @Override
        public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
            return open(beats);
        }

        @Override
        public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
            return open(reads);
        }

        @Override
        public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
            return open(reads);
        }
    }
}
