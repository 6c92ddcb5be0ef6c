package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.store.archive.Block;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds out whether an archive's replica can read its objects. A shard stays filled whatever becomes of them, so that its other keys are
 * served. Whoever is about to rely on the shard as a copy therefore asks here, and so does a slow patrol.
 *
 * <p>An object is <em>bad</em> if the bucket says that it is missing or frozen, gives other bytes, or {@linkplain FailingObjects keeps failing}. It stays so until {@link #recheck}
 * has read it, or finds no block in it. A restart forgets that, and the next look finds it again.
 */
public final class ObjectAudit {
    private static final int BLOCKS_IN_A_PAGE = 4096;
    private static final int FETCHES_AT_ONCE = 4;

    /** Of two weeks, each is an hour. */
    private static final int STEPS_IN_A_PATROL = 336;

    private static final int STEPS_BETWEEN_LISTINGS = 24;

    /** How far all blocks of a shard have been read. */
    private static final class Reading {
        boolean hasBegun;
        long beganAt;
        long advancedAt;
        byte[] next;
        CompletableFuture<Void> underWay = Async.done();

        Reading(long now, byte[] first) {
            beganAt = now;
            advancedAt = now;
            next = first;
        }

        /** The wait for its first turn does not count. */
        void passed(Block block, long now) {
            beganAt = hasBegun ? beganAt : now;
            hasBegun = true;
            advancedAt = now;
            next = Layout.after(block.last());
        }

        /**
         * A reading of hours says nothing of those hours either, so it may rest for as long. One failed fetch then does not begin it
         * again, and the steps of a move share it. A small shard is simply read each time.
         */
        boolean isStale(long now) {
            return underWay.isDone() && now - advancedAt >= advancedAt - beganAt;
        }
    }

    private final Core core;
    private final Archive archive;
    private final ArchiveDisk disk;

    /** What is wrong with each. The names begin with their shard's folder. */
    private final NavigableMap<String, String> bad = new TreeMap<>();

    /** Those of them whose reads fail as in an outage. */
    private final Set<String> failing = new HashSet<>();

    private final Map<Shard, Reading> readings = new HashMap<>();

    ObjectAudit(Core core, Archive archive, ArchiveDisk disk) {
        this.core = core;
        this.archive = archive;
        this.disk = disk;
        FailingObjects watch = new FailingObjects(core, archive, disk.reader(), (object, why) -> {
            bad.put(object, why);
            failing.add(object);
        });
        disk.whenAReadFails((block, failure) -> {
            if (Unavailable.Reason.of(failure) == Unavailable.Reason.BAD_OBJECT) {
                bad.put(block.object(), String.valueOf(failure.getMessage()));
            } else {
                watch.watch(block);
            }
        });
    }

    /** Some of them for each shard that can still be mended. */
    public Map<Shard, List<String>> badObjects(int mostOfAShard) {
        Map<Shard, List<String>> found = new TreeMap<>();
        Set<Shard> open = bad.isEmpty()
                ? Set.of()
                : core.state().shards(it -> !it.state().isSealed()).stream()
                        .map(ShardRecord::shard)
                        .collect(Collectors.toSet());
        bad.keySet()
                .removeIf(
                        it -> archive.names().shardOf(it).filter(open::contains).isEmpty());
        failing.retainAll(bad.keySet());
        for (String object : bad.keySet()) {
            List<String> some =
                    found.computeIfAbsent(archive.names().shardOf(object).orElseThrow(), first -> new ArrayList<>());
            if (some.size() < mostOfAShard) {
                some.add(object);
            }
        }
        return found;
    }

    private Map<String, String> badIn(Shard shard) {
        String folder = archive.names().folderOf(shard);
        return bad.subMap(folder, folder + Character.MAX_VALUE);
    }

    private void requireNoneBad(Shard shard) {
        badIn(shard).values().stream().findFirst().ifPresent(why -> {
            throw new Unavailable(Unavailable.Reason.BAD_OBJECT, why, null);
        });
    }

    /** Fails unless one block can be read, and no object is known to be bad. */
    public CompletableFuture<Void> sample(Shard shard) {
        return page(rowsOf(shard), 1)
                .thenCompose(blocks -> check(blocks, Optional.empty()))
                .thenRun(() -> requireNoneBad(shard));
    }

    /** And unless the bucket lists every object, with at least its size. */
    public CompletableFuture<Void> list(Shard shard) {
        return lookForUnlisted(shard).thenCompose(listed -> sample(shard));
    }

    /** And unless every block was read before that. */
    public CompletableFuture<Void> read(Shard shard, BooleanSupplier wanted) {
        return sample(shard)
                .thenCompose(sampled -> {
                    readings.values().removeIf(it -> it.isStale(core.nanos()));
                    Layout.Span all = rowsOf(shard);
                    Reading reading = readings.computeIfAbsent(shard, first -> new Reading(core.nanos(), all.from()));
                    if (reading.underWay.isDone()) {
                        reading.underWay = walk(
                                new Layout.Span(reading.next, all.to()),
                                blocks -> checkAll(
                                        blocks,
                                        Optional.of(WorkPriority.COMPACTION),
                                        wanted,
                                        last -> reading.passed(last, core.nanos())));
                    }
                    return reading.underWay;
                })
                .thenCompose(read -> list(shard));
    }

    /**
     * Looks again at the shard's bad objects, at those that a neighbour finds bad, and at the listing.
     *
     * @return the keys that each object spans which is still bad
     */
    CompletableFuture<Map<String, Layout.Span>> recheck(Shard shard, List<String> suspects, BooleanSupplier wanted) {
        Map<String, Layout.Span> spans = new TreeMap<>();
        Set<String> doubted = new TreeSet<>(suspects);
        return lookForUnlisted(shard)
                .thenCompose(listed -> {
                    doubted.addAll(badIn(shard).keySet());
                    return walk(rowsOf(shard), blocks -> {
                        blocks.stream()
                                .filter(it -> doubted.contains(it.object()))
                                .forEach(it -> spans.merge(
                                        it.object(),
                                        new Layout.Span(it.first(), Layout.after(it.last())),
                                        (old, next) -> new Layout.Span(old.from(), next.to())));
                        return Async.done();
                    });
                })
                .thenCompose(walked -> {
                    doubted.stream().filter(it -> !spans.containsKey(it)).forEach(bad::remove);
                    return Async.forEach(
                            List.copyOf(spans.entrySet()),
                            1,
                            it -> isWhole(it.getKey(), it.getValue(), wanted).thenAccept(isWhole -> {
                                if (isWhole) {
                                    bad.remove(it.getKey());
                                    spans.remove(it.getKey());
                                }
                            }));
                })
                .thenApply(checked -> spans);
    }

    boolean keepsFailing(String object) {
        return failing.contains(object);
    }

    /** Its replica no longer has a block in it, or has just read it back. */
    void hasMended(String object) {
        bad.remove(object);
    }

    CompletableFuture<List<Block>> blocksOf(String object, Layout.Span span) {
        List<Block> found = new ArrayList<>();
        return walk(span, blocks -> {
                    blocks.stream().filter(it -> it.object().equals(object)).forEach(found::add);
                    return Async.done();
                })
                .thenApply(walked -> found);
    }

    private CompletableFuture<Boolean> isWhole(String object, Layout.Span span, BooleanSupplier wanted) {
        boolean[] isWhole = {true};
        return blocksOf(object, span).thenCompose(blocks -> {
            Iterator<List<Block>> steps = inSteps(blocks).iterator();
            return Async.repeatWhile(() -> isWhole[0] && steps.hasNext(), () -> {
                        requireWanted(wanted);
                        return check(steps.next(), Optional.empty()).thenAccept(all -> isWhole[0] = all);
                    })
                    .thenApply(checked -> isWhole[0])
                    .exceptionallyCompose(
                            failure -> failing.contains(object) && Async.cause(failure) instanceof Unavailable
                                    ? CompletableFuture.completedFuture(false)
                                    : CompletableFuture.failedFuture(failure));
        });
    }

    /**
     * A listing only raises a doubt, and a read of the object decides. So an object that was put after the listing began, or that a
     * listing leaves out, is not taken for lost.
     */
    private CompletableFuture<Void> lookForUnlisted(Shard shard) {
        String folder = archive.names().folderOf(shard);
        return page(rowsOf(shard), 1)
                .thenCompose(any -> any.isEmpty()
                        ? Async.done()
                        : archive.bucket().list(folder).thenCompose(entries -> {
                            Map<String, Long> sizes = new HashMap<>();
                            entries.forEach(it -> sizes.put(folder + it.name(), it.isFrozen() ? 0 : it.bytes()));
                            return walk(rowsOf(shard), blocks -> {
                                Map<String, Block> doubted = new TreeMap<>();
                                blocks.stream()
                                        .filter(it ->
                                                (long) it.offset() + it.bytes() > sizes.getOrDefault(it.object(), 0L))
                                        .filter(it -> !bad.containsKey(it.object()))
                                        .forEach(it -> doubted.put(it.object(), it));
                                return checkAll(
                                        List.copyOf(doubted.values()), Optional.empty(), core::isOpen, last -> {});
                            });
                        }));
    }

    private CompletableFuture<Void> checkAll(
            List<Block> blocks, Optional<WorkPriority> pace, BooleanSupplier wanted, Consumer<Block> onReached) {
        return Async.forEach(inSteps(blocks), 1, step -> {
            requireWanted(wanted);
            return check(step, pace).thenRun(() -> onReached.accept(step.get(step.size() - 1)));
        });
    }

    private static void requireWanted(BooleanSupplier wanted) {
        if (!wanted.getAsBoolean()) {
            throw new Unavailable("the work is no longer wanted");
        }
    }

    private List<List<Block>> inSteps(List<Block> blocks) {
        List<List<Block>> steps = new ArrayList<>();
        long bytes = Long.MAX_VALUE;
        int objects = 0;
        String last = "";
        for (Block block : blocks) {
            objects += block.object().equals(last) ? 0 : 1;
            last = block.object();
            if (bytes >= (long) FETCHES_AT_ONCE * core.limits().pageBytes() || objects > FETCHES_AT_ONCE) {
                steps.add(new ArrayList<>());
                bytes = 0;
                objects = 1;
            }
            steps.get(steps.size() - 1).add(block);
            bytes += block.bytes();
        }
        return steps;
    }

    /** Says whether all are whole. */
    private CompletableFuture<Boolean> check(List<Block> blocks, Optional<WorkPriority> pace) {
        return blocks.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : core.workers()
                        .at(
                                pace,
                                () -> disk.reader().check(blocks, core.limits().pageBytes()))
                        .thenApply(found -> {
                            bad.putAll(found);
                            return found.isEmpty();
                        });
    }

    private static Layout.Span rowsOf(Shard shard) {
        return Layout.spans(shard).get(0);
    }

    /** No snapshot is kept between pages, as the visitor may wait out a hold. */
    private CompletableFuture<Void> walk(Layout.Span span, Function<List<Block>, CompletableFuture<Void>> visitor) {
        Layout.Span[] rest = {span};
        boolean[] hasMore = {true};
        return Async.repeatWhile(
                () -> hasMore[0],
                () -> page(rest[0], BLOCKS_IN_A_PAGE).thenCompose(blocks -> {
                    hasMore[0] = blocks.size() == BLOCKS_IN_A_PAGE;
                    if (hasMore[0]) {
                        rest[0] = new Layout.Span(
                                Layout.after(blocks.get(blocks.size() - 1).last()), span.to());
                    }
                    return visitor.apply(blocks);
                }));
    }

    private CompletableFuture<List<Block>> page(Layout.Span span, int most) {
        return core.read(snapshot -> {
            List<Block> blocks = new ArrayList<>();
            Iterator<Block> all = BlockIndex.of(snapshot.raw()).within(span.from(), span.to(), false);
            while (blocks.size() < most && all.hasNext()) {
                blocks.add(all.next());
            }
            return blocks;
        });
    }

    /**
     * The wall clock says which part of each shard is due, so a replica that keeps restarting gets round too, and keeps no cursor. The
     * seats are a third of a round apart, and so make up for each other's absences.
     */
    void patrol() {
        Duration period = core.limits().backstopEvery().dividedBy(STEPS_IN_A_PATROL);
        long stepMicros = Math.max(1, period.toNanos() / 1000);
        long due = Math.floorDiv(core.loop().wallMicros(), stepMicros) + 1;
        long step = due + (long) core.self().id().seat() * STEPS_IN_A_PATROL / Group.FULL_SEATS;
        core.after(
                Duration.ofNanos(1000 * (due * stepMicros - core.loop().wallMicros())),
                () -> Async.detach(Async.forEach(
                                core.state().shards(it -> it.state() == ShardState.FILLED),
                                1,
                                it -> Async.bestEffort(Async.call(() -> patrol(it.shard(), step))))
                        .thenRun(this::patrol)));
    }

    private CompletableFuture<Void> patrol(Shard shard, long step) {
        HashRange range = shard.range();
        long width = (range.to() - range.from()) / STEPS_IN_A_PATROL + 1;
        long from = Math.min(range.to(), range.from() + Math.floorMod(step, STEPS_IN_A_PATROL) * width);
        Layout.Span part = Layout.spans(shard, KeySpan.of(new HashRange(from, Math.min(range.to(), from + width))))
                .get(0);
        boolean lists = Math.floorMod(step + shard.storage().hashCode(), STEPS_BETWEEN_LISTINGS) == 0;
        return (lists ? lookForUnlisted(shard) : Async.done())
                .thenCompose(listed -> walk(
                        part,
                        blocks -> checkAll(
                                blocks.stream()
                                        .filter(it -> it.endsBefore(part.to()))
                                        .toList(),
                                Optional.of(WorkPriority.ROUTINE),
                                core::isOpen,
                                last -> {})));
    }
}
