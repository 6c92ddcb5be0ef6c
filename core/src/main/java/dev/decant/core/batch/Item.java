package dev.decant.core.batch;

import dev.decant.core.flow.Wire;
import dev.decant.core.plan.Plan;
import dev.decant.core.port.Line;
import java.util.HexFormat;

/**
 * One line of a batch, and how far it has come.
 *
 * @param bytes the table's size when the plan was applied
 * @param detail the reason for a refusal, or empty
 */
record Item(Plan.Move move, long bytes, Stage stage, String detail) {

    /** The line's stamp, so that an item never goes back, whichever driver writes last. */
    enum Stage {
        WAITING,
        /** Stored before its move is ordered, so that a later driver knows to look for that move. */
        MOVING,
        REFUSED,
        CANCELLED,
        PROMOTED,
        PURGED
    }

    Item at(Stage next) {
        return new Item(move, bytes, next, "");
    }

    Item refused(String reason) {
        return new Item(move, bytes, Stage.REFUSED, reason);
    }

    Line toLine() {
        return new Line(
                HexFormat.of().toHexDigits(move.line()),
                stage.ordinal() + 1,
                move.write(Wire.out()).number(bytes).text(detail).seal());
    }

    static Item of(Line line) {
        return Wire.read(
                line.value(),
                in -> new Item(Plan.Move.read(in), in.number(), Stage.values()[(int) line.stamp() - 1], in.text()));
    }
}
