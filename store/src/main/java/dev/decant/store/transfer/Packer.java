package dev.decant.store.transfer;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.Parcel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of one piece as a scan passes them. Each long stretch in which the receivers have no row becomes a {@link
 * Parcel}, and the others stay loose. It blocks.
 *
 * <p>A row that has to be logged, and lies within a parcel, is left to the verification. Streams would else bring it to the
 * replicas of all sites, just as each is about to ingest a file that spans it.
 */
final class Packer implements AutoCloseable {
    private final Supplier<Parcel.Builder> builders;
    private final StoreLimits limits;
    private final Deque<Key> taken;
    private final boolean isRestTaken;

    private final List<Parcel> parcels = new ArrayList<>();
    private final List<Row> unlogged = new ArrayList<>();
    private final List<Row> logged = new ArrayList<>();

    // The stretch so far. Its rows count as loose until it is long enough.
    private int firstUnlogged;
    private int firstLogged;
    private long bytes;
    private long heapBytes;
    private Key from = Key.first(0);
    private Parcel.@Nullable Builder builder;

    Packer(Supplier<Parcel.Builder> builders, StoreLimits limits, TransferCalls.Taken receiversKeys) {
        this.builders = builders;
        this.limits = limits;
        this.taken = new ArrayDeque<>(receiversKeys.keys());
        this.isRestTaken = receiversKeys.hasMore();
    }

    void add(Glance row, boolean isLogged) {
        boolean isTaken = passTakenUpTo(row) || (taken.isEmpty() && isRestTaken);
        if (builder != null) {
            if (!isLogged) {
                builder.add(row);
            }
            return;
        }
        (isLogged ? logged : unlogged).add(row.row());
        heapBytes += Pages.weightOf(row);
        bytes += isLogged ? 0 : Pages.weightOf(row);
        if (isTaken) {
            endStretch(row.key());
        } else if (bytes >= limits.leastFileBytes()) {
            beginParcel();
        }
    }

    /** Tells whether the row's own key is taken. */
    private boolean passTakenUpTo(Glance row) {
        while (!taken.isEmpty()
                && taken.element().hash() <= row.hash()
                && taken.element().compareTo(row.key()) <= 0) {
            endStretch(taken.element());
            if (taken.remove().equals(row.key())) {
                return true;
            }
        }
        return false;
    }

    private void beginParcel() {
        List<Row> soFar = unlogged.subList(firstUnlogged, unlogged.size());
        from = soFar.get(0).key();
        builder = builders.get();
        for (Row row : soFar) {
            builder.add(new Glance.Whole(row));
        }
        soFar.clear();
        logged.subList(firstLogged, logged.size()).clear();
    }

    /** Also after the last row. */
    void endStretch(Key cut) {
        if (builder != null) {
            parcels.add(builder.finish(new KeySpan(from, cut)));
            closeBuilder();
        }
        firstUnlogged = unlogged.size();
        firstLogged = logged.size();
        bytes = 0;
    }

    /** The caller closes its parcels. */
    Shipment takeShipment() {
        Shipment shipment = new Shipment(List.copyOf(parcels), pages());
        parcels.clear();
        return shipment;
    }

    /** About the most that its rows have taken of the heap. */
    long heapBytes() {
        return heapBytes;
    }

    List<Row> logged() {
        return logged;
    }

    /** The loose rows that are not logged, {@linkplain TransferCalls.Packed packed}. */
    private List<byte[]> pages() {
        List<byte[]> pages = new ArrayList<>();
        for (int next = 0; next < unlogged.size(); ) {
            int first = next;
            for (long size = 0; next < unlogged.size() && size < limits.partBytes(); next++) {
                size += Pages.weightOf(unlogged.get(next));
            }
            pages.add(TransferCalls.Packed.pack(unlogged.subList(first, next)));
        }
        return pages;
    }

    @Override
    public void close() {
        closeBuilder();
        parcels.forEach(Parcel::close);
    }

    private void closeBuilder() {
        if (builder != null) {
            builder.close();
            builder = null;
        }
    }
}
