package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.LogVector;
import dev.decant.store.replica.PeerCalls.Batch;
import dev.decant.store.replica.PeerCalls.Pull;
import dev.decant.store.replica.PeerCalls.Pulled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The sending ends of the streams that follow this replica. Each pull is credit for one page, and a stream's cursor moves on
 * as soon as a batch is sent, so a stream waits for no answer while it has credit.
 */
final class StreamSender {
    /** Several times a group's replicas. A stream that is pushed out only begins anew. */
    private static final int MOST_STREAMS = 64;

    /** A batch with this part of the keys that a replica reads at once costs little beside them, and is not spaced. */
    private static final int WORTHWHILE_PART = 2;

    private record Credit(long since, CompletableFuture<Pulled> answer) {}

    private final Core core;
    private final Supplier<PeerCalls.Standing> standing;
    private final Map<Long, Cursor> cursors = new LinkedHashMap<>(16, 0.75f, true);

    /** When another site's rows last came. Its next ones will soon go to the neighbours too, and other entries can go with them. */
    private long afarAt;

    StreamSender(Core core, Supplier<PeerCalls.Standing> standing) {

        this.core = core;
        this.standing = standing;
        this.afarAt = core.nanos() - Duration.ofDays(1).toNanos();
    }

    void serve(Handlers handlers) {
        handlers.on(PeerCalls.PULL, this::pull);
        handlers.on(PeerCalls.CATCH_UP, (site, has) -> read(has.vector(), site, false, 0));
    }

    private CompletableFuture<Pulled> pull(String site, Pull pull) {
        core.disk().requireOpen();
        Cursor cursor = cursors.computeIfAbsent(pull.stream(), it -> new Cursor(site, pull));
        if (cursors.size() > MOST_STREAMS) {
            cursors.values().iterator().next().end(new Unavailable("too many streams follow it"));
        }
        return cursor.grant(pull);
    }

    /** Rows from another site go on to the neighbours at once, or reads here would meet two versions, and write back. */
    void synced(Commit commit, boolean isAwaited) {
        boolean hasOriginals = commit.hasLogged(Origin.ORIGINAL);
        for (Cursor cursor : cursors.values()) {
            cursor.isWanted |=
                    core.isFar(cursor.site) ? hasOriginals || core.nanos() - cursor.eagerUntil < 0 : isAwaited;
        }
        boolean hasAfar = commit.hasLogged(Origin.AFAR);
        if (hasAfar) {
            afarAt = core.nanos();
        }
        wake(hasAfar);
    }

    /**
     * That site waits for a barrier. So lazy streams give this vector to the neighbours and to that site, and then give that site
     * the vectors which the neighbours are about to send.
     */
    void hurryFor(String site) {
        for (Cursor cursor : cursors.values()) {
            if (cursor.site.equals(site) || !core.isFar(cursor.site)) {
                cursor.isWanted = true;
                cursor.eagerUntil =
                        core.nanos() + 4 * core.limits().nearBatchEvery().toNanos();
            }
        }
        wake(false);
    }

    void wake(boolean hurryNeighbours) {
        for (Cursor cursor : List.copyOf(cursors.values())) {
            cursor.isDue |= hurryNeighbours && !core.isFar(cursor.site);
            cursor.advance();
        }
    }

    void close() {
        List.copyOf(cursors.values()).forEach(it -> it.end(GuardedDisk.closed()));
    }

    private CompletableFuture<Batch> read(LogVector since, String site, boolean bare, int mostEntries) {
        return readPage(since, site, bare, mostEntries).thenApply(batch -> {
            core.requireMayTellSeals(site, !batch.seals().isEmpty());
            return batch;
        });
    }

    private CompletableFuture<Batch> readPage(LogVector since, String site, boolean bare, int mostEntries) {
        ReplicaState state = core.state();
        LogVector vector = state.vector();
        if (since.covers(state.trimmed())
                && state.heldLogs().stream().allMatch(log -> since.at(log) >= vector.at(log))) {
            // A follower that lacks nothing is told nothing, so that a stream at rest costs a few bytes.
            return CompletableFuture.completedFuture(
                    since.covers(vector)
                            ? Batch.ofVector(LogVector.EMPTY, LogVector.EMPTY)
                            : Batch.ofVector(since, vector));
        }
        Optional<Origin> withRows =
                bare ? Optional.empty() : Optional.of(core.isFar(site) ? Origin.ORIGINAL : Origin.AFAR);
        int pageBytes = core.limits().pageBytes();
        Optional<LogView> recent = core.queue().tail().viewFor(since, withRows);
        if (recent.isPresent()) {
            return CompletableFuture.completedFuture(new BatchReader(recent.get(), since, withRows, pageBytes)
                    .upTo(mostEntries)
                    .read());
        }
        return core.read(snapshot -> new BatchReader(snapshot.local(), since, withRows, pageBytes)
                .upTo(mostEntries)
                .read());
    }

