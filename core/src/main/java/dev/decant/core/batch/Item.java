package dev.decant.core.batch;

import dev.decant.core.flow.Coded;
import dev.decant.core.flow.Wire;
import dev.decant.core.plan.Plan;
import dev.decant.core.port.Line;

/**
 * One line of a batch, and how far it has come.
 *
 * @param bytes the table's size when the plan was applied
 * @param detail the reason for a refusal, or empty
 */
record Item(Plan.Move move, long bytes, Stage stage, String detail) {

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

    Item at(Stage next) {
        return new Item(move, bytes, next, "");
    }

    Item refused(String reason) {
        return new Item(move, bytes, Stage.REFUSED, reason);
    }

    /** By table, and not by line: a plan that is applied again may have other comments, and must meet its own items. */
    Line toLine() {
        return new Line(
                move.table().name(),
                stage.code(),
                move.write(Wire.out()).number(bytes).text(detail).seal());
    }

    static Item of(Line line) {
        return Wire.read(
                line.value(),
                in -> new Item(Plan.Move.read(in), in.number(), Coded.of(Stage.class, line.stamp()), in.text()));
    }
}
