package dev.decant.sim.story;

import static java.util.Objects.requireNonNull;

import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.Key;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.check.KeyRequest;
import dev.decant.sim.check.KeyRequest.Told;
import dev.decant.sim.check.RoundClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * {@code doc get|put|delete|patch|backfill KEY [if NAME|absent] [ttl TIME] [as NAME] [reserved NAME]}, and {@code doc try NAME}. {@code as}
 * names the answer's version. {@code reserved} only takes a reservation, and each {@code try} then sends the write with it.
 */
final class RoundCommands {
    private final RoundClient client;
    private final Map<String, Condition> conditions = new HashMap<>(Map.of("absent", Condition.ABSENT));
    private final Map<String, RoundClient.Tries> reserved = new HashMap<>();

    RoundCommands(RoundClient client) {
        this.client = client;
    }

    CompletableFuture<String> send(StoryCommand words, SimulatedProcess<ServerRole> server) {
        if (words.word(1).equals("try")) {
            return requireNonNull(reserved.get(words.word(2))).at(server).thenApply(told -> describe(words, told));
        }
        Key key = RoundClient.key(words.word(2));
        KeyRequest.Wish wish = new KeyRequest.Wish(
                StoryCommand.constant(KeyRequest.Verb.class, words.word(1)),
                words.option("if")
                        .map(name -> requireNonNull(conditions.get(name)))
                        .orElse(Condition.ALWAYS),
                words.duration("ttl", Duration.ZERO));
        if (words.has("reserved")) {
            return client.reserve(server, StoryWorld.TABLE, key, wish).thenApply(tries -> {
                reserved.put(words.after("reserved"), tries);
                return "reserved";
            });
        }
        return client.send(server, StoryWorld.TABLE, key, wish).thenApply(told -> describe(words, told));
    }

    private String describe(StoryCommand words, Told told) {
        words.option("as").ifPresent(name -> conditions.put(name, Condition.ofVersion(told.version())));
        return switch (told.status()) {
            case OK -> told.document().isEmpty() ? "ok" : told.document();
            case NOT_FOUND -> "not found";
            case CONDITION_FAILED -> words.word(1).equals("backfill") ? "skipped" : "refused: condition-failed";
            case NOT_HOME -> "refused: not-home";
            case OVERTAKEN -> "refused: reservation-overtaken";
            case UNKNOWN -> told.document().isEmpty() ? "failed: outcome unknown" : "refused: " + told.document();
        };
    }
}
