package dev.decant.operations.batch;

import dev.decant.operations.plan.MovePlan;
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
        if (!move.runs().isEmpty() || move.collect().isPresent()) {
            out.runs(move.runs());
        }
        move.collect().ifPresent(age -> out.number(age.toMillis()));
        return new MetadataRow(move.table().name(), stage.code(), out.seal());
    }

    static BatchItem of(MetadataRow line) {
        return RecordCodec.read(line.value(), in -> {
            MovePlan.Move move = MovePlan.Move.read(in);
            long bytes = in.number();
            String detail = in.text();
            MovePlan.Move seated = in.hasMore() ? move.withRuns(in.runs()) : move;
            return new BatchItem(
                    in.hasMore() ? seated.collecting(Duration.ofMillis(in.number())) : seated,
                    bytes,
                    Coded.of(Stage.class, line.stamp()),
                    detail);
        });
    }
}
