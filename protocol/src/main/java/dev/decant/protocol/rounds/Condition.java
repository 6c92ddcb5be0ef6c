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
        VERSION
    }

    public static Condition ofVersion(String version) {
        return new Condition(Kind.VERSION, version);
    }

    boolean holdsFor(Optional<Row> document) {
        return switch (kind) {
            case ALWAYS -> true;
            case PRESENT -> document.isPresent();
            case ABSENT -> document.isEmpty();
            case VERSION ->
                document.filter(it -> it.shownVersion().toString().equals(version))
                        .isPresent();
        };
    }
}
