package dev.decant.store.replica;

import dev.decant.store.format.Group;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Measures how much clients use a replica, and says how much of its streams fits beside them. */
final class ClientTraffic {
    /** Beside clients, streams go in steps of this part of a page. A whole one would hold up the loop, and a sync, for too long. */
    static final int STEPS_IN_A_PAGE = 8;

    /** The other sites together write several times as much as this one. */
    private static final int STREAM_BYTES_A_CLIENTS_BYTE = 4;

    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private final ReplicaContext context;
    private final ReplicaState state;
    private final Map<String, BacklogPace> paces = new LinkedHashMap<>();
    private long clientsUntil;
    private long countedSince;
    private long keysCounted;
    private long keysASecond;

    ClientTraffic(ReplicaContext context, ReplicaState state) {
        this.context = context;
        this.state = state;
        this.clientsUntil = context.ports().loop().nanos();
        this.countedSince = clientsUntil;
    }

    /** A client has read or written a table's rows. */
    void noteClient(int keys) {
        if (!Group.isCatalog(state.group())) {
            long now = context.ports().loop().nanos();
            clientsUntil = now + context.limits().probeEvery().toNanos();
            keysCounted += keys;
            if (now - countedSince >= SECOND_NANOS) {
                keysASecond = keysCounted * SECOND_NANOS / (now - countedSince);
                keysCounted = 0;
                countedSince = now;
            }
        }
    }

    BacklogPace paceOf(String site) {
        return paces.computeIfAbsent(
                site,
                it -> new BacklogPace(context.ports().loop(), rowsInAStep(), () -> hasClients() ? keysASecond : 0));
    }

    boolean hasClients() {
        return context.ports().loop().nanos() - clientsUntil < 0;
    }

    /** How many rows one change of a stream should have at most. */
    int streamRowsAtOnce() {
        return hasClients() ? rowsInAStep() : Integer.MAX_VALUE;
    }

    private int rowsInAStep() {
        return Math.max(2, context.limits().keysAtOnce() / STEPS_IN_A_PAGE);
    }

    /** How many bytes of streams may share a sync with so many of clients. */
    long streamBytesBeside(long ofClients) {
        long page = context.limits().pageBytes();
        return hasClients()
                ? Math.min(page, page / STEPS_IN_A_PAGE + 1 + STREAM_BYTES_A_CLIENTS_BYTE * ofClients)
                : page;
    }
}