    private final class Cursor {
        final String site;
        final Queue<Credit> credits = new ArrayDeque<>();
        Pull latest;
        LogVector sent = LogVector.EMPTY;
        long batches;
        long sentAt;
        boolean isDue = true;
        /** Whether a lazy stream has news that cannot wait. */
        boolean isWanted;

        long eagerUntil = core.nanos();

        boolean isReading;
        boolean isGathering;
        long gathersSince;
        long gathersUntil;

        /** Whether what gathers now waits for the {@linkplain #untilTick tick}. */
        boolean isHeld;

        boolean isSilenceTimed;

        Cursor(String site, Pull first) {
            this.site = site;
            this.latest = first;
        }

        CompletableFuture<Pulled> grant(Pull pull) {
            if (credits.size() > core.limits().streamPages()) {
                throw new Unavailable("a stream has too much credit");
            }
            latest = pull;
            sent = sent.raise(pull.has());
            Credit credit = new Credit(core.nanos(), new CompletableFuture<>());
            credits.add(credit);
            advance();
            return credit.answer;
        }

        void advance() {
            if (isReading || credits.isEmpty()) {
                return;
            }
            Duration silenceLeft = latest.silence().minusNanos(core.nanos() - sentAt);
            if (isDue || silenceLeft.compareTo(Duration.ZERO) <= 0) {
                send();
                return;
            }
            if (latest.gather().compareTo(latest.silence()) < 0 && hasNews()) {
                gather();
            }
            if (!isSilenceTimed) {
                isSilenceTimed = true;
                long before = batches;
                core.within(silenceLeft, () -> {
                    isSilenceTimed = false;
                    // Rather a little early than at a moment of its own.
                    isDue |= !isReading
                            && (batches == before
                                    || core.nanos() - sentAt > latest.silence().toNanos() / 2);
                    advance();
                });
            }
        }

        void gather() {
            if (!isGathering) {
                isGathering = true;
                gathersSince = core.nanos();
                isHeld = isSpaced();
                gatherFor(isHeld ? untilTick() : latest.gather().toNanos());
            } else if (isHeld && !isSpaced()) {
                isHeld = false;
                long left = gathersSince + latest.gather().toNanos() - core.nanos();
                if (left < gathersUntil - core.nanos()) {
                    gatherFor(Math.max(0, left));
                }
            }
        }

        void gatherFor(long nanos) {
            long until = core.nanos() + nanos;
            gathersUntil = until;
            core.after(Duration.ofNanos(nanos), () -> {
                if (isGathering && gathersUntil == until) {
                    isGathering = false;
                    isDue |= !isReading && hasNews() && !awaitsRide();
                    advance();
                }
            });
        }

        boolean isSpaced() {
            if (latest.spacing().compareTo(latest.gather()) <= 0 || isAwaited()) {
                return false;
            }
            long entries = 0;
            for (long log : core.state().heldLogs()) {
                entries += Math.max(0, core.state().vector().at(log) - sent.at(log));
            }
            return entries < core.limits().keysAtOnce() / WORTHWHILE_PART;
        }

        /**
         * All of a group's spaced streams send at the same moments. So they share wake-ups and syncs, and a site has a row well before a
         * third site tells it of that row, which it would else fetch. Groups differ, or a node's would all be busy at once.
         */
        long untilTick() {
            long period = latest.spacing().toNanos() / 1000;
            return 1000
                    * (period
                            - Math.floorMod(
                                    core.loop().wallMicros() + core.state().group(), period));
        }

        boolean isAwaited() {
            return (isWanted && !core.isFar(site)) || core.nanos() - eagerUntil < 0;
        }

        boolean awaitsRide() {
            long farEvery = Math.max(
                    core.limits().farBatchEvery().toNanos(),
                    isHeld ? latest.spacing().toNanos() : 0);
            return !core.isFar(site) && !isAwaited() && core.nanos() - afarAt < farEvery * 5 / 4;
        }

        boolean hasNews() {
            return (isWanted || !latest.lazy()) && !sent.covers(core.state().vector());
        }

        void send() {
            isDue = false;
            isWanted = false;
            isReading = true;
            Async.whenEnded(read(sent, site, latest.bare(), latest.mostEntries()), (batch, failure) -> {
                isReading = false;
                if (failure != null) {
                    end(Async.cause(failure));
                } else if (!credits.isEmpty()) {
                    sent = sent.raise(batch.reaches());
                    sentAt = core.nanos();
                    isDue |= batch.cutAt().isPresent();
                    Credit credit = credits.remove();
                    credit.answer.complete(
                            new Pulled(batches++, batch, Duration.ofNanos(sentAt - credit.since), standing.get()));
                    advance();
                }
            });
        }

        void end(Throwable why) {
            cursors.remove(latest.stream(), this);
            while (!credits.isEmpty()) {
                credits.remove().answer.completeExceptionally(why);
            }
        }
    }
}
