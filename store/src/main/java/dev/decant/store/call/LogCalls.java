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

    /** Which of another copy's entries this shard has logged too. From format level 6. */
    public static final Call<AskTwins, Twins> TWINS =
            new Call<>(160, "twins", Callee.VOTER, Lane.CLIENT, AskTwins.class, Twins.class);

    /**
     * Gives the first entry of the wanted tables. While there is none it waits, up to its patience, so the writes of other tables wake
     * nobody. From format level 6.
     */
    public static final Call<Watch, Entries> WATCH =
            new Call<>(161, "watch", Callee.VOTER, Lane.STREAM, Watch.class, Entries.class);

    private LogCalls() {}

    /** @param passed how far the feed has dealt with this shard's entries */
    public record AskTwins(
            @Tag(1) Shard shard,
            @Tag(2) LogVector passed,
            @Tag(3) List<RowHead> heads) {}

    /**
     * Both name heads by their places in the request. A head that is in neither is not known to be logged here.
     *
     * @param passed those that an entry within the vector covers
     * @param ahead those whose entries are yet to come, as far as the replica can tell
     */
    public record Twins(
            @Tag(1) List<Integer> passed, @Tag(2) List<Integer> ahead) {
        public static final Twins NONE = new Twins(List.of(), List.of());
    }

    public record Watch(
            @Tag(1) LogVector since,
            @Tag(2) String tablePrefix,
            @Tag(3) Duration patience) {}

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

        /** Whether the replica has logged nothing that is wanted, up to the end of its logs. */
        public boolean isQuiet() {
            return series.isEmpty() && !hasMore && !isTooLate;
        }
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
