package dev.decant.node.compaction;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import com.google.common.collect.Lists;
import dev.decant.node.bulk.RowTable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.cassandra.db.DecoratedKey;

/** Says which of a table's files are due for a rewrite, and which storages should have files of their own. */
final class CompactionPolicy {
    /** So many files of about one size are merged, if a read of one key would look into them all. */
    static final int FAN_OUT = 4;

    /** An output is cut at about this size, so that no later compaction needs room for a whole storage. */
    static final long TARGET_FILE_BYTES = 1L << 30;

    /** Each takes three file handles. Beyond this the smallest are merged, whoever's they are. */
    static final int MOST_FILES = 4096;

    private static final int MOST_INPUTS = 256;
    private static final long SECOND_LEVEL_BYTES = 32 << 20;

    /** Files are deleted a few at a time, since that is work too, and cannot pause. */
    private static final int MOST_DELETED = 16;

    /** A purge writes one tombstone for each shard, and a rewrite should find them all. */
    private static final Duration ARRIVING = Duration.ofSeconds(2);

    /** A shared file waits this long for its other storages to go too, unless it is {@link #MOSTLY_PURGED}. */
    private static final Duration GATHERING = Duration.ofSeconds(75);

    private static final double MOSTLY_PURGED = 0.75;

    /** A shared file is rewritten once this share of it is purged, or belongs in files of its own. */
    private static final double MOST_MISPLACED = 0.25;

    /** Less than that is freed once purges have stopped, and less than this only by the file's next merge. */
    private static final double LEAST_TRIMMED = 1.0 / 32;

    /** On a tight disk two files are merged, if each holds this share of what their owner has in its range. */
    private static final double WORTH_MERGING = 1.0 / 6;

    /** A smaller file frees too little, and may have so few rows that its density is chance. */
    private static final long LEAST_WORTH_MERGING_BYTES = 8 << 20;

    /** How much room is left, beside what the node's files take. Until a merge, they may hold each key many times. */
    enum Room {
        AMPLE,
        TIGHT,
        /** Merges no longer wait for the budget: a slow node is better than a full one. */
        SCARCE;

        static Room of(long freeBytes, long usedBytes) {
            if (freeBytes >= usedBytes) {
                return AMPLE;
            }
            return freeBytes >= usedBytes / 4 ? TIGHT : SCARCE;
        }
    }

    /** Each kind has threads of its own, so that no long merge holds up the return of space. */
    enum Kind {
        DELETE,
        SPLIT,
        TRIM,
        MERGE
    }

    /** @param depth how many of the inputs one read looks into */
    record Pick(Kind kind, List<SSTableSummary> inputs, int depth, boolean isOverdue) {
        Pick(Kind kind, List<SSTableSummary> inputs, int depth) {
            this(kind, inputs, depth, depth >= FAN_OUT * FAN_OUT);
        }

        WorkPriority priority() {
            if (kind == Kind.TRIM) {
                return WorkPriority.ROUTINE;
            }
            return isOverdue ? WorkPriority.OVERDUE : WorkPriority.COMPACTION;
        }
    }

    /**
     * Where a file lies, as a part of 1: among its owner's hashes, or among the tokens if it is shared. As in Cassandra's
     * unified compaction, its level goes by its density, which a cut leaves as it is.
     */
    record Extent(SSTableSummary summary, double from, double to) {
        static Extent of(SSTableSummary summary) {
            if (!summary.isShared()) {
                HashRange hashes = RowTable.hashesOf(summary.file());
                double from = (double) hashes.from() / HashRange.ALL.to();
                return new Extent(summary, from, Math.max(Math.nextUp(from), from + hashes.fraction()));
            }
            // The tokens of a few partitions are chance, and would keep small files from ever meeting.
            return summary.bytes() < TARGET_FILE_BYTES / FAN_OUT
                    ? new Extent(summary, 0, 1)
                    : new Extent(
                            summary,
                            position(summary.file().getFirst()),
                            Math.nextUp(position(summary.file().getLast())));
        }

        static double position(DecoratedKey key) {
            return key.getToken().getLongValue() * 0x1p-64 + 0.5;
        }

        double density() {
            return summary.bytes() / (to - from);
        }

        int level() {
            return (int) Math.max(0, 1 + Math.log(density() / SECOND_LEVEL_BYTES) / Math.log(FAN_OUT));
        }

        /** Files that were loaded for different replicas span the same hashes, but hold different shards. */
        boolean holdsStartOf(Extent later) {
            return summary.isShared()
                    || summary.shards().get(later.summary.shards().nextSetBit(0));
        }
    }

    private final Collection<SSTableSummary> files;
    private final PurgedStorages purged;

    /** It grows with the table, so that small storages cannot fill the node with files. */
    private final long leastOwnBytes;

    CompactionPolicy(Collection<SSTableSummary> files, PurgedStorages purged) {
        this.files = files;
        this.purged = purged;
        long bytes = files.stream().mapToLong(SSTableSummary::bytes).sum();
        leastOwnBytes = Math.max(SSTableSummary.LARGE_BYTES, FAN_OUT * bytes / MOST_FILES);
    }

