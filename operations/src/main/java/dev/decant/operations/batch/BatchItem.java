package dev.decant.operations.batch;

import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.plan.MoveReason;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;

/**
 * One line of a batch, and how far it has come.
 *
 * @param bytes the table's size when the plan was applied
 * @param detail the reason for a refusal, or empty
 */
record BatchItem(MovePlan.Move move, long bytes, Stage stage, String detail) {

    /** In place of an age to collect, before a reason. Both are written from format level 5 on. */
    private static final long NO_AGE = -1;

    /** Its code is the line's stamp, so that an item never goes back, whichever driver writes last. */
    enum Stage implements Coded {
        WAITING(1),
        /** Stored before its move is ordered, so that a later driver knows to look for that move. */
        MOVING(2),
        REFUSED(3),
        CANCELLED(4),
        PROMOTED(5),
        PURGED(6);

        private final int code;

        Stage(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    String table() {
        return move.table().name();
    }

    BatchItem at(Stage next) {
        return new BatchItem(move, bytes, next, "");
    }

    BatchItem refused(String reason) {
        return new BatchItem(move, bytes, Stage.REFUSED, reason);
    }

    /** By table, and not by line: a plan that is applied again may have other comments, and must meet its own items. */
    MetadataRow toRow() {
        RecordCodec.Out out = move.write(RecordCodec.out()).number(bytes).text(detail);
        if (!move.runs().isEmpty()
                || move.collect().isPresent()
                || move.because().isPresent()) {
            out.runs(move.runs());
        }
        if (move.collect().isPresent() || move.because().isPresent()) {
            out.number(move.collect().map(Duration::toMillis).orElse(NO_AGE));
        }
        move.because().ifPresent(reason -> reason.write(out));
        return new MetadataRow(move.table().name(), stage.code(), out.seal());
    }

    static BatchItem of(MetadataRow line) {
        return RecordCodec.read(line.value(), in -> {
            MovePlan.Move move = MovePlan.Move.read(in);
            long bytes = in.number();
            String detail = in.text();
            MovePlan.Move seated = in.hasMore() ? move.withRuns(in.runs()) : move;
            long age = in.hasMore() ? in.number() : NO_AGE;
            MovePlan.Move whole = age == NO_AGE ? seated : seated.collecting(Duration.ofMillis(age));
            return new BatchItem(
                    in.hasMore() ? whole.because(MoveReason.read(in)) : whole,
                    bytes,
                    Coded.of(Stage.class, line.stamp()),
                    detail);
        });
    }
}
