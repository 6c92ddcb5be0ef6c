package dev.decant.server.api;

import dev.decant.protocol.support.Generations;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import java.util.Map;
import java.util.OptionalLong;

/** {@link Generations} in the API. A call carries its own in a header, which a server of an earlier release passes over. */
final class GenerationCalls {
    private static final String HEADER = "Decant-Generation";

    private GenerationCalls() {}

    static Reply reply(long generation) {
        return Reply.json(200, Map.of("generation", generation));
    }

    static OptionalLong generationIn(ApiCall call) {
        return call.header(HEADER).stream()
                .mapToLong(text -> {
                    if (!text.matches("[0-9]{1,18}")) {
                        throw Problem.invalid("invalid-generation", HEADER + " must be the number that was given");
                    }
                    return Long.parseLong(text);
                })
                .findFirst();
    }
}
