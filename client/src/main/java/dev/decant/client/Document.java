package dev.decant.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;

/**
 * One document of a table.
 *
 * @param version compares as a plain string with the key's other versions: the greater wins
 * @param json the document's text
 */
public record Document(
        String key,
        String version,

        @JsonProperty("doc") @JsonRawValue @JsonDeserialize(using = Json.Verbatim.class)
        String json) {}
