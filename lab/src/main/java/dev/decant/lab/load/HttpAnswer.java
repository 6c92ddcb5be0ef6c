package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.decant.lab.history.Outcome;
import java.io.IOException;

/** An HTTP response. Where none came, the status is 0 and the body says why. */
public record HttpAnswer(int status, String etag, String beside, byte[] body) {

    static final ObjectMapper JSON = new ObjectMapper();

    static HttpAnswer none(Throwable why) {
        return new HttpAnswer(0, "", "", why.getClass().getSimpleName().getBytes(UTF_8));
    }

    public boolean ok() {
        return status / 100 == 2;
    }

    /** The body, or a missing node if it is not JSON. */
    public JsonNode json() {
        try {
            return JSON.readTree(body);
        } catch (IOException e) {
            return MissingNode.getInstance();
        }
    }

    public Outcome outcome() {
        return Outcome.of(status, ok() ? "" : json().path("code").asText());
    }

    /** A few words by which failures can be counted. */
    String reason() {
        return status == 0
                ? new String(body, UTF_8)
                : status + " " + json().path("code").asText();
    }

    @Override
    public String toString() {
        return status + " " + new String(body, UTF_8);
    }
}
