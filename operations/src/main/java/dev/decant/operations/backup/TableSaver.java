package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.BackupCalls;
import dev.decant.store.backup.BackupCalls.Saved;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Bucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds one table to a point.
 *
 * <p>It reads the storage to which the site last switched, which has all that the site has acknowledged. A chain belongs to one such
 * switch, its <em>era</em>. It cannot go on through a move, whose fill no log shows, nor be merged with the rows from after a
 * collection, which lack the markers that hide the chain's deleted documents.
 *
 * <p>Between a promotion and its switch it reads both storages, as clients do. The site may have switched and lost the record of that, and a
 * switch waits for every site, so a cut would else stop the backup.
 */
final class TableSaver {
    private static final int SHARDS_AT_ONCE = 16;

    /** A step that fails so often may do so because the table has moved, so its facts are read again. */
    private static final int TRIES = 3;

    /** A switch normally follows its promotion at once, and saving both storages costs twice as much. */
    private static final Duration SWITCHES_WITHIN = Duration.ofSeconds(10);

    private record Reading(TableIncarnation table, List<Storage> storages, String era, boolean hasAllMarkers) {}

    private record Source(Storage storage, Shard shard) {}

    /** What a try has saved so far. The next goes on from there, unless the era has changed. */
    private static final class Draft {
        final String era;
        final String chain;
        final Optional<ChainManifest> before;
        final Map<Integer, ChainManifest.Part> parts = new TreeMap<>();
        final Map<Integer, Key> cuts = new HashMap<>();
        final List<SavedFile> added = new ArrayList<>();

        Draft(String era, String chain, Optional<ChainManifest> before) {
            this.era = era;
            this.chain = chain;
            this.before = before;
        }
    }

    /**
     * What the savers of one point have in common.
     *
     * @param isOverdue whether a table that has got nowhere for so long is to be left out
     */
    record Common(long cluster, ChainBook chains, FileLoads loads, ReadShare share, Predicate<Duration> isOverdue) {}

    private final JobRun run;
    private final BackupBench bench;
    private final BackupJob point;
    private final String name;
    private final Common common;
    private final ChainReview review;
    private final long beganAt;
    private long advancedAt;
    private Optional<Unavailable> leftOutFor = Optional.empty();
    private Optional<ChainHead> head;
    private Optional<Draft> draft = Optional.empty();

    TableSaver(JobRun run, String name, Common common, Optional<ChainHead> head) {
        this.run = run;
        this.bench = run.bench();
        this.point = run.job();
        this.name = name;
        this.common = common;
        this.review = new ChainReview(run, common.loads, common.share);
        this.head = head;
        this.beganAt = bench.ports().loop().nanos();
        this.advancedAt = beganAt;
    }

    /** Empty if the site can have acknowledged no write to a table that still has this name. */
    CompletableFuture<Optional<ChainHead>> save() {
        return run.persist(() -> tryToSave().exceptionallyCompose(this::leaveOutIfOverdue))
                .thenCompose(saved -> leftOutFor.isPresent() ? failedFuture(leftOutFor.get()) : completedFuture(saved));
    }

    /** Only while the bucket takes puts. In its outage, the point could not end anyway. */
    private CompletableFuture<Optional<ChainHead>> leaveOutIfOverdue(Throwable failure) {
        if (!(Async.cause(failure) instanceof Unavailable cause)
                || !common.isOverdue.test(Duration.ofNanos(bench.ports().loop().nanos() - advancedAt))) {
            return failedFuture(failure);
        }
        return bench.shelf(point.bucket())
                .put(BackupShelf.probeOf(point.subject()), ChainReview.PROBE)
                .handle((answered, outage) -> {
                    if (outage != null) {
                        advancedAt = bench.ports().loop().nanos();
                        throw cause;
                    }
                    leftOutFor = Optional.of(cause);
                    return Optional.empty();
                });
    }

    private CompletableFuture<Optional<ChainHead>> tryToSave() {
        return bench.catalog()
                .load(name)
                .thenCompose(facts -> readingOf(facts)
                        .map(reading -> draftFor(reading)
                                .thenCompose(it -> saveShards(reading, it).thenCompose(saved -> finish(reading, it)))
                                .thenApply(Optional::of))
                        .orElseGet(() -> completedFuture(Optional.empty())));
    }

