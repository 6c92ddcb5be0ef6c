package dev.decant.protocol.rounds;

import dev.decant.protocol.row.Row;
import java.util.Optional;

/** What a document must be for a write to apply. */
public record Condition(Kind kind, String version) {
    public static final Condition ALWAYS = new Condition(Kind.ALWAYS, "");
    public static final Condition PRESENT = new Condition(Kind.PRESENT, "");
    public static final Condition ABSENT = new Condition(Kind.ABSENT, "");

    public enum Kind {
        ALWAYS,
        PRESENT,
        ABSENT,
        VERSION,
        /** A revert's: the row has no timestamp above the one that the version gives. */
        UNCHANGED
    }

    public static Condition ofVersion(String version) {
        return new Condition(Kind.VERSION, version);
    }

    public static Condition unchangedSince(long micros) {
        return new Condition(Kind.UNCHANGED, Long.toString(micros));
    }

    /** @param row may be a deletion's marker */
    public boolean holdsFor(Optional<Row> row) {
        Optional<Row> document = row.filter(it -> !it.isDeletion());
        return switch (kind) {
            case ALWAYS -> true;
            case PRESENT -> document.isPresent();
            case ABSENT -> document.isEmpty();
            case UNCHANGED ->
                row.stream().allMatch(it -> Math.max(it.claim(), it.greatestMicros()) <= Long.parseLong(version));
            case VERSION ->
                document.filter(it -> it.shownVersion().toString().equals(version))
                        .isPresent();
        };
    }

    /** Whether an absent key may hide a deletion that would have made it false, if markers up to that floor have been collected. */
    boolean isUnknownFor(Optional<Row> row, long floor) {
        return kind == Kind.UNCHANGED && row.filter(Row::isWritten).isEmpty() && floor > Long.parseLong(version);
    }
}
