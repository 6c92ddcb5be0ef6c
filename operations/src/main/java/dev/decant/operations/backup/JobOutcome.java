package dev.decant.operations.backup;

import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.store.format.Tag;
import java.util.Optional;

/**
 * How far a point, a check or a revert has come.
 *
 * @param cause why it has failed, or what it waits for, or empty
 * @param manifest the name of a point's object. A failed point has one too, if it has saved some of its tables
 * @param bytes that a point has written, or a check has read
 * @param progress of a revert that runs
 */
public record JobOutcome(
        @Tag(1) BackupJob job,
        @Tag(2) State state,
        @Tag(3) String cause,
        @Tag(4) long endedMicros,
        @Tag(5) String manifest,
        @Tag(6) long tables,
        @Tag(7) long bytes,
        @Tag(8) Optional<Reverted> reverted,
        @Tag(64) Optional<Progress> progress) {
    JobOutcome(
            BackupJob job,
            State state,
            String cause,
            long endedMicros,
            String manifest,
            long tables,
            long bytes,
            Optional<Reverted> reverted) {
        this(job, state, cause, endedMicros, manifest, tables, bytes, reverted, Optional.empty());
    }

    public enum State implements Coded {
        RUNNING(1),
        FAILED(2),
        DONE(3);

        private final int code;

        State(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** How many keys a revert has changed, or would. */
    public record Reverted(
            @Tag(1) long put, @Tag(2) long deleted, @Tag(3) long leftAlone) {
        Reverted plus(Change.Kind kind, int keys) {
            return kind == Change.Kind.PUT
                    ? new Reverted(put + keys, deleted, leftAlone)
                    : new Reverted(put, deleted + keys, leftAlone);
        }

        Reverted leavingOne() {
            return new Reverted(put, deleted, leftAlone + 1);
        }

        /** As the fact of its end has it. */
        String toText() {
            return put + " " + deleted + " " + leftAlone;
        }

        static Optional<Reverted> parse(String text) {
            return Optional.of(text.split(" ", -1))
                    .filter(it -> it.length == 3)
                    .map(it -> new Reverted(Long.parseLong(it[0]), Long.parseLong(it[1]), Long.parseLong(it[2])));
        }
    }

    /**
     * @param from all keys below this cut are reverted
     * @param countedUpTo the counts are of the keys below this cut
     * @param retirements see {@link BackupBench#retirements}
     */
    public record Progress(
            @Tag(1) Key from,
            @Tag(2) Key countedUpTo,
            @Tag(3) Reverted keys,
            @Tag(4) int retirements) {
        static Progress none(int retirements) {
            return new Progress(KeySpan.ALL.from(), KeySpan.ALL.from(), new Reverted(0, 0, 0), retirements);
        }

        /** For another pass over all keys, which counts none twice. */
        Progress again(int retirementsNow) {
            return new Progress(KeySpan.ALL.from(), countedUpTo, keys, retirementsNow);
        }
    }

    static JobOutcome running(BackupJob job, String waitingFor) {
        return running(job, waitingFor, Optional.empty());
    }

    static JobOutcome running(BackupJob job, String waitingFor, Optional<Progress> progress) {
        return new JobOutcome(job, State.RUNNING, waitingFor, 0, "", 0, 0, Optional.empty(), progress);
    }

    static JobOutcome failed(BackupJob job, String cause, long micros) {
        return new JobOutcome(job, State.FAILED, cause, micros, "", 0, 0, Optional.empty());
    }

    /** Of a point that keeps only some of its tables. */
    JobOutcome narrowedTo(String otherManifest, long fewerTables) {
        return new JobOutcome(job, state, cause, endedMicros, otherManifest, fewerTables, bytes, reverted);
    }

    boolean hasEnded() {
        return state != State.RUNNING;
    }
}