    private Optional<Reading> readingOf(TableFacts facts) {
        String site = bench.settings().site();
        return facts.current()
                .filter(it -> !facts.restoreOf(it).isAwaitedIn(site)
                        && !it.wasNeverServedIn(site, bench.settings().sites()))
                .map(table -> {
                    List<Storage> storages = Stream.of(
                                    table.lastSwitchIn(site).stream(),
                                    table.stillLiveIn(site).stream(),
                                    table.primary().stream())
                            .flatMap(some -> some)
                            .distinct()
                            .toList();
                    if (storages.isEmpty()
                            || (storages.size() > 1
                                    && bench.ports().loop().nanos() - beganAt < SWITCHES_WITHIN.toNanos())) {
                        throw new Unavailable("table " + name + " to switch to its new storage");
                    }
                    String switched = table.orders().stream()
                            .filter(it ->
                                    it.reached(Step.PROMOTED) && it.order().kind() != Order.Kind.EXPIRY)
                            .map(it -> it.rank().key())
                            .findFirst()
                            .orElse("");
                    return new Reading(
                            table,
                            storages,
                            String.join(
                                    " ",
                                    point.bucket(),
                                    storages.stream().map(Storage::id).collect(Collectors.joining(" ")),
                                    switched),
                            table.markerFloor() == 0 && !facts.restoreOf(table).lacksMarkers());
                });
    }

    private CompletableFuture<Draft> draftFor(Reading reading) {
        if (draft.filter(it -> it.era.equals(reading.era)).isPresent()) {
            return completedFuture(draft.get());
        }
        Optional<PointManifest.Entry> last =
                head.filter(it -> it.era().equals(reading.era)).map(ChainHead::table);
        return last.map(review::review)
                .orElseGet(() -> completedFuture(Optional.empty()))
                .thenCompose(before -> {
                    if (before.isEmpty()) {
                        head = head.filter(it -> last.isEmpty());
                    }
                    return (before.isPresent()
                                    ? completedFuture(last.orElseThrow().chain())
                                    : newChain(reading))
                            .thenApply(chain -> {
                                draft = Optional.of(new Draft(reading.era, chain, before));
                                return draft.get();
                            });
                });
    }

    /** The record comes before the first object, or no pruning would ever delete that. */
    private CompletableFuture<String> newChain(Reading reading) {
        String chain = BackupShelf.chainsOf(point.subject(), common.cluster)
                + HexFormat.of().toHexDigits(bench.ports().loop().random().nextLong()) + "/";
        return common.chains
                .record(List.of(common.chains.chainOf(TableRef.of(name, reading.table.number()), chain)))
                .thenApply(recorded -> chain);
    }

    private CompletableFuture<Void> saveShards(Reading reading, Draft into) {
        List<Source> shards = reading.storages.stream()
                .flatMap(storage -> Shard.allOf(storage).stream().map(shard -> new Source(storage, shard)))
                .toList();
        return Async.forEach(IntStream.range(0, shards.size()).boxed().toList(), SHARDS_AT_ONCE, index -> {
            Source source = shards.get(index);
            Key end = Key.first(source.shard.range().to());
            return Async.repeatWhile(
                    () -> !end.equals(into.cuts.get(index)),
                    () -> run.persist(() -> savePiece(reading, into, index, source), TRIES));
        });
    }

    /** The whole shard's changes, or else the next file of all its rows. */
    private CompletableFuture<Void> savePiece(Reading reading, Draft into, int index, Source source) {
        Shard shard = source.shard;
        Optional<ChainManifest.Part> begun = Optional.ofNullable(into.parts.get(index));
        Optional<ChainManifest.Part> before =
                into.before.map(it -> it.shards().get(index)).filter(it -> begun.isEmpty());
        BackupCalls.Save save = new BackupCalls.Save(
                bench.ports().loop().random().nextLong(),
                shard,
                point.bucket(),
                into.chain,
                into.cuts.getOrDefault(index, Key.first(shard.range().from())),
                before.map(ChainManifest.Part::mark),
                before.flatMap(ChainManifest.Part::reach));
        // Before, so that the rows are back if they had gone with old disks, and after, in case they went meanwhile.
        return requireProven(reading, source)
                .thenCompose(proven -> bench.replicas().atReader(shard, reader -> ask(reader, save), run::isWanted))
                .thenCompose(saved -> requireProven(reading, source).thenRun(() -> {
                    if (begun.filter(it -> !saved.mark().covers(it.furthest())).isPresent()) {
                        // The shard may have lost rows that the earlier pieces have.
                        into.parts.remove(index);
                        into.cuts.remove(index);
                        return;
                    }
                    Optional<ChainManifest.Part> base = saved.isIncrement() ? before : begun;
                    List<SavedFile> files =
                            new ArrayList<>(base.map(ChainManifest.Part::files).orElse(List.of()));
                    saved.files().stream().filter(it -> !files.contains(it)).forEach(it -> {
                        files.add(it);
                        into.added.add(it);
                    });
                    // Each piece has its own snapshot, so the next point must read the log from the earliest.
                    into.parts.put(
                            index,
                            ChainManifest.Part.of(
                                    begun.map(it -> it.mark().lower(saved.mark()))
                                            .orElse(saved.mark()),
                                    files,
                                    base.map(it -> it.furthest().raise(saved.mark()))
                                            .orElse(saved.mark())));
                    into.cuts.put(index, saved.end());
                    if (!saved.files().isEmpty()) {
                        advancedAt = bench.ports().loop().nanos();
                        run.advanced();
                    }
                }));
    }

