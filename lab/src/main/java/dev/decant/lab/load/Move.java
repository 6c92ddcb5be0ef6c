package dev.decant.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** A move as the API shows it. What is absent is empty. */
public record Move(
        String id,
        String table,
        String state,
        boolean paused,
        String waitingFor,
        String from,
        String to,
        int shards,
        List<String> confirmations,
        boolean erased) {

    public static final List<String> STATES = List.of(
            "queued", "created", "mirroring", "copied", "consistent", "promoted", "expired", "dropped", "purged");

    static final Move NONE = new Move("", "", "", false, "", "", "", 0, List.of(), false);

    static Move of(JsonNode move) {
        List<String> confirmations = new ArrayList<>();
        move.path("timeline")
                .forEach(it -> confirmations.add(
                        it.path("step").asText() + " in " + it.path("site").asText()));
        return new Move(
                move.path("id").asText(),
                move.path("table").asText(),
                move.path("state").asText(),
                move.path("paused").asBoolean(),
                move.path("waitingFor").asText(""),
                move.at("/from/id").asText(),
                move.at("/to/id").asText(),
                move.at("/to/shards").asInt(),
                confirmations,
                move.path("erased").asBoolean());
    }

    public boolean reached(String wanted) {
        return STATES.indexOf(state) >= STATES.indexOf(wanted);
    }

    public boolean isConfirmed(String step, String site) {
        return confirmations.contains(step + " in " + site);
    }

    /** Also where the table has never moved. */
    public boolean isOver() {
        return id.isEmpty() || reached("purged");
    }
}
