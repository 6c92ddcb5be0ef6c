package dev.decant.store.call;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.call.Call.Callee;
import dev.decant.store.call.Call.Nothing;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Term;
import dev.decant.store.port.Network.Lane;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What proposers and movers ask of a ballot group's replica. {@link dev.decant.protocol.port.BallotStore} says what the rows mean. */
public final class BallotCalls {
    public static final Call<Ballots, Votes> VOTE =
            new Call<>(10, "vote", Callee.VOTER, Lane.CLIENT, Ballots.class, Votes.class);
    public static final Call<Enter, Entered> ENTER =
            new Call<>(11, "enter", Callee.VOTER, Lane.CLIENT, Enter.class, Entered.class);

    /** It answers at once. */
    public static final Call<Finished, Nothing> FINISH =
            new Call<>(12, "finish", Callee.VOTER, Lane.CLIENT, Finished.class, Nothing.class);

    /** Merges the rows. */
    public static final Call<Ballots, Nothing> FILE =
            new Call<>(13, "file", Callee.VOTER, Lane.CLIENT, Ballots.class, Nothing.class);

    public static final Call<Look, Looked> LOOK =
            new Call<>(14, "look", Callee.VOTER, Lane.CLIENT, Look.class, Looked.class);
    public static final Call<Sweep, Swept> SWEEP =
            new Call<>(15, "sweep-ballots", Callee.VOTER, Lane.STREAM, Sweep.class, Swept.class);

    /** Of the row whose timestamp is the last closed epoch, and whose claim is the last sealed one. Both merge by maximum. */
    public static final Key EPOCHS = new Key(0, "epochs");

    /** Of the row whose timestamp is the last epoch that a loss of ballots has closed. It has a claim while a later loss awaits that. */
    public static final Key LOSSES = new Key(0, "losses");

    private BallotCalls() {}

    /** That row, once the epoch is closed. It lists the tables' groups that have yet to be settled, and of two the shorter list wins. */
    public static Row losses(long epoch, List<Long> unsettled) {
        ByteBuffer ids = ByteBuffer.allocate(unsettled.size() * Long.BYTES);
        unsettled.forEach(ids::putLong);
        return Row.document(LOSSES, new Version(epoch, Long.MAX_VALUE - unsettled.size()), ids.array());
    }

    public static List<Long> unsettledIn(Row losses) {
        ByteBuffer ids = losses.document();
        return Stream.generate(ids::getLong).limit(ids.remaining() / Long.BYTES).toList();
    }

    /**
     * For a vote, a row that is only a claim asks for a promise, and any other for its value to be accepted.
     *
     * @param terms if there are any, the replica files the rows only while these are the terms that it knows
     */
    public record Ballots(@Tag(1) List<Row> rows, @Tag(64) List<Term> terms) {
        public Ballots(List<Row> rows) {
            this(rows, List.of());
        }
    }

    /** @param accepted with a promise, the value that the replica accepted last */
    public record Cast(
            @Tag(1) boolean isGranted,
            @Tag(2) long greatest,
            @Tag(3) Optional<Row> accepted) {}

    public record Votes(
            @Tag(1) List<Cast> casts,
            @Tag(2) long sealed,
            @Tag(3) long closed,
            @Tag(4) long loss,
            @Tag(64) List<Long> unsettled) {}

    /** A ticket that is not let in within its patience keeps its place for a while, so that it can ask again. */
    public record Enter(
            @Tag(1) Key record, @Tag(2) long ticket, @Tag(3) Duration patience) {}

    public record Entered(
            @Tag(1) boolean isIn,
            @Tag(2) long greatest,
            @Tag(3) long sealed) {}

    public record Leave(
            @Tag(1) Key record,
            @Tag(2) long ticket,
            @Tag(3) Optional<Row> done,
            @Tag(4) boolean isUrgent) {}

    public record Finished(@Tag(1) List<Leave> leaves) {}

    public record Look(@Tag(1) List<Key> keys) {}

    public record Looked(@Tag(1) List<Row> rows, @Tag(2) long closed) {}

    /** Seals the epochs up to {@code sealed}, and then looks through a page of rows, forgetting those up to {@code forgotten}. */
    public record Sweep(
            @Tag(1) long sealed,
            @Tag(2) long forgotten,
            @Tag(3) Key from) {}

    /** @param unfinished the values of those sealed epochs that are under way */
    public record Swept(
            @Tag(1) List<Row> unfinished, @Tag(2) Optional<Key> next) {}
}
