package dev.decant.node.bulk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of purged storages in one table: deletes the files that hold nothing else, and rewrites the others one
 * by one, the most purged first. Both drop only what a tombstone hides: a wrong request wastes work, and can lose nothing.
 */
final class SpaceReclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);

    /** Requests gather for this long, which also lets a tombstone that is at a quorum reach the last replica. */
    private static final Duration QUIET = Duration.ofSeconds(2);

    /** While requests keep coming, a file is rewritten for all of them no more often than this. */
    private static final Duration MOST_GATHERING = Duration.ofMinutes(2);

    private static final Duration LONGEST_LULL = Duration.ofSeconds(30);

    /**
     * Freeing a byte pays for rewriting this many live ones. Any more come out of the allowance, and not while requests
     * keep coming: the rest of the file is then likely to be purged soon.
     */
    private static final int LIVE_BYTES_FOR_A_FREED_ONE = 1;

    private static final long ALLOWANCE_A_SECOND = 2 << 20;
    private static final long FIRST_ALLOWANCE = 512 << 20;
    private static final long MOST_ALLOWANCE = 4L << 30;

    /** Rows outlive a rewrite if their tombstone is late on this replica, or if they are newer than it. */
    private static final int MOST_TRIES = 3;

    private record Request(long at, int tries) {}

    private record Candidate(SSTableReader file, long purgedBytes) {
        double purgedShare() {
            return (double) purgedBytes / file.uncompressedLength();
        }

        long liveBytesOnDisk() {
            return (long) ((1 - purgedShare()) * file.bytesOnDisk());
        }

        long unpaidBytes() {
            return Math.max(0, file.uncompressedLength() - (1 + LIVE_BYTES_FOR_A_FREED_ONE) * purgedBytes);
        }
    }

    private final ColumnFamilyStore store;
    private final SSTableContents fileContents = new SSTableContents();

    /** The storages that may still take space, and when each was last asked for. */
    private final Map<String, Request> asked = new ConcurrentHashMap<>();

    /** The files that came of a rewrite, and up to when it dealt with requests. */
    private final Map<SSTableReader, Long> rewrittenAsOf = new WeakHashMap<>();

    private long lastRound = System.nanoTime();
    private volatile long lastAsked = lastRound;

    /** How long a gap in the requests passes for their end. It doubles each time that it proves too short. */
    private long lull = QUIET.toNanos();

    private long allowance = FIRST_ALLOWANCE;
    private boolean unflushed;

    SpaceReclaimer(ColumnFamilyStore store) {
        this.store = store;
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("bulk-reclaim"))
                .scheduleWithFixedDelay(this::tick, 1, 1, TimeUnit.SECONDS);
    }

    void ask(String storageId) {
        lastAsked = System.nanoTime();
        asked.put(storageId, new Request(lastAsked, 1));
    }

    private void tick() {
        long now = System.nanoTime();
        allowance = Math.min(MOST_ALLOWANCE, allowance + ALLOWANCE_A_SECOND);
        if (now - lastAsked > 2 * LONGEST_LULL.toNanos()) {
            lull = QUIET.toNanos();
        }
        if (asked.isEmpty()) {
            lastRound = now;
            return;
        }
        boolean hasNew = asked.values().stream().anyMatch(request -> request.at() - lastRound > -QUIET.toNanos());
        if ((hasNew && isQuiet()) || now - lastRound > MOST_GATHERING.toNanos()) {
            try {
                BackgroundBudget.NODE.admit(WorkPriority.COMPACTION, 0);
                deleteDeadFiles();
                unflushed |= hasNew;
                if (unflushed && DataDisks.canFlush()) {
                    // Garbage collection heeds only the tombstones that are in files.
                    store.forceBlockingFlush(ColumnFamilyStore.FlushReason.USER_FORCED);
                    unflushed = false;
                }
                if (!unflushed) {
                    round(now - QUIET.toNanos());
                }
            } catch (RuntimeException e) {
                LOG.warn("Could not give back the space of purged storages in {}; will try again", store, e);
            }
            lull = Math.min(2 * lull, LONGEST_LULL.toNanos());
            lastRound = now;
        }
    }

    private boolean isQuiet() {
        return System.nanoTime() - lastAsked > lull;
    }

    private void deleteDeadFiles() {
        fileContents.of(store).forEach((file, contents) -> {
            if (!contents.isEmpty() && asked.keySet().containsAll(contents.keySet())) {
                new SSTableGarbageCollector(store, file).deleteIfHidden();
            }
        });
    }

    /** Deals with the requests made up to {@code asOf}. */
    private void round(long asOf) {
        Map<String, Request> due = new HashMap<>(asked);
        due.values().removeIf(request -> request.at() - asOf > 0);
        Set<String> untried = new HashSet<>();
        Set<String> survivors = new HashSet<>();
        List<Candidate> candidates = new ArrayList<>();
        fileContents.of(store).forEach((file, contents) -> {
            Long rewritten = rewrittenAsOf.get(file);
            long purgedBytes = 0;
            for (String id : Sets.intersection(contents.keySet(), due.keySet())) {
                boolean tried = rewritten != null && requireNonNull(due.get(id)).at() - rewritten <= 0;
                (tried ? survivors : untried).add(id);
                purgedBytes += tried ? 0 : contents.get(id);
            }
            if (purgedBytes > 0) {
                candidates.add(new Candidate(file, purgedBytes));
            }
        });
        due.keySet().removeAll(untried);
        due.forEach((id, request) -> {
            if (asked.remove(id, request) && survivors.contains(id) && request.tries() < MOST_TRIES) {
                asked.putIfAbsent(id, new Request(System.nanoTime(), request.tries() + 1));
            }
        });

        candidates.sort(Comparator.comparingDouble(Candidate::purgedShare).reversed());
        for (Candidate candidate : candidates) {
            if (candidate.unpaidBytes() <= (isQuiet() ? allowance : 0) && rewrite(candidate, asOf)) {
                allowance -= candidate.unpaidBytes();
            }
        }
    }

    /** A file that does not fit yet, or that a compaction has taken meanwhile, is left for the next round. */
    private boolean rewrite(Candidate candidate, long asOf) {
        try (DiskSpace.Reservation room = DataDisks.reserveForRewrite(candidate.liveBytesOnDisk())) {
            return new SSTableGarbageCollector(store, candidate.file())
                    .rewrite(room, output -> rewrittenAsOf.put(output, asOf));
        } catch (Unavailable full) {
            LOG.warn("The purged rows in {} must wait, as {}", candidate.file(), full.getMessage());
            return false;
        }
    }
}
