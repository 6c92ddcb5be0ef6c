package dev.decant.server.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Key;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.json.RawJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.NullUnmarked;
import org.jspecify.annotations.Nullable;

/** One entry of a batch. An invalid one has only a problem. */
@NullUnmarked // which parts it has depends on its kind, as Fields.check says
record BatchOp(
        Kind kind,
        TableRef table,
        Key key,
        WriteRequest write,
        RestoreRequest restore,
        String reservation,
        WriteDigest digest,
        DocumentVersion atLeast,
        Problem problem) {
    static final int MOST = 1000;
    static final String TOO_MANY = "batch-too-large";

    /**
     * The query's flag by which a client says that it reserves, so that no late try undoes a later write. A release
     * that cannot do that refuses the whole batch. Off, since a reservation takes a request of its own: a put took
     * 5.6 ms against 4.2 (journal 0640). Turn it on in any client that retries, as Decant's does.
     */
    static final String RESERVED = "reserved";

    /** A put of what an export has, and no writer could have put. */
    private static final String PUT_OVERSIZE = "put-oversize";

    private static final String BACKFILL_OVERSIZE = "backfill-oversize";

    private static final int LONGEST_NAME_BYTES = 6 * InputValidation.KEY_BYTES + 2;

    private static final List<String> FIELDS = List.of(
            "op",
            "table",
            "tableId",
            "key",
            "doc",
            "version",
            "reservation",
            WriteDigest.NAME,
            "ifMatch",
            "ifNoneMatch",
            "ttl",
            "atLeast",
            "cell");

    enum Kind {
        GET,
        PUT,
        DELETE,
        PATCH,
        BACKFILL,
        RESTORE,
        RESERVE
    }

    boolean isRound() {
        return write != null && !write.isPlain();
    }

    boolean isWrite() {
        return problem == null && kind != Kind.GET && kind != Kind.RESERVE;
    }

    /** Throws only for what spoils the whole batch. Touches nothing of the loop's, so any thread may call it. */
    static List<BatchOp> parseAll(ApiCall call) {
        return InputValidation.orInvalid(
                "invalid-body", () -> RawJson.parse(call.body(), json -> readBody(call, json)));
    }

    private static List<BatchOp> readBody(ApiCall call, JsonParser json) throws IOException {
        List<BatchOp> ops = null;
        boolean isObject = json.hasToken(JsonToken.START_OBJECT);
        while (isObject && json.nextToken() == JsonToken.FIELD_NAME) {
            if (!json.currentName().equals("ops") || ops != null || json.nextToken() != JsonToken.START_ARRAY) {
                throw notABatch();
            }
            ops = readOps(call, json);
        }
        if (ops == null) {
            throw notABatch();
        }
        return ops;
    }

    private static Problem notABatch() {
        return Problem.invalid("invalid-body", "send one object whose only field is the array \"ops\"");
    }

    private static List<BatchOp> readOps(ApiCall call, JsonParser json) throws IOException {
        boolean reserved = InputValidation.flag(call, RESERVED);
        List<BatchOp> ops = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            if (ops.size() == MOST) {
                throw new Problem(413, TOO_MANY, "send at most 1,000 ops in a batch");
            }
            Fields fields = new Fields();
            fields.read(call.body(), json);
            try {
                ops.add(fields.check(call, reserved));
            } catch (Problem problem) {
                ops.add(new BatchOp(null, null, null, null, null, null, null, null, problem));
            }
        }
        return ops;
    }

    int bytes() {
        return write != null ? write.text().length : restore != null ? restore.document().length : 0;
    }

    private static final class Fields {
        private String op = "";
        private @Nullable String table;
        private @Nullable String key;
        private @Nullable RawJson doc;
        private @Nullable String tableId;
        private @Nullable String version;
        private @Nullable String reservation;
        private @Nullable String digest;
        private @Nullable String ifMatch;
        private @Nullable String ifNoneMatch;
        private @Nullable String ttl;
        private @Nullable String atLeast;
        private @Nullable RawJson cell;
        private final Set<String> seen = new HashSet<>();
        private boolean hasOtherField;

        void read(byte[] body, JsonParser json) throws IOException {
            if (!json.hasToken(JsonToken.START_OBJECT)) {
                json.skipChildren();
                return;
            }
            while (json.nextToken() == JsonToken.FIELD_NAME) {
                String name = json.currentName();
                json.nextToken();
                if (!FIELDS.contains(name) || !seen.add(name)) {
                    hasOtherField = true;
                    json.skipChildren();
                    continue;
                }
                switch (name) {
                    case "op" -> op = text(body, json);
                    case "table" -> table = text(body, json);
                    case "key" -> key = text(body, json);
                    case "version" -> version = text(body, json);
                    case "reservation" -> reservation = text(body, json);
                    case WriteDigest.NAME -> digest = text(body, json);
                    case "ifMatch" -> ifMatch = text(body, json);
                    case "ifNoneMatch" -> ifNoneMatch = text(body, json);
                    case "ttl" -> ttl = text(body, json);
                    case "atLeast" -> atLeast = text(body, json);
                    case "cell" -> cell = RawJson.skip(body, json);
                    case "tableId" -> tableId = text(body, json);
                    default -> doc = json.hasToken(JsonToken.VALUE_NULL) ? null : RawJson.skip(body, json);
                }
            }
        }

        /** Empty for anything but a string of a sensible length, and nothing empty is valid. */
        private static String text(byte[] body, JsonParser json) throws IOException {
            RawJson value = RawJson.skip(body, json);
            return value.length() > LONGEST_NAME_BYTES ? "" : value.text().orElse("");
        }

        BatchOp check(ApiCall call, boolean reserved) {
            Kind kind =
                    switch (op) {
                        case "get" -> Kind.GET;
                        case "put", PUT_OVERSIZE -> Kind.PUT;
                        case "delete" -> Kind.DELETE;
                        case "patch" -> Kind.PATCH;
                        case "backfill", BACKFILL_OVERSIZE -> Kind.BACKFILL;
                        case "restore" -> Kind.RESTORE;
                        case "reserve" -> Kind.RESERVE;
                        default ->
                            throw Problem.invalid(
                                    "invalid-op",
                                    "\"op\" must be get, put, patch, delete, backfill, reserve or restore");
                    };
            boolean restores = kind == Kind.RESTORE;
            boolean backfills = kind == Kind.BACKFILL;
            boolean hasText = kind == Kind.PUT || kind == Kind.PATCH || backfills;
            boolean writes = hasText || kind == Kind.DELETE;
            if (((!writes || backfills) && (ifMatch != null || ifNoneMatch != null || ttl != null))
                    || (cell != null && !restores)
                    || (digest != null && kind != Kind.RESERVE)
                    || (atLeast != null && kind != Kind.GET)) {
                throw Problem.invalid(
                        "invalid-op",
                        "only a put, patch or delete takes a condition or a ttl, only a get atLeast, only a reserve a digest, and only a restore a cell");
            }
            if (hasOtherField || (doc != null && !hasText && !restores) || (version != null) != restores) {
                throw Problem.invalid(
                        "invalid-op",
                        "give op, table, key and perhaps tableId, each once; doc too for a put, patch or backfill; doc and version for a restore");
            }
            // All tries of a backfill are one write anyway, so it may go without.
            if (reservation != null ? !(reserved && writes) : reserved && writes && !backfills) {
                throw Problem.invalid(
                        "invalid-op",
                        "with reserved=true give each put, patch and delete a reservation; otherwise give none");
            }
            boolean isOversize = op.equals(PUT_OVERSIZE) || op.equals(BACKFILL_OVERSIZE);
            call.require(restores || isOversize ? Role.OPERATOR : kind == Kind.GET ? Role.READER : Role.WRITER);
            TableRef named = InputValidation.table(call.table(table), Optional.ofNullable(tableId));
            Key checked = InputValidation.key(key);
            return new BatchOp(
                    kind,
                    named,
                    checked,
                    writes
                            ? WriteRequest.of(
                                    backfills ? Change.Kind.PUT : Change.Kind.valueOf(kind.name()),
                                    hasText
                                            ? InputValidation.document(
                                                            doc,
                                                            isOversize
                                                                    ? InputValidation.MERGED_BYTES
                                                                    : InputValidation.DOCUMENT_BYTES)
                                                    .bytes()
                                            : new byte[0],
                                    ifMatch,
                                    ifNoneMatch,
                                    ttl)
                            : null,
                    restores ? RestoreRequest.of(checked, version, doc, cell) : null,
                    reservation,
                    digest == null ? null : WriteDigest.parse(digest),
                    atLeast == null ? null : InputValidation.version(atLeast),
                    null);
        }
    }
}
