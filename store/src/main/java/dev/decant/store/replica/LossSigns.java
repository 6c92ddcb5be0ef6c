package dev.decant.store.replica;

import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tag;

/**
 * What tells a disk that has lost rows from one that has only lost its power. A replica keeps it from the start of a join until it
 * votes, as catching up covers the traces.
 *
 * @param isCertain the disk was empty, or had forgotten a term of its own
 * @param unwritten in each of its logs that has ended since it last voted, the first position that the disk did not have
 * @param wasEmpty the replica has never voted with this disk
 * @param hasVoted a witness says that it has with some disk
 */
record LossSigns(
        @Tag(1) boolean isCertain,
        @Tag(2) LogVector unwritten,
        @Tag(64) boolean wasEmpty,
        @Tag(65) boolean hasVoted) {
    static final LossSigns NONE = new LossSigns(false, LogVector.EMPTY, false, false);
    static final LossSigns CERTAIN = new LossSigns(true, LogVector.EMPTY, false, false);

    static LossSigns ofEmptyDisk(boolean isNewReplica) {
        return new LossSigns(!isNewReplica, LogVector.EMPTY, true, false);
    }

    static LossSigns ofEndedLog(long log, LogVector had) {
        return new LossSigns(false, LogVector.of(log, had.at(log) + 1), false, false);
    }

    LossSigns and(LossSigns other) {
        return new LossSigns(
                isCertain || other.isCertain,
                unwritten.raise(other.unwritten),
                wasEmpty || other.wasEmpty,
                hasVoted || other.hasVoted);
    }

    /** @param seen what any replicas have had */
    boolean showLoss(LogVector seen) {
        return isCertain || unwritten.logs().stream().anyMatch(log -> seen.at(log) >= unwritten.at(log));
    }
}
