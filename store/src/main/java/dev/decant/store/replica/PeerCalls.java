package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.Call;
import dev.decant.store.call.Call.Callee;
import dev.decant.store.call.Call.Nothing;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Provenance;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Term;
import dev.decant.store.port.Network.Lane;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What one replica asks of another of its group. The other need not vote. */
final class PeerCalls {
    /** For the voice, and the vector as of that voice. */
    static final Call<Nothing, Position> PING = call(20, "ping", Nothing.class, Position.class);

    static final Call<Pull, Pulled> PULL = call(21, "pull", Pull.class, Pulled.class);
    /** One batch at once, outside any stream. */
    static final Call<Position, Batch> CATCH_UP = call(22, "catch-up", Position.class, Batch.class);

    static final Call<Fetch, Fetched> FETCH = call(23, "fetch", Fetch.class, Fetched.class);
    /** A page of the heads of all keys that the replica has ever logged in a shard. */
    static final Call<Compare, Compared> COMPARE = call(24, "compare", Compare.class, Compared.class);
    /** Done once the term is synced, unless the replica knows a later one. */
    static final Call<Announce, Known> ANNOUNCE = call(25, "announce", Announce.class, Known.class);

    static final Call<AskFills, Fills> FILLS = call(26, "fills", AskFills.class, Fills.class);

    static final Call<Nothing, CloneCursor> BEGIN_CLONE = call(27, "begin-clone", Nothing.class, CloneCursor.class);
    static final Call<CloneCursor, ClonePage> CLONE =
            call(28, "clone", CloneCursor.class, ClonePage.class).in(Lane.BULK);
    static final Call<Audit, Audited> AUDIT =
            call(29, "audit", Audit.class, Audited.class).in(Lane.BULK);

    /** With what its node's witnesses add. */
    static final Call<Call.Nothing, LossSigns> SIGNS =
            new Call<>(148, "signs", Callee.REPLICA, Lane.STREAM, Call.Nothing.class, LossSigns.class);

    /** Done once the notice is synced. */
    static final Call<Foretell, Nothing> FORETELL = call(170, "foretell", Foretell.class, Nothing.class);
    /** Done once the replica has stored, or has failed to store, all the rows that it has foretold so far. */
    static final Call<Nothing, Nothing> AWAIT_FORETOLD = call(171, "await-foretold", Nothing.class, Nothing.class);

    private PeerCalls() {}

    private static <Q extends Record, A extends Record> Call<Q, A> call(
            int code, String name, Class<Q> request, Class<A> answer) {
        return new Call<>(code, name, Callee.REPLICA, Lane.STREAM, request, answer);
    }

    /** @param foretold in the answer to a ping, the neighbours' notices of rows from the caller's site */
    record Position(@Tag(1) LogVector vector, @Tag(64) List<Foretold> foretold) {
        Position(LogVector vector) {
            this(vector, List.of());
        }
    }

    /** @param mayWait whether the notice may wait a little for a sync that is made anyway */
    record Foretell(@Tag(1) Foretold notice, @Tag(2) boolean mayWait) {}

    /**
     * Credit for one more page of a stream. The sender keeps it until it has something to send.
     *
     * @param stream random. The pulls of one stream share a cursor at the sender
     * @param gather how long the sender lets entries gather, unless they fill a page
     * @param silence after this long without a batch it sends an empty one
     * @param bare whether to leave out all documents
     * @param lazy whether all that is likely to have come by another way, and that no barrier waits for, may wait out the silence
     * @param mostEntries a batch ends after so many, unless that is 0
     * @param spacingNanos unless it is 0, batches wait for its multiples on the wall clock, if they are small and no barrier waits for them
     */
    record Pull(
            @Tag(1) long stream,
            @Tag(2) LogVector has,
            @Tag(3) Duration gather,
            @Tag(4) Duration silence,
            @Tag(5) boolean bare,
            @Tag(6) boolean lazy,
            @Tag(70) int mostEntries,
            @Tag(71) long spacingNanos) {
        Duration spacing() {
            return Duration.ofNanos(spacingNanos);
        }
    }

    /**
     * @param number of the batch in its stream, from 0
     * @param held how long the sender kept the pull, so that the follower can tell the round trip
     */
    record Pulled(
            @Tag(1) long number,
            @Tag(2) Batch batch,
            @Tag(3) Duration held,
            @Tag(4) Standing standing) {}

    /**
     * What a follower needs to choose whom to follow. No promise rests on it.
     *
     * @param hears the sites from which the sender has a stream that flows, its own among them
     * @param fills the total of its {@link FillDigest}
     * @param hasAudience see {@link Audience#isHere}
     */
    record Standing(
            @Tag(1) List<String> hears,
            @Tag(2) long fills,
            @Tag(64) boolean hasAudience) {}

