package dev.decant.server.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The secrets with which a site's servers sign reservations. A server that finds none makes one, so there are several
 * only after a race, and then all are good. If the catalog loses them, a server that never knew them refuses open reservations.
 */
public final class ReservationSecrets {
    private static final MetadataPartition PARTITION = MetadataPartition.ofSite("reservation-secrets");
    private static final int MOST = 1024;
    private static final Duration READ_AGAIN_AFTER = Duration.ofSeconds(2);

    private final ProtocolLoop loop;
    private final MetadataStore metadata;
    private final RandomGenerator random;

    private List<byte[]> known = List.of();
    private long askedAt;
    private CompletableFuture<?> lastRead = Async.done();
    private @Nullable CompletableFuture<List<byte[]>> nextRead;

    /** @param random makes the secrets, so it is a secure one in all but tests */
    public ReservationSecrets(ProtocolLoop loop, MetadataStore metadata, RandomGenerator random) {
        this.loop = loop;
        this.metadata = metadata;
        this.random = random;
    }

    /** At least one. Waits for the catalog only the first time. */
    public CompletableFuture<List<byte[]>> known() {
        if (known.isEmpty()) {
            return read();
        }
        if (loop.nanos() - askedAt > READ_AGAIN_AFTER.toNanos()) {
            Async.detach(read());
        }
        return completedFuture(known);
    }

    /** By a read that begins after this call. One is under way at a time, and all who wait share the next. */
    public CompletableFuture<List<byte[]>> read() {
        askedAt = loop.nanos();
        if (nextRead == null) {
            nextRead = Async.bestEffort(lastRead)
                    .thenComposeAsync(
                            free -> {
                                nextRead = null;
                                return stored().thenCompose(found -> found.isEmpty() ? make() : completedFuture(found));
                            },
                            loop)
                    .thenApply(found -> known = withEarlier(found));
            lastRead = nextRead;
        }
        return nextRead;
    }

    /** Those that the catalog has lost come last, so they sign nothing more. */
    private List<byte[]> withEarlier(List<byte[]> found) {
        Stream<byte[]> lost = known.stream().filter(old -> found.stream().noneMatch(it -> Arrays.equals(it, old)));
        return Stream.concat(found.stream(), lost).toList();
    }

    private CompletableFuture<List<byte[]>> stored() {
        return metadata.read(PARTITION, "", MOST)
                .thenApply(rows -> rows.stream()
                        .map(row -> RecordCodec.read(row.value(), RecordCodec.In::bytes))
                        .toList());
    }

    private CompletableFuture<List<byte[]>> make() {
        byte[] secret = new byte[32];
        random.nextBytes(secret);
        MetadataRow row = new MetadataRow(HexFormat.of().toHexDigits(random.nextLong()), 1, encode(secret));
        return metadata.write(PARTITION, List.of(row)).thenApply(written -> List.of(secret));
    }

    private static byte[] encode(byte[] secret) {
        return RecordCodec.out().bytes(secret).seal();
    }
}
