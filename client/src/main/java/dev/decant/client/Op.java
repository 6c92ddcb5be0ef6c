package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One step of {@link DecantClient#batch}. */
public record Op(
        String op,
        String table,
        @Nullable String tableId,
        @Nullable String key,
        @Nullable String version,
        @JsonProperty("doc") @JsonRawValue @Nullable String json,
        @Nullable String reservation,
        @Nullable String ifMatch,
        @Nullable String ifNoneMatch,
        @Nullable String ttl,
        @Nullable String atLeast,
        @Nullable String cell) {
    public Op {
        if (json != null) {
            Json.requireOneValue(json);
        }
    }

    /** One without options. */
    public Op(
            String op,
            String table,
            @Nullable String tableId,
            @Nullable String key,
            @Nullable String version,
            @Nullable String json,
            @Nullable String reservation) {
        this(op, table, tableId, key, version, json, reservation, null, null, null, null, null);
    }

    public static Op get(String table, String key) {
        return new Op("get", table, null, key, null, null, null);
    }

    public static Op put(String table, @Nullable String key, String json) {
        return new Op("put", table, null, key, null, json, null);
    }

    /** Like {@link #put}, also of a document that the patches of several sites have taken past 1 MiB. That takes an operator. */
    public static Op putExported(String table, @Nullable String key, String json) {
        return new Op(isOversize(json) ? "put-oversize" : "put", table, null, key, null, json, null);
    }

    /**
     * Stores a document unless its key has one or a deletion, and loses to every other write, whenever and wherever that is made. It is
     * safe to repeat. A table that has begun to collect its deletions refuses it with 410.
     */
    public static Op backfill(String table, @Nullable String key, String json) {
        return new Op("backfill", table, null, key, null, json, null);
    }

    /** Is to {@link #backfill} what {@link #putExported} is to {@link #put}. */
    public static Op backfillExported(String table, @Nullable String key, String json) {
        return new Op(isOversize(json) ? "backfill-oversize" : "backfill", table, null, key, null, json, null);
    }

    private static boolean isOversize(String json) {
        return json.length() > Json.DOCUMENT_BYTES / 3 && json.getBytes(UTF_8).length > Json.DOCUMENT_BYTES;
    }

    /** Merges a JSON object into the document (RFC 7396). */
    public static Op patch(String table, String key, String json) {
        return new Op("patch", table, null, key, null, json, null);
    }

    public static Op delete(String table, String key) {
        return new Op("delete", table, null, key, null, null, null);
    }

    /** Stores an entry of {@link Documents#scanExact} as it was, unless its key has a greater version. For operators. */
    public static Op restore(String table, Document exact) {
        return new Op(
                "restore",
                table,
                null,
                exact.key(),
                exact.version(),
                exact.json(),
                null,
                null,
                null,
                null,
                null,
                exact.cell());
    }

    /** The same op, for the table with this {@link Table#id} and no later one of its name. */
    public Op onlyIn(String id) {
        return new Op(op, table, id, key, version, json, reservation, ifMatch, ifNoneMatch, ttl, atLeast, cell);
    }

    /** The same put, delete or patch, only if the document has this version, or any for {@code *}. Otherwise it gets 412. */
    public Op ifMatch(String expected) {
        return new Op(
                op,
                table,
                tableId,
                key,
                version,
                json,
                reservation,
                requireNonNull(expected),
                ifNoneMatch,
                ttl,
                atLeast,
                cell);
    }

    /** The same put, only if there is no document. Otherwise it gets 412. */
    public Op ifAbsent() {
        return new Op(op, table, tableId, key, version, json, reservation, ifMatch, "*", ttl, atLeast, cell);
    }

    /** The same put, of a document that is deleted after so long. */
    public Op ttl(Duration life) {
        return new Op(
                op,
                table,
                tableId,
                key,
                version,
                json,
                reservation,
                ifMatch,
                ifNoneMatch,
                Request.spell(life),
                atLeast,
                cell);
    }

    /** The same get, answered only once the site has that write, or one that overrules it. */
    public Op atLeast(String written) {
        return new Op(op, table, tableId, key, version, json, reservation, ifMatch, ifNoneMatch, ttl, written, cell);
    }

    /** A batch stores a document without the white space around it. Null for a ttl that only the server can read. */
    @Nullable
    String digest() {
        return ttl != null && !ttl.matches("[1-9][0-9]*ms")
                ? null
                : WriteDigests.of(
                        op.equals("put-oversize") ? "put" : op,
                        ifMatch,
                        ifNoneMatch,
                        ttl,
                        json == null || op.equals("delete")
                                ? new byte[0]
                                : json.trim().getBytes(UTF_8));
    }

    Op reserved(String text) {
        return new Op(op, table, tableId, key, version, json, text, ifMatch, ifNoneMatch, ttl, atLeast, cell);
    }

    /** Whether it restores a row that no one site could have made, and that may not fit a usual batch. */
    boolean needsOversizeBatch() {
        return (cell != null && cell.length() > 6 * Json.DOCUMENT_BYTES)
                || (op.equals("restore") && json != null && json.length() > 3 * Json.DOCUMENT_BYTES);
    }

    boolean isGet() {
        return op.equals("get");
    }

    /** Whether it needs a reservation to be repeated, which a restore and a backfill do not. */
    boolean isWrite() {
        return op.equals("put") || op.equals("put-oversize") || op.equals("delete") || op.equals("patch");
    }

    boolean isPlainWrite() {
        return isWrite() && !op.equals("patch") && ifMatch == null && ifNoneMatch == null;
    }

    boolean lacksReservation() {
        return isWrite() && reservation == null;
    }

    /**
     * What the single call would have answered. An op that failed is not sent again: that is the caller's choice.
     *
     * @param code the reason for a failure, otherwise null
     * @param json the document that a get found, otherwise null
     * @param retry after a failure, the op to send so that both tries are one write. Null if there is no such op, as
     *     the write had no reservation and may yet land, or would now undo a later write of its key in the batch
     * @param home with the code {@code not-home}, the site to which the op must go. Otherwise null
     * @param skipped whether a backfill found another document or a deletion. No document has its version then
     */
    public record Result(
            int status,
            String code,
            String detail,
            String version,

            @JsonProperty("doc") @JsonRawValue @JsonDeserialize(using = Json.Verbatim.class)
            String json,

            @Nullable Op retry,
            @Nullable String home,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean skipped) {
        @SuppressWarnings("NullAway") // as where the answer leaves them out
        static Result failed(int status, String code, String detail, @Nullable Op retry) {
            return new Result(status, code, detail, null, null, retry, null, false);
        }

        Result withRetry(@Nullable Op other) {
            return new Result(status, code, detail, version, json, other, home, skipped);
        }

        /** As {@link DecantException.Unanswered#isPending}. */
        @JsonIgnore
        public boolean isPending() {
            return DecantException.Unanswered.WRITE_PENDING.equals(code);
        }

        public boolean succeeded() {
            return status < 300;
        }
    }
}
