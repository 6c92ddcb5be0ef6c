package dev.decant.store.call;

import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.Call.Callee;
import dev.decant.store.call.Call.Nothing;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;
import java.time.Duration;
import java.util.List;

/** What a feed asks of a replica. It follows logs as a replica does, but keeps no rows. */
public final class LogCalls {
    public static final Call<AskEntries, Entries> ENTRIES =
            new Call<>(6, "entries", Callee.VOTER, Lane.CLIENT, AskEntries.class, Entries.class);

    /** Answers once the replica has logged something beyond the vector, or its patience has run out. */
    public static final Call<AwaitEntries, Nothing> AWAIT_ENTRIES =
            new Call<>(7, "await-entries", Callee.VOTER, Lane.STREAM, AwaitEntries.class, Nothing.class);

    /** A page of what this one replica has of the keys, whatever their shard's state. */
    public static final Call<ReplicaCalls.Read, ReplicaCalls.Found> LOGGED_ROWS =
            new Call<>(8, "logged-rows", Callee.VOTER, Lane.CLIENT, ReplicaCalls.Read.class, ReplicaCalls.Found.class);

    private LogCalls() {}

    /**
     * @param tablePrefix the entries of shards that are known to be another table's are passed over
     * @param limit on the entries
     */
    public record AskEntries(
            @Tag(1) LogVector since,
            @Tag(2) String tablePrefix,
            @Tag(3) int limit) {}

    /**
     * @param reached what a reader who has dealt with all of these may add to its vector
     * @param isTooLate whether this replica no longer has all that was asked for. It then gives nothing
     * @param oldestMicros when the replica logged its first entry beyond the vector, of any table, or zero if it has none or does not say
     */
    public record Entries(
            @Tag(1) List<Series> series,
            @Tag(2) LogVector reached,
            @Tag(3) boolean hasMore,
            @Tag(4) boolean isTooLate,
            @Tag(64) long oldestMicros) {
        public static final Entries TOO_LATE = new Entries(List.of(), LogVector.EMPTY, false, true, 0);
    }

    /** Entries at consecutive positions of one log, from the position {@code first}. */
    public record Series(
            @Tag(1) Shard shard,
            @Tag(2) long log,
            @Tag(3) long first,
            @Tag(4) List<RowHead> heads) {}

    public record AwaitEntries(
            @Tag(1) LogVector since, @Tag(2) Duration patience) {}
}
