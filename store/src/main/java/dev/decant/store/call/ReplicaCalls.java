package dev.decant.store.call;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.Call.Callee;
import dev.decant.store.call.Call.Nothing;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What a coordinator asks of a replica. The first three are refused, as "not here", unless the shard is filled. With {@code evenIfUnfilled}
 * a replica that lacks only the fill does them with the rows that it has. Its answer then counts only beside that of a filled one.
 */
public final class ReplicaCalls {
    public static final Call<Read, Found> READ =
            new Call<>(1, "read", Callee.VOTER, Lane.CLIENT, Read.class, Found.class);
    public static final Call<Scan, Found> SCAN =
            new Call<>(2, "scan", Callee.VOTER, Lane.CLIENT, Scan.class, Found.class);

    /** Merges and logs the rows, and answers once they are synced. It refuses a row that is not intact. */
    public static final Call<Write, Nothing> WRITE =
            new Call<>(3, "write", Callee.VOTER, Lane.CLIENT, Write.class, Nothing.class);

    /** The shards need not be filled. */
    public static final Call<AskMarks, Marks> MARKS =
            new Call<>(4, "marks", Callee.VOTER, Lane.CLIENT, AskMarks.class, Marks.class).bundled();

    /** Answers once the replica's vector covers the one given, and refuses once its patience has run out. */
    public static final Call<Cover, Marks> COVER =
            new Call<>(5, "cover", Callee.VOTER, Lane.STREAM, Cover.class, Marks.class).bundled();

    /** The heads of those rows that only a fill has brought. It gives none unless a neighbour is known to have had the same fill. */
    public static final Call<Read, Found> FILLED_HEADS =
            new Call<>(9, "filled-heads", Callee.VOTER, Lane.CLIENT, Read.class, Found.class);

    /** From its answer on, the replica refuses the rows of that ballot group's rounds up to that epoch. Its vector has all that it took. */
    public static final Call<Epoch, Marks> END_BALLOTS =
            new Call<>(18, "end-ballots", Callee.VOTER, Lane.CLIENT, Epoch.class, Marks.class);

    private ReplicaCalls() {}

    public record Epoch(@Tag(1) long ballotGroup, @Tag(2) long epoch) {}

    /** The request of one of the first three calls. */
    public interface OfRows<Q> {
        Q forUnfilled();
    }

    /**
     * @param keys in order. A page's worth of bytes is answered
     * @param mostRowBytes if it is not 0, the answer ends before a larger row, and gives only that row's size
     */
    public record Read(
            @Tag(1) Shard shard,
            @Tag(2) List<Key> keys,
            @Tag(3) boolean headsOnly,
            @Tag(4) int mostRowBytes,
            @Tag(64) boolean evenIfUnfilled)
            implements OfRows<Read> {
        public Read(Shard shard, List<Key> keys, boolean headsOnly, int mostRowBytes) {
            this(shard, keys, headsOnly, mostRowBytes, false);
        }

        public Read(Shard shard, List<Key> keys, boolean headsOnly) {
            this(shard, keys, headsOnly, 0);
        }

        @Override
        public Read forUnfilled() {
            return new Read(shard, keys, headsOnly, mostRowBytes, true);
        }
    }

    /**
     * At most {@code limit} rows of a span.
     *
     * @param to the hash of the span's upper end
     * @param toText that end's text
     */
    public record Scan(
            @Tag(1) Shard shard,
            @Tag(2) Key from,
            @Tag(3) long to,
            @Tag(4) int limit,
            @Tag(5) boolean headsOnly,
            @Tag(6) String toText,
            @Tag(7) boolean descending,
            @Tag(64) boolean evenIfUnfilled)
            implements OfRows<Scan> {
        public Scan(Shard shard, Key from, long to, int limit, boolean headsOnly) {
            this(shard, from, to, limit, headsOnly, "", false, false);
        }

        public Scan(Shard shard, KeySpan span, int limit, boolean headsOnly) {
            this(
                    shard,
                    span.from(),
                    span.to().hash(),
                    limit,
                    headsOnly,
                    span.to().text(),
                    span.descending(),
                    false);
        }

        @Override
        public Scan forUnfilled() {
            return new Scan(shard, from, to, limit, headsOnly, toText, descending, true);
        }

        public KeySpan span() {
            return new KeySpan(from, new Key(Math.max(0, to), toText), descending);
        }
    }

    /**
     * Either rows or heads, in key order, deletion markers included.
     *
     * @param next the first key that it says nothing of, if it ended early. That is beyond the first that was asked for,
     *     unless that one is too large. A scan that descends gives its last key instead, so either is a {@linkplain KeySpan cut}
     * @param tooLargeBytes the size of the next row, if that is more than was asked for
     * @param isSeconding whether it was asked to answer even if unfilled
     */
    public record Found(
            @Tag(1) List<Row> rows,
            @Tag(2) List<RowHead> heads,
            @Tag(3) Optional<Key> next,
            @Tag(4) int tooLargeBytes,
            @Tag(64) boolean isSeconding) {
        public Found(List<Row> rows, List<RowHead> heads, Optional<Key> next, int tooLargeBytes) {
            this(rows, heads, next, tooLargeBytes, false);
        }

        public Found(List<Row> rows, List<RowHead> heads, Optional<Key> next) {
            this(rows, heads, next, 0);
        }
    }

    /**
     * @param original a client's write, which no other site has yet, so that its entry crosses with its document
     * @param isOfFill the rows are among a neighbour's {@link #FILLED_HEADS}, and are not logged
     * @param ofRounds those of the ballots under which the rows were accepted, if rounds have made them
     */
    public record Write(
            @Tag(1) Shard shard,
            @Tag(2) List<Row> rows,
            @Tag(3) boolean original,
            @Tag(64) boolean evenIfUnfilled,
            @Tag(65) boolean isOfFill,
            @Tag(66) List<Epoch> ofRounds)
            implements OfRows<Write> {
        public Write(Shard shard, List<Row> rows, boolean original) {
            this(shard, rows, original, false, false, List.of());
        }

        @Override
        public Write forUnfilled() {
            return new Write(shard, rows, original, true, isOfFill, ofRounds);
        }
    }

    public record AskMarks(@Tag(1) List<Shard> shards) {}

    public record Cover(
            @Tag(1) LogVector vector,
            @Tag(2) List<Shard> shards,
            @Tag(3) Duration patience) {}

    /** The replica's whole vector, and the records of the shards that were asked for, in their order, all at one moment. */
    public record Marks(@Tag(1) LogVector vector, @Tag(2) List<ShardRecord> shards) {}
}
