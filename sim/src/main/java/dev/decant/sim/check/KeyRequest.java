package dev.decant.sim.check;

import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Version;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One client's request for a key, with all its tries and what they were told. A put's document is {@code {"id":N}}. A patch adds
 * {@code "pN"} to an object of its site's own, and sets {@code "last"}. So every document tells which writes made it. It may
 * also set a top-level field {@code "qN"} of its own, which no other patch replaces.
 */
public final class KeyRequest {
    public enum Verb {
        GET,
        PUT,
        DELETE,
        PATCH,
        /** One that is skipped counts as {@code CONDITION_FAILED}. */
        BACKFILL
    }

    public enum Status {
        UNKNOWN,
        OK,
        CONDITION_FAILED,
        NOT_FOUND,
        NOT_HOME,
        /** A plain write, whose reservation a patch or a conditional write has passed. */
        OVERTAKEN
    }

    /** @param version and document are empty where the answer has none */
    public record Told(Status status, String version, String document) {
        public static Told of(Status status) {
            return new Told(status, "", "");
        }

        @Override
        public String toString() {
            return (status + " " + version + " " + document).strip();
        }
    }

    /** @param ttl zero for none */
    public record Wish(Verb verb, Condition condition, Duration ttl) {
        public static final Wish GET = new Wish(Verb.GET, Condition.ALWAYS, Duration.ZERO);
    }

    final long id;
    final int site;
    final Wish wish;
    final long began;
    final boolean hasOwnField;
    long ended = Long.MAX_VALUE;

    /** Of a plain write, a time by which its version had been chosen. */
    long reservedBy = Long.MAX_VALUE;

    Told told = Told.of(Status.UNKNOWN);
    Optional<DocumentVersion> version = Optional.empty();

    /** When a try was first told that it is pending. */
    long pendingSince = Long.MAX_VALUE;

    /** Of a pending write, if its client can tell. */
    Optional<Version> pendingRoot = Optional.empty();

    /** The later answers that differ from the first, by when they came. */
    final SortedMap<Long, Told> others = new TreeMap<>();

    KeyRequest(long id, int site, Wish wish, long beganNanos, boolean hasOwnField) {
        this.id = id;
        this.site = site;
        this.wish = wish;
        this.began = beganNanos;
        this.hasOwnField = hasOwnField;
    }

    public Wish wish() {
        return wish;
    }

    /** Its first answer. */
    public Told told() {
        return told;
    }

    /** The body to send. */
    public String text() {
        return switch (wish.verb) {
            case PUT, BACKFILL -> "{\"id\":" + id + "}";
            case PATCH ->
                "{\"s%d\":{\"p%d\":1},\"last\":%d%s}".formatted(site, id, id, hasOwnField ? ",\"q" + id + "\":1" : "");
            case GET, DELETE -> "";
        };
    }

    public boolean isPlain() {
        return wish.verb != Verb.PATCH && wish.condition.equals(Condition.ALWAYS);
    }

    /** Its reservation has been answered. */
    public void hearReserved(long nanos) {
        reservedBy = nanos;
    }

    /** One try has ended. */
    public void hear(Told answer, long nanos) {
        if (answer.status == Status.UNKNOWN) {
            return;
        }
        if (told.status == Status.UNKNOWN) {
            told = answer;
            ended = nanos;
            version = answer.status == Status.OK
                    ? Optional.of(DocumentVersion.parse(answer.version).orElseThrow())
                    : Optional.empty();
        } else if (!told.equals(answer)) {
            others.put(nanos, answer);
        }
    }

    /** One try of a plain write has ended with {@code write-pending}. */
    public void hearPending(Optional<Version> root, long nanos) {
        pendingSince = Math.min(pendingSince, nanos);
        pendingRoot = root;
    }

    /** As its client knew it just before then. */
    KeyRequest asOf(long nanos) {
        KeyRequest earlier = new KeyRequest(id, site, wish, began, hasOwnField);
        earlier.hearPending(pendingRoot, pendingSince);
        earlier.hearReserved(reservedBy);
        if (ended < nanos) {
            earlier.hear(told, ended);
            earlier.others.putAll(others.headMap(nanos));
        }
        return earlier;
    }

    boolean is(Verb verb) {
        return wish.verb == verb;
    }

    boolean makesDocument() {
        return is(Verb.PUT) || is(Verb.BACKFILL);
    }

    boolean isConditional() {
        return !wish.condition.equals(Condition.ALWAYS);
    }

    boolean isOk() {
        return told.status == Status.OK;
    }

    boolean mayHaveWritten() {
        return wish.verb != Verb.GET && (isOk() || told.status == Status.UNKNOWN);
    }

    DocumentVersion shown() {
        return version.orElseThrow();
    }

    Optional<DocumentVersion> expected() {
        return DocumentVersion.parse(wish.condition.version());
    }

    @Override
    public String toString() {
        return "[%s %d in site %d, if %s %s: %s]"
                .formatted(wish.verb, id, site, wish.condition.kind(), wish.condition.version(), told);
    }
}
