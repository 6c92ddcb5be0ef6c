package dev.decant.cassandra;

import dev.decant.bulk.BulkNode.LocalRow;
import dev.decant.bulk.BulkNode.RowRef;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads small rows from their replicas, with no coordinator in between and many keys in a call.
 *
 * <p>Once a quorum has given the same answer, that is the result. It is on a quorum already, so no later read takes it
 * back, and nothing newer was on a quorum when the read began, or one of these replicas would have had it. Where no
 * quorum agrees the read is left to Cassandra, which alone repairs a difference.
 */
final class DirectReads {
    private static final Logger LOG = LoggerFactory.getLogger(DirectReads.class);
    private static final int KEYS_PER_CALL = 16;
    private static final int CALLS_PER_NODE = 4;

    /** A replica that has owed an answer for so long is late, and the reads that wait for it go to a spare one too. */
    private static final Duration PATIENCE = Duration.ofMillis(5);

    /** No answer counts after this. It must be less than a node waits before it catches up. */
    private static final long GIVE_UP_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long SHUN_NANOS = Duration.ofSeconds(1).toNanos();

    @FunctionalInterface
    interface Caller {
        /** The result completes on the loop. */
        CompletableFuture<List<LocalRow>> get(RpcAddress node, List<RowRef> keys);
    }

    /** The same read through Cassandra. */
    @FunctionalInterface
    interface Coordinated {
        /** @param bytes the row's size if a replica has told it, or else 0 */
        CompletableFuture<Optional<Row>> read(int bytes);
    }

    private final ProtocolLoop loop;
    private final Caller caller;
    private final Map<RpcAddress, Replica> replicas = new HashMap<>();

    /** The callers bound how many there are. */
    private final Set<Read> open = new LinkedHashSet<>();

    private boolean watching;

    DirectReads(ProtocolLoop loop, Caller caller) {
        this.loop = loop;
        this.caller = caller;
    }

    CompletableFuture<Optional<Row>> read(RowRef ref, List<RpcAddress> holders, Coordinated coordinated) {
        Read read = new Read(ref, coordinated);
        // Among idle replicas the key decides, which spreads the reads evenly.
        for (int i = 0; i < holders.size(); i++) {
            RpcAddress address = holders.get(Math.floorMod(ref.key().hash() + i, holders.size()));
            read.unasked.add(replicas.computeIfAbsent(address, Replica::new));
        }
        open.add(read);
        read.advance();
        watch();
        return read.result;
    }

    private void watch() {
        if (!watching && !open.isEmpty()) {
            watching = true;
            loop.after(PATIENCE, () -> {
                List.copyOf(open).forEach(Read::advance);
                watching = false;
                watch();
            });
        }
    }

    private final class Read {
        final RowRef ref;
        final Coordinated coordinated;
        final CompletableFuture<Optional<Row>> result = new CompletableFuture<>();
        final long since = loop.nanos();

        // A replica is in one of these at most, so none counts twice.
        final List<Replica> unasked = new ArrayList<>(Schema.REPLICAS);
        final List<Replica> owing = new ArrayList<>(Schema.REPLICAS);
        final List<Optional<Row>> answers = new ArrayList<>(Schema.REPLICAS);

        int mostAgreeing;

        Read(RowRef ref, Coordinated coordinated) {
            this.ref = ref;
            this.coordinated = coordinated;
        }

        /** Asks as many more replicas as it takes for a quorum to agree soon. */
        void advance() {
            long now = loop.nanos();
            while (expected(now) < ref.quorum()) {
                Replica next = leastDelayed(now);
                boolean isSpare = answers.size() + owing.size() >= ref.quorum();
                // A spare that is late itself would not help, and would give a ring that is behind half as much again.
                if (next == null || (isSpare && next.isLate(now))) {
                    // Cassandra can settle a difference with the replicas that did answer.
                    if (!isSpare || answers.size() >= ref.quorum() || now - since > GIVE_UP_NANOS) {
                        leaveToCassandra(0);
                    }
                    return;
                }
                unasked.remove(next);
                owing.add(next);
                next.enqueue(this);
            }
        }

