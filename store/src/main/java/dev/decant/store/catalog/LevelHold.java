package dev.decant.store.catalog;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Generations;
import dev.decant.protocol.support.MetadataReads;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's word that the level shall not rise, so that a rolling restart can be undone.
 *
 * <p>A hold may race a mover that is about to raise the level. Each writes its row and then reads the other's from every site, so at
 * least one sees the other. So once a hold has been answered, no rise begins, not even by a mover that was paused.
 */
public record LevelHold(StoreClient store) {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("level-hold");
    private static final int PAGE_LINES = 1000;

    /** Its stamp rises with each hold and release, and is odd during a hold. */
    private static final String HELD = "held";

    private static final long BEGUN = 1;
    private static final long WITHDRAWN = 2;

    /** As this site has heard. */
    public CompletableFuture<Boolean> isHeld() {
        return rows(store.metadata()::read).thenApply(LevelHold::isHeld);
    }

    /** See {@link Generations}. In a cut, as this site has heard. */
    public CompletableFuture<Long> generation() {
        return rows(store.metadata()::settle)
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof Unavailable
                        ? rows(store.metadata()::read)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(rows -> Generations.of(stampIn(rows), store.loop().wallMicros()));
    }

    /** Done once every site has the hold. If a site is cut off it fails, and the hold spreads when the cut heals. */
    public CompletableFuture<Void> hold(OptionalLong generation) {
        return set(true, generation).thenCombine(store.level().read(), (rows, level) -> {
            String beyond = risingTo(level.code() + 1);
            if (rows.stream().anyMatch(it -> it.key().compareTo(beyond) > 0 && it.stamp() == BEGUN)) {
                throw new RequestRefused(
                        RequestRefused.Kind.CONFLICT,
                        "format-level-rising",
                        "the hold may have come too late, as a mover had begun to raise the level: do not go back to the earlier"
                                + " release unless a later try succeeds and still shows level " + level.code());
            }
            return null;
        });
    }

    public CompletableFuture<Void> release(OptionalLong generation) {
        return set(false, generation).thenAccept(rows -> {});
    }

    private CompletableFuture<List<MetadataRow>> set(boolean isWanted, OptionalLong generation) {
        // Without a generation, a second try is needed if this site had not heard of the last change.
        return trySet(isWanted, generation)
                .thenCompose(rows -> isHeld(rows) == isWanted || generation.isPresent()
                        ? CompletableFuture.completedFuture(rows)
                        : trySet(isWanted, generation))
                .thenApply(rows -> {
                    if (isHeld(rows) != isWanted) {
                        throw generation.isPresent()
                                ? Generations.overtaken("the hold of the level")
                                : new Unavailable("another operator is changing the hold of the level");
                    }
                    return rows;
                });
    }

    private CompletableFuture<List<MetadataRow>> trySet(boolean isWanted, OptionalLong generation) {
        return rows(store.metadata()::read)
                .thenCompose(rows -> {
                    long seen = Generations.forCall(
                            generation, stampIn(rows), store.loop().wallMicros());
                    return stampIn(rows) > seen
                            ? Async.done()
                            : write(HELD, seen + ((seen % 2 == 1) == isWanted ? 2 : 1));
                })
                .thenCompose(written -> rows(store.metadata()::settle));
    }

    /** For a mover. True if it may raise the level, whatever holds come later. */
    CompletableFuture<Boolean> begin(FormatLevel level) {
        String key = risingTo(level.code())
                + HexFormat.of().toHexDigits(store.loop().random().nextLong());
        return write(key, BEGUN)
                .thenCompose(written -> rows(store.metadata()::settle))
                .thenApply(rows -> !isHeld(rows))
                .exceptionallyCompose(failure -> Async.bestEffort(write(key, WITHDRAWN))
                        .thenCompose(tried -> CompletableFuture.failedFuture(failure)))
                .thenCompose(isFree -> (isFree ? Async.done() : write(key, WITHDRAWN)).thenApply(done -> isFree));
    }

    /** These keys sort by their level, and after {@link #HELD}. */
    private static String risingTo(int level) {
        return "rising " + HexFormat.of().toHexDigits(level) + " ";
    }

    private static boolean isHeld(List<MetadataRow> rows) {
        return stampIn(rows) % 2 == 1;
    }

    private static long stampIn(List<MetadataRow> rows) {
        return rows.stream()
                .filter(it -> it.key().equals(HELD))
                .mapToLong(MetadataRow::stamp)
                .sum();
    }

    private CompletableFuture<List<MetadataRow>> rows(MetadataReads.Source source) {
        return MetadataReads.all(source, PARTITION, PAGE_LINES);
    }

    private CompletableFuture<Void> write(String key, long stamp) {
        return store.metadata().write(PARTITION, List.of(new MetadataRow(key, stamp, new byte[0])));
    }
}