    /**
     * A replica that covers {@code since}, and has stored the changes, the seals, and all that the sender has ever logged in
     * the trimmed shards, may adopt {@link #reaches}.
     *
     * @param vector the sender's
     * @param cutAt how far the batch goes, if it is not to the end of the sender's logs
     * @param ends of those logs, if the batch is cut. Whoever covers them has all that the sender's vector stands for
     * @param echoes the entries of shards that the sender has sealed
     */
    record Batch(
            @Tag(1) LogVector since,
            @Tag(2) LogVector vector,
            @Tag(3) Optional<LogVector> cutAt,
            @Tag(4) List<Changes> changes,
            @Tag(5) List<Shard> seals,
            @Tag(6) List<Trimmed> trimmed,
            @Tag(7) LogVector ends,
            @Tag(20) List<LogChunk> echoes) {
        static Batch ofVector(LogVector since, LogVector vector) {
            return new Batch(
                    since, vector, Optional.empty(), List.of(), List.of(), List.of(), LogVector.EMPTY, List.of());
        }

        Batch withoutChanges() {
            return new Batch(since, vector, cutAt, List.of(), seals, trimmed, ends, echoes);
        }

        LogVector reaches() {
            return cutAt.orElse(vector);
        }
    }

    /** Entries that come with their rows, and bare ones. */
    record Changes(
            @Tag(1) Shard shard,
            @Tag(2) Origin origin,
            @Tag(3) List<Row> rows,
            @Tag(4) List<RowHead> heads,
            @Tag(75) Optional<Provenance> provenance) {
        Changes(Shard shard, Origin origin, List<Row> rows, List<RowHead> heads) {
            this(shard, origin, rows, heads, Optional.empty());
        }
    }

    record Trimmed(@Tag(1) Shard shard, @Tag(2) LogVector upTo) {}

    record Fetch(@Tag(1) List<Wanted> wanted) {}

    record Wanted(
            @Tag(1) Shard shard,
            @Tag(2) Origin origin,
            @Tag(3) List<Key> keys) {}

    /**
     * @param answered how many of the keys it speaks of. One without a row is sealed, or the catalog has forgotten it
     * @param vector the sender's, for a caller in another site. The rows may be newer than the entries for which they were asked
     */
    record Fetched(
            @Tag(1) List<Changes> changes,
            @Tag(2) List<Shard> seals,
            @Tag(3) int answered,
            @Tag(64) Optional<LogVector> vector) {}

    /** @param mostBytes of the page, or 0 for a whole one */
    record Compare(
            @Tag(1) Shard shard, @Tag(2) Key from, @Tag(64) int mostBytes) {}

    /** @param heedsBound always true. Without it, a node of release 0.6.0 would compare only one shard at a time */
    record Compared(
            @Tag(1) List<RowHead> heads,
            @Tag(2) Optional<Key> next,
            @Tag(3) boolean sealed,
            @Tag(64) boolean heedsBound) {}

    record Announce(@Tag(1) int seat, @Tag(2) Term term) {}

    /**
     * @param terms the latest of each seat. Unlike a voice, they tell of a successor in the replica's own
     * @param replaced the term that the announced one has replaced, if this run of the replica voted until then
     * @param signs of its own disk, while it does not vote
     * @param foretold the notices that it keeps. A successor may take its seat while the neighbour that gave them is silent
     */
    record Known(
            @Tag(1) List<Term> terms,
            @Tag(64) Optional<Term> replaced,
            @Tag(65) Optional<LossSigns> signs,
            @Tag(66) List<Foretold> foretold) {}

    /** @param buckets of the caller's {@link FillDigest}. Shards in buckets that agree are left out */
    record AskFills(@Tag(1) List<Long> buckets, @Tag(2) Optional<Shard> from) {}

    record Fills(@Tag(1) List<ShardRecord> filled, @Tag(2) Optional<Shard> next) {}

    /** @param isPaced the page then waits for the budget. One that is not read yet comes back empty, with the same cursor */
    record CloneCursor(
            @Tag(1) long snapshot,
            @Tag(2) int column,
            @Tag(3) byte[] from,
            @Tag(4) boolean isPaced) {
        CloneCursor(long snapshot, int column, byte[] from) {
            this(snapshot, column, from, false);
        }

        CloneCursor paced(boolean paced) {
            return new CloneCursor(snapshot, column, from, paced);
        }
    }

    record Pair(@Tag(1) byte[] key, @Tag(2) byte[] value) {}

    record ClonePage(@Tag(1) List<Pair> pairs, @Tag(2) Optional<CloneCursor> next) {}

    /** @param digest of the caller's heads from one key up to, and without, another, or to the shard's end */
    record Audit(
            @Tag(1) Shard shard,
            @Tag(2) Key from,
            @Tag(3) Optional<Key> to,
            @Tag(4) long digest) {}

    /** @param heads those before {@code next}, or none if their digest is the same */
    record Audited(
            @Tag(1) List<RowHead> heads,
            @Tag(2) Optional<Key> next,
            @Tag(3) LogVector vector) {}
}