        private int expected(long now) {
            int expected = mostAgreeing;
            for (Replica replica : owing) {
                expected += replica.isLate(now) ? 0 : 1;
            }
            return expected;
        }

        private @Nullable Replica leastDelayed(long now) {
            Replica best = null;
            for (Replica replica : unasked) {
                if (now - replica.shunnedUntil >= 0 && (best == null || replica.delay(now) < best.delay(now))) {
                    best = replica;
                }
            }
            return best;
        }

        /** @param answer null if the call failed */
        void answered(Replica replica, @Nullable LocalRow answer) {
            if (!owing.remove(replica)) {
                return;
            }
            if (answer == null) {
                advance();
            } else if (answer.isWithheld()) {
                leaveToCassandra(answer.withheldBytes());
            } else if (loop.nanos() - since > GIVE_UP_NANOS) {
                // A replica that answered earlier may have lost its disk since, and caught up before this one had the
                // row.
                leaveToCassandra(0);
            } else {
                count(answer.row(ref.key()));
            }
        }

        private void count(Optional<Row> answer) {
            answers.add(answer);
            mostAgreeing = Math.max(mostAgreeing, Collections.frequency(answers, answer));
            if (mostAgreeing < ref.quorum()) {
                advance();
            } else {
                close();
                result.complete(answer);
            }
        }

        private void leaveToCassandra(int bytes) {
            close();
            coordinated.read(bytes).whenComplete((row, failure) -> {
                if (failure == null) {
                    result.complete(row);
                } else {
                    result.completeExceptionally(failure);
                }
            });
        }

        private void close() {
            open.remove(this);
            owing.forEach(replica -> replica.waiting.remove(this));
            owing.clear();
        }
    }

    /** Reads gather while a call is under way, so the busier the server, the more of them share a call. */
    private final class Replica {
        final RpcAddress address;

        /** A read joins only a call that is not yet sent. An earlier one could miss a write that it must see. */
        final Set<Read> waiting = new LinkedHashSet<>();

        /** When each call under way was sent, the oldest first. */
        final Queue<Long> calls = new ArrayDeque<>();

        long shunnedUntil = loop.nanos();
        boolean failing;

        Replica(RpcAddress address) {
            this.address = address;
        }

        /** How long it has owed an answer. */
        long delay(long now) {
            return calls.isEmpty() ? 0 : now - calls.element();
        }

        boolean isLate(long now) {
            return delay(now) >= PATIENCE.toNanos();
        }

        void enqueue(Read read) {
            waiting.add(read);
            if (waiting.size() == 1 || waiting.size() == KEYS_PER_CALL) {
                loop.execute(this::sendWhatIsDue);
            }
        }

        private void sendWhatIsDue() {
            while (calls.size() < CALLS_PER_NODE && waiting.size() >= (calls.isEmpty() ? 1 : KEYS_PER_CALL)) {
                List<Read> reads = take(KEYS_PER_CALL);
                long sentAt = loop.nanos();
                calls.add(sentAt);
                caller.get(address, reads.stream().map(read -> read.ref).toList())
                        .whenComplete((rows, failure) -> {
                            logChange(failure);
                            ended(sentAt, reads, rows);
                        });
            }
        }

        private List<Read> take(int most) {
            List<Read> reads = new ArrayList<>();
            for (var oldest = waiting.iterator(); oldest.hasNext() && reads.size() < most; oldest.remove()) {
                reads.add(oldest.next());
            }
            return reads;
        }

        /** Clients would not notice a wrong secret or a closed port, but the nodes would work harder for good. */
        private void logChange(@Nullable Throwable failure) {
            if (failure != null && !failing) {
                LOG.warn("reading past a replica: {}", Async.cause(failure).getMessage());
            }
            failing = failure != null;
        }

        private void ended(long sentAt, List<Read> reads, @Nullable List<LocalRow> rows) {
            calls.remove(sentAt);
            if (rows == null) {
                shunnedUntil = loop.nanos() + SHUN_NANOS;
                reads.addAll(take(waiting.size()));
            }
            sendWhatIsDue();
            for (int i = 0; i < reads.size(); i++) {
                reads.get(i).answered(this, rows == null ? null : rows.get(i));
            }
        }
    }
}