    private CompletableFuture<?> requireProven(Reading reading, Source source) {
        return reading.table
                .owedIn(bench.settings().site())
                .<CompletableFuture<?>>map(owed -> bench.replicas().requireProven(source.storage, source.shard, owed))
                .orElseGet(Async::done);
    }

    private CompletableFuture<Saved> ask(Holder reader, BackupCalls.Save save) {
        return bench.untilAnswered(
                () -> bench.store()
                        .quorums()
                        .patient()
                        .call(
                                reader,
                                BackupCalls.SAVE,
                                save,
                                bench.store().limits().callTimeout())
                        .thenApply(it -> it.body().saved()),
                run::isWanted);
    }

    private CompletableFuture<ChainHead> finish(Reading reading, Draft saved) {
        ChainManifest manifest = new ChainManifest(
                List.copyOf(saved.parts.values()),
                saved.before.map(ChainManifest::first).orElse(ChainManifest.Size.NOTHING.plus(saved.added)),
                saved.before.map(it -> it.later().plus(saved.added)).orElse(ChainManifest.Size.NOTHING));
        if (saved.before.filter(it -> it.files().equals(manifest.files())).isPresent()) {
            ChainHead same = head.orElseThrow();
            return requireWhole(same.table(), manifest).thenApply(whole -> same);
        }
        return bench.shelf(point.bucket()).put(saved.chain, manifest).thenCompose(written -> {
            PointManifest.Entry entry = new PointManifest.Entry(
                    name,
                    reading.table.number(),
                    reading.table.separator(),
                    manifest.files().stream()
                            .mapToLong(SavedFile::greatestMicros)
                            .max()
                            .orElse(0),
                    saved.chain,
                    written.name().substring(saved.chain.length()),
                    reading.hasAllMarkers);
            long earlier = head.filter(it -> it.point().equals(point.id()))
                    .map(ChainHead::bytes)
                    .orElse(0L);
            ChainHead next = new ChainHead(
                    entry,
                    reading.era,
                    point.id(),
                    earlier
                            + written.bytes()
                            + ChainManifest.Size.NOTHING.plus(saved.added).bytes());
            return requireWhole(entry, manifest)
                    .thenCompose(whole -> bench.board()
                            .record(point.subject(), next, bench.store().micros()))
                    .thenApply(recorded -> next);
        });
    }

    /** Else one lost or frozen object would spoil later points until its turn to be read. It costs a call for each thousand objects. */
    private CompletableFuture<Void> requireWhole(PointManifest.Entry entry, ChainManifest manifest) {
        return bench.shelf(point.bucket()).bucket().list(entry.chain()).thenAccept(listed -> {
            Map<String, Long> sizes = listed.stream()
                    .filter(it -> !it.isFrozen())
                    .collect(Collectors.toMap(Bucket.Entry::name, Bucket.Entry::bytes, Math::max));
            if (listed.stream().anyMatch(it -> it.name().equals(BackupShelf.SPOILED))
                    || !sizes.containsKey(entry.manifest())
                    || manifest.files().stream().anyMatch(it -> sizes.getOrDefault(it.name(), -1L) != it.bytes())) {
                head = Optional.empty();
                draft = Optional.empty();
                review.report(entry, "an object is missing, damaged or frozen");
                throw new Unavailable("a new chain for table " + name + ", as an object in " + entry.chain()
                        + " is missing, damaged or frozen");
            }
            common.share.count(manifest.files());
            run.advanced();
        });
    }
}
