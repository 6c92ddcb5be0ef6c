package dev.decant.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import org.jspecify.annotations.Nullable;

/** One step of {@link DecantClient#batch}. */
public record Op(
        String op,
        String table,
        @Nullable String tableId,
        @Nullable String key,
        @Nullable String version,
        @JsonProperty("doc") @JsonRawValue @Nullable String json) {
    public Op {
        if (json != null) {
            Json.requireOneValue(json);
        }
    }

    public static Op get(String table, String key) {
        return new Op("get", table, null, key, null, null);
    }

    public static Op put(String table, @Nullable String key, String json) {
        return new Op("put", table, null, key, null, json);
    }

    public static Op delete(String table, String key) {
        return new Op("delete", table, null, key, null, null);
    }

    /** Stores an entry of {@link Documents#scanExact} as it was, unless its key has a greater version. For operators. */
    public static Op restore(String table, Document exact) {
        return new Op("restore", table, null, exact.key(), exact.version(), exact.json());
    }

    /** The same op, for the table with this {@link Table#id} and no later one of its name. */
    public Op onlyIn(String id) {
        return new Op(op, table, id, key, version, json);
    }

    /**
     * What the single call would have answered. An op that failed is not sent again: that is the caller's choice.
     *
     * @param code the reason for a failure, otherwise null
     * @param json the document that a get found, otherwise null
     */
    public record Result(
            int status,
            String code,
            String detail,
            String version,

            @JsonProperty("doc") @JsonRawValue @JsonDeserialize(using = Json.Verbatim.class)
            String json) {
        public boolean succeeded() {
            return status < 300;
        }
    }
}
