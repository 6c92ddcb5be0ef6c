package dev.decant.operations.plan;

import dev.decant.mover.config.Durations;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.Locale;

/**
 * Why a plan proposed a line, as its word {@code because=} says. The move is skipped if that no longer holds when it is about to begin.
 *
 * @param figure what the kind says
 */
public record MoveReason(Kind kind, long figure) {
    public enum Kind implements Coded {
        /** No client has used it for so many milliseconds. */
        IDLE(1),
        /** It has over so many requests a second. */
        USED(2),
        /** A shard has over so many requests a second, or is too large. */
        HOT(3),
        /** It lies where it is not wanted. The figure tells the storage that the plan saw. */
        MISPLACED(4);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    static MoveReason misplaced(Storage primary) {
        return new MoveReason(
                Kind.MISPLACED, Integer.toUnsignedLong(primary.id().hashCode()));
    }

    static MoveReason parse(String text) {
        String[] parts = text.split(":", 2);
        for (Kind kind : Kind.values()) {
            if (parts.length == 2
                    && parts[0].equals(nameOf(kind))
                    && (kind == Kind.IDLE || parts[1].matches("[0-9]{1,12}"))) {
                return new MoveReason(
                        kind, kind == Kind.IDLE ? Durations.parse(parts[1]).toMillis() : Long.parseLong(parts[1]));
            }
        }
        throw new IllegalArgumentException(
                "leave because= as the plan gave it, or remove it to move the table regardless");
    }

    public RecordCodec.Out write(RecordCodec.Out out) {
        return out.code(kind).number(figure);
    }

    public static MoveReason read(RecordCodec.In in) {
        return new MoveReason(in.code(Kind.class), in.number());
    }

    private static String nameOf(Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
        return nameOf(kind) + ":"
                + (kind == Kind.IDLE ? Durations.format(Duration.ofMillis(figure)) : String.valueOf(figure));
    }
}
