package dev.decant.operations.backup;

import dev.decant.protocol.row.Coded;
import dev.decant.store.format.Tag;
import java.util.Optional;

/**
 * How far a point, a check or a revert has come.
 *
 * @param cause why it has failed, or what it waits for, or empty
 * @param manifest the name of a point's object. A failed point has one too, if it has saved some of its tables
 * @param bytes that a point has written, or a check has read
 */
public record JobOutcome(
        @Tag(1) BackupJob job,
        @Tag(2) State state,
        @Tag(3) String cause,
        @Tag(4) long endedMicros,
        @Tag(5) String manifest,
        @Tag(6) long tables,
        @Tag(7) long bytes,
        @Tag(8) Optional<Reverted> reverted) {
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

    /** Keys, as the run that ended the revert counted them. */
    public record Reverted(
            @Tag(1) long put, @Tag(2) long deleted, @Tag(3) long leftAlone) {}

    static JobOutcome running(BackupJob job, String waitingFor) {
        return new JobOutcome(job, State.RUNNING, waitingFor, 0, "", 0, 0, Optional.empty());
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
