package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Has all who propose a value come to the same one. It needs every site, and no leader. Decant's other facts merge in any order, but
 * a new site's number and its first nodes cannot.
 *
 * <p>In each round a proposer writes its value and looks at all sites, and then writes whether it was alone and looks again. At most
 * one value of a round is ever alone. Whoever sees nothing but that has chosen it, and all others then see it too, and go on with it.
 */
record SingleChoice(ProtocolLoop loop, MetadataStore metadata, MetadataPartition partition) {
    private static final int MOST_ROUNDS = 100;
    private static final int PAGE_LINES = 16;
    private static final int LONGEST_REST_MILLIS = 2000;

    CompletableFuture<byte[]> propose(byte[] value) {
        return round(0, value);
    }

    private CompletableFuture<byte[]> round(int number, byte[] value) {
        if (number == MOST_ROUNDS) {
            throw new Unavailable("other calls that keep adding a site");
        }
        String second = number + " b ";
        String alone = second + "alone ";
        return writeAndLook(number + " a ", "", value)
                .thenCompose(proposed -> writeAndLook(second, proposed.size() == 1 ? "alone " : "", value))
                .thenCompose(seen -> {
                    Optional<byte[]> sole = seen.stream()
                            .filter(it -> it.key().startsWith(alone))
                            .map(MetadataRow::value)
                            .findFirst();
                    return sole.isPresent() && seen.size() == 1
                            ? CompletableFuture.completedFuture(sole.get())
                            : Async.sleep(loop, Duration.ofMillis(loop.random().nextInt(LONGEST_REST_MILLIS)))
                                    .thenCompose(rested -> round(number + 1, sole.orElse(value)));
                });
    }

    private CompletableFuture<List<MetadataRow>> writeAndLook(String phase, String note, byte[] value) {
        String key = phase + note + UUID.nameUUIDFromBytes(value);
        MetadataReads.Pages everySite = (from, limit) -> metadata.settle(partition, from, limit);
        // Every site has the line before the look, so that no loss of this one's catalog can take it back.
        return metadata.write(partition, List.of(new MetadataRow(key, 1, value)))
                .thenCompose(written -> MetadataReads.line(everySite, key))
                .thenApply(
                        spread -> spread.orElseThrow(() -> new Unavailable("the catalog, which has just lost a write")))
                .thenCompose(spread -> MetadataReads.all(everySite, PAGE_LINES))
                .thenApply(lines ->
                        lines.stream().filter(it -> it.key().startsWith(phase)).toList());
    }
}
