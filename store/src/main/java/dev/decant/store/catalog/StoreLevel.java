package dev.decant.store.catalog;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Charter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The level is the one at which the cluster was founded, or the stamp of one row in the catalog. A process takes that row only from
 * its own site's quorum, and never on another's word: after a restart in a cut it must find the same again.
 */
public final class StoreLevel implements ClusterLevel {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("level");
    private static final String KEY = "reached";
    private static final Duration POLL = Duration.ofSeconds(1);

    private final StoreClient store;
    private final Census census;
    private final CompletableFuture<Void> firstRead = new CompletableFuture<>();
    private IntFunction<CompletableFuture<Void>> keeper = level -> Async.done();

    /** Metrics read it on other threads. */
    private volatile FormatLevel reached = FormatLevel.OLDEST;

    StoreLevel(StoreClient store) {
        this.store = store;
        this.census = new Census(store);
    }

    public Census census() {
        return census;
    }

    /**
     * For a process with a disk.
     *
     * @param kept the field that it stored last
     * @param keeper stores the field of a higher level, before the process acts on that
     */
    public void keepBy(int kept, IntFunction<CompletableFuture<Void>> keeper) {
        this.keeper = keeper;
        reached = Coded.of(FormatLevel.class, FormatLevel.numberIn(kept));
    }

    @Override
    public FormatLevel heard() {
        int founded = foundedAt();
        return founded > reached.code() ? Coded.of(FormatLevel.class, founded) : reached;
    }

    @Override
    public FormatLevel founded() {
        return Coded.of(FormatLevel.class, FormatLevel.numberIn(foundedAt()));
    }

    private int foundedAt() {
        return store.charters().known().map(Charter::foundedAt).orElse(0);
    }

    @Override
    public CompletableFuture<FormatLevel> read() {
        return look(store.metadata()::read);
    }

    /** Done once {@link #heard} is no lower than it was in any earlier run of this process. */
    public CompletableFuture<Void> whenKnown() {
        return firstRead;
    }

    /** It asks nobody once the level is the highest that this release knows. */
    public PeriodicTask routine() {
        return new PeriodicTask(
                store.loop(),
                store.events(),
                () -> !firstRead.isDone() ? store.limits().retryAfter() : isHighest() ? Duration.ofDays(1) : POLL,
                () -> firstRead.isDone() ? look(store.metadata()::poll) : read());
    }

    private boolean isHighest() {
        return heard().code() >= store.access().release().level();
    }

    private CompletableFuture<FormatLevel> look(MetadataReads.Source source) {
        return store.charters()
                .get()
                .thenCompose(charter -> isHighest()
                        ? Async.done()
                        : row(source).thenCompose(row -> row.map(this::learn).orElseGet(Async::done)))
                .thenApply(learnt -> {
                    firstRead.complete(null);
                    return heard();
                });
    }

    private CompletableFuture<Void> learn(MetadataRow row) {
        int number = Math.toIntExact(row.stamp());
        store.charters().learnFloor(number);
        FormatLevel level = Coded.of(FormatLevel.class, number);
        return hasReached(level)
                ? Async.done()
                : keeper.apply(level.field()).thenRun(() -> reached = hasReached(level) ? reached : level);
    }

    /** Whether this site's catalog has that level now, whatever this process has heard before. */
    CompletableFuture<Boolean> isRecorded(FormatLevel level) {
        return row(store.metadata()::read)
                .thenApply(row -> row.filter(it -> it.stamp() >= level.code()).isPresent());
    }

    private static CompletableFuture<Optional<MetadataRow>> row(MetadataReads.Source source) {
        return MetadataReads.line((from, limit) -> source.read(PARTITION, from, limit), KEY);
    }

    /** Only once every node has that floor on its disk. It is done when every site has the level. */
    CompletableFuture<Void> record(FormatLevel level) {
        return store.metadata()
                .write(PARTITION, List.of(new MetadataRow(KEY, level.code(), new byte[0])))
                .thenCompose(written -> store.metadata().settle(PARTITION, KEY, 1))
                .thenCompose(settled -> read())
                .thenAccept(read -> {});
    }

    @Override
    public CompletableFuture<Void> require(FormatLevel level, String what) {
        return check(level)
                .thenCompose(isReached -> isReached
                        ? Async.done()
                        : census.recent().thenAccept(count -> {
                            List<String> lagging = count.lagging(level);
                            throw new RequestRefused(
                                    RequestRefused.Kind.CONFLICT,
                                    "format-level-too-low",
                                    "%s needs format level %d, and the cluster is at %d. %s"
                                            .formatted(
                                                    what,
                                                    level.code(),
                                                    heard().code(),
                                                    lagging.isEmpty()
                                                            ? "Nothing lags: the level is held, or about to rise"
                                                            : "It waits for " + Census.inWords(lagging)));
                        }));
    }
}