    boolean deservesOwnFile(String storageId, long bytes) {
        return bytes >= leastOwnBytes && !purged.contains(storageId);
    }

    /** Whether some file is to be deleted or rewritten for its purged rows, now or soon. */
    boolean owesSpace() {
        return files.stream().anyMatch(file -> purged.hiddenBytes(file, Duration.ZERO) >= LEAST_TRIMMED * file.bytes());
    }

    /**
     * No file is in two of them.
     *
     * @param isQuiet whether no more purges are expected
     */
    List<Pick> picks(List<SSTableSummary> idle, boolean isQuiet, Room room) {
        List<Pick> picks = new ArrayList<>();
        List<SSTableSummary> hidden = new ArrayList<>();
        List<SSTableSummary> rest = new ArrayList<>();
        for (SSTableSummary file : idle) {
            long hiddenBytes = purged.hiddenBytes(file, ARRIVING);
            if (hiddenBytes == file.bytes()) {
                hidden.add(file);
            } else if (hiddenBytes >= MOSTLY_PURGED * file.bytes()
                    || misplacedBytes(file) >= MOST_MISPLACED * file.bytes()) {
                picks.add(new Pick(Kind.SPLIT, List.of(file), 1));
            } else if (isQuiet && hiddenBytes >= LEAST_TRIMMED * file.bytes()) {
                picks.add(new Pick(Kind.TRIM, List.of(file), 1));
            } else {
                rest.add(file);
            }
        }
        Lists.partition(hidden, MOST_DELETED).forEach(some -> picks.add(new Pick(Kind.DELETE, some, 1)));
        if (room != Room.AMPLE) {
            pickLargest(rest, room).forEach(pick -> {
                picks.add(pick);
                rest.removeAll(pick.inputs());
            });
        }
        if (files.size() - hidden.size() > MOST_FILES) {
            pickSmallest(rest, picks);
        } else {
            rest.stream()
                    .map(Extent::of)
                    .collect(groupingBy(file -> Map.entry(file.summary().owner(), file.level())))
                    .values()
                    .forEach(level -> pickDeepest(level, FAN_OUT).ifPresent(picks::add));
        }
        picks.sort(comparingLong(pick -> -pick.depth()));
        return picks;
    }

    private long misplacedBytes(SSTableSummary file) {
        if (!file.isShared()) {
            return 0;
        }
        return purged.hiddenBytes(file, GATHERING)
                + file.largeStorageBytes().entrySet().stream()
                        .filter(storage -> deservesOwnFile(storage.getKey(), storage.getValue()))
                        .mapToLong(Map.Entry::getValue)
                        .sum();
    }

    /** Across levels, and without waiting for four: by then a storage may take five times its size. */
    private List<Pick> pickLargest(List<SSTableSummary> candidates, Room room) {
        Map<String, Long> ofOwner =
                files.stream().collect(groupingBy(SSTableSummary::owner, summingLong(SSTableSummary::bytes)));
        return candidates.stream()
                .filter(file -> file.bytes() >= LEAST_WORTH_MERGING_BYTES)
                .map(Extent::of)
                .filter(file -> file.density()
                        >= WORTH_MERGING * ofOwner.getOrDefault(file.summary().owner(), 0L))
                .collect(groupingBy(file -> file.summary().owner()))
                .values()
                .stream()
                .flatMap(largest -> pickDeepest(largest, 2).stream())
                .map(pick -> new Pick(pick.kind(), pick.inputs(), pick.depth(), room == Room.SCARCE))
                .toList();
    }

    /** Three quarters of the files are too small to be kept apart, so this always leaves fewer. */
    private void pickSmallest(List<SSTableSummary> candidates, List<Pick> picks) {
        List<SSTableSummary> smallest = candidates.stream()
                .filter(file -> file.bytes() < leastOwnBytes)
                .sorted(comparingLong(SSTableSummary::bytes))
                .limit(MOST_INPUTS / FAN_OUT)
                .toList();
        if (smallest.size() >= FAN_OUT) {
            picks.add(new Pick(Kind.MERGE, smallest, 1));
        }
    }

    /** Takes the files where most overlap, and all of the level that lie within their reach. */
    private static Optional<Pick> pickDeepest(List<Extent> level, int leastDepth) {
        List<Extent> open = new ArrayList<>();
        List<Extent> deepest = List.of();
        for (Extent next : level.stream().sorted(comparingDouble(Extent::from)).toList()) {
            open.removeIf(file -> file.to() <= next.from());
            open.add(next);
            List<Extent> here =
                    open.stream().filter(file -> file.holdsStartOf(next)).toList();
            deepest = here.size() > deepest.size() ? here : deepest;
        }
        if (deepest.size() < leastDepth) {
            return Optional.empty();
        }
        double from = deepest.get(0).from();
        double to = deepest.stream().mapToDouble(Extent::to).max().orElseThrow();
        List<SSTableSummary> inputs = Stream.concat(deepest.stream(), level.stream())
                .filter(file -> file.from() < to && from < file.to())
                .map(Extent::summary)
                .distinct()
                .limit(MOST_INPUTS)
                .toList();
        return Optional.of(new Pick(Kind.MERGE, inputs, deepest.size()));
    }
}
