package dev.decant.protocol.port;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * This site's ballot groups, which no move touches. A key's <em>record</em> there is a row: its claim is the greatest promise, and
 * its cell the value that was accepted last, under its ballot. The hash of a row's key chooses the group.
 */
public interface BallotStore {
    /** A ballot's epoch lies above so many bits. */
    int EPOCH_SHIFT = 38;

    /** The tag of an accepted value whose row may have yet to reach the table. */
    long UNDER_WAY = 1;

    /** The tag of one that needs nothing more. It outranks the other of its ballot. */
    long DONE = 2;

    /** A group that has lost its ballots grants no new one for at least so long. */
    Duration PROMISES_OUTLAST_A_LOSS = Duration.ofSeconds(1);

    /**
     * @param sealed ballots of this epoch and earlier ones are refused
     * @param closed their values are all done or replaced, and may be forgotten
     * @param loss 0, or the stamp of a loss of disks after which the group grants nothing until it is {@linkplain #reopen reopened}
     * @param unsettled the tables' groups that may still have, or take, the row of a round from before a loss
     */
    record Epochs(long sealed, long closed, long loss, List<Long> unsettled) {}

    /** Which ballot group has accepted a row, and in which epoch. */
    record Grant(long group, long epoch) {}

    /**
     * What a quorum said.
     *
     * @param greatest of the ballots that it has met for the record
     * @param accepted after a promise, the greatest value that it has accepted
     */
    record Verdict(
            long group, boolean isGranted, long greatest, Optional<Row> accepted, Epochs epochs, List<Long> clocks) {}

    /** A proposer's turn at a record, with a hint of the ballot to go above. It only saves time: two may have one at once. */
    record Turn(Key record, long ticket, long greatest, long sealed) {}

    /** @param closed as of after the rows were read */
    record Looked(List<Row> rows, long closed) {}

    /** @param sites all that there have been, in the order of their permanent numbers */
    record Cluster(long id, List<String> sites, int ownSite) {}

    static long epochOf(long ballot) {
        return ballot >>> EPOCH_SHIFT;
    }

    CompletableFuture<Cluster> cluster();

    /**
     * It never fails.
     *
     * @param conflicts how many rounds in a row have met another. The more, the longer it waits for a slow replica
     */
    CompletableFuture<Turn> awaitTurn(Key record, int conflicts);

    /** Granted only above every earlier ballot, so no two proposers get a quorum for the same one. */
    CompletableFuture<Verdict> prepare(Key record, long ballot);

    /** Granted unless a greater ballot than the row's timestamp has been promised. */
    CompletableFuture<Verdict> accept(Row value);

    /**
     * Ends the turn, and merges the row, if there is one. Nobody waits for it, and it may be lost.
     *
     * @param isUrgent whether the next round should find the row, even if that takes a sync
     */
    void finish(Turn turn, Optional<Row> done, boolean isUrgent);

    /** Puts rows of one hash on a quorum. They are forgotten with the epochs of their timestamps. */
    CompletableFuture<Void> store(List<Row> rows);

    /** Those that were stored under any of these keys, which have one hash. */
    CompletableFuture<Looked> look(List<Key> keys);

    /**
     * Each group that has lost ballots closes an epoch, unfinished, and then votes again. It also settles what it can of the tables' groups
     * that are {@linkplain Epochs unsettled}.
     *
     * @param ending is given the least that will do, and gives one that no earlier ballot or request is above
     */
    CompletableFuture<Void> reopen(LongFunction<CompletableFuture<Long>> ending);

    /** Whether the record's group has lost ballots since it granted this one. */
    CompletableFuture<Boolean> mayHaveLost(Key record, long ballot);

    /** In each group: seals the epochs up to this one, has each of their values that is not done finished, and closes them. */
    CompletableFuture<Void> close(long epoch, Function<Row, CompletableFuture<?>> finish);

    /**
     * Shows each record that has a value under way, or a promise for which one may yet come. Any other is on a quorum when this ends,
     * and outranks every ballot that had been prepared at the call.
     */
    CompletableFuture<Void> forEachOpen(Function<Row, CompletableFuture<?>> visitor);
}
