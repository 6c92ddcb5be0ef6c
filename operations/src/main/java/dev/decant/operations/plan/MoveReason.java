package dev.decant.operations.plan;

import dev.decant.mover.config.Durations;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Why a plan proposed a line, as its word {@code because=} says. The move is skipped if that no longer holds when it is about to begin.
 *
 * @param figure what the kind says
 * @param source tells the storage that the plan saw, unless the figure does. Only from format level 7 on
 */
public record MoveReason(Kind kind, long figure, Optional<Long> source) {
    private static final Pattern FORM = Pattern.compile("([a-z]+):([^@]+)(?:@([0-9]{1,12}))?");

    public MoveReason(Kind kind, long figure) {
        this(kind, figure, Optional.empty());
    }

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
        return new MoveReason(Kind.MISPLACED, numberOf(primary));
    }

    MoveReason from(Storage primary) {
        return kind == Kind.MISPLACED ? this : new MoveReason(kind, figure, Optional.of(numberOf(primary)));
    }

    /** A plan has chosen its destination, and checked its cooldown, for the storage that it saw. */
    boolean wasMovedSince(Storage primary) {
        return (kind == Kind.MISPLACED ? figure : source.orElse(numberOf(primary))) != numberOf(primary);
    }

    private static long numberOf(Storage storage) {
        return Integer.toUnsignedLong(storage.id().hashCode());
    }

    static MoveReason parse(String text) {
        Matcher parts = FORM.matcher(text);
        for (Kind kind : Kind.values()) {
            if (parts.matches()
                    && parts.group(1).equals(nameOf(kind))
                    && (kind == Kind.IDLE || parts.group(2).matches("[0-9]{1,12}"))) {
                return new MoveReason(
                        kind,
                        kind == Kind.IDLE ? Durations.parse(parts.group(2)).toMillis() : Long.parseLong(parts.group(2)),
                        Optional.ofNullable(parts.group(3)).map(Long::valueOf));
            }
        }
        throw new IllegalArgumentException(
                "leave because= as the plan gave it, or remove it to move the table regardless");
    }

    /** It must end its record. */
    public RecordCodec.Out write(RecordCodec.Out out) {
        out.code(kind).number(figure);
        source.ifPresent(out::number);
        return out;
    }

    public static MoveReason read(RecordCodec.In in) {
        return new MoveReason(
                in.code(Kind.class), in.number(), in.hasMore() ? Optional.of(in.number()) : Optional.empty());
    }

    private static String nameOf(Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
        return nameOf(kind) + ":"
                + (kind == Kind.IDLE ? Durations.format(Duration.ofMillis(figure)) : String.valueOf(figure))
                + source.map(it -> "@" + it).orElse("");
    }
}
