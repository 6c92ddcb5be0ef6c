package dev.decant.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.decant.lab.history.HistoryEntry.Order;
import dev.decant.lab.history.HistoryEntry.Sighting;
import dev.decant.lab.history.Recorder;
import java.net.URI;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * An operator's calls for one table. Each blocks for a few seconds at most, and is empty if it was refused or has not
 * been answered by then. An order that was given up on may still take effect.
 */
public final class Moves {

    private static final int PATIENCE_SECONDS = 5;
    private static final HttpAnswer GAVE_UP = new HttpAnswer(0, "", "", Client.NO_BODY);

    private final int index;
    private final String path;
    private final Recorder recorder;
    private final Set<String> storages = ConcurrentHashMap.newKeySet();

    Moves(int index, String table, Recorder recorder) {
        this.index = index;
        this.path = "/v1/tables/" + table;
        this.recorder = recorder;
    }

    /** @param retain absent for the default */
    public Optional<Move> start(
            SiteConnections site, String placement, int shards, Optional<String> retain, boolean hold) {
        ObjectNode body = HttpAnswer.JSON
                .createObjectNode()
                .put("placement", placement)
                .put("shards", shards)
                .put("hold", hold);
        retain.ifPresent(time -> body.put("retain", time));
        return post(site, "/moves", body.toString());
    }

    /** It keeps the shards, and the old copy for no time. */
    public Optional<Move> collect(SiteConnections site, String placement, String age, boolean hold) {
        ObjectNode body = HttpAnswer.JSON
                .createObjectNode()
                .put("placement", placement)
                .put("collect", age)
                .put("retain", "0s")
                .put("hold", hold);
        return post(site, "/moves", body.toString());
    }

    /** @param verb cancel, promote, pause or resume */
    public Optional<Move> order(SiteConnections site, Move move, String verb) {
        return post(site, "/moves/" + move.id() + "/" + verb, "");
    }

    /** Lets a move go on that is paused, or may be held. */
    public void release(SiteConnections site, Move move) {
        if (move.paused() && !move.isOver()) {
            order(site, move, "resume");
        } else if (move.state().equals("consistent")) {
            order(site, move, "promote");
        }
    }

    public Optional<Move> latest(SiteConnections site) {
        return answerTo(site.call(site.idlest(), "GET", path, "")).map(table -> note(Move.of(table.path("move"))));
    }

    public Optional<Move> status(SiteConnections site, Move move) {
        return answerTo(site.call(site.idlest(), "GET", path + "/moves/" + move.id(), ""))
                .map(Move::of);
    }

    /** The ids of all the copies that the table has been seen to have. */
    public Set<String> storages() {
        return Set.copyOf(storages);
    }

    CompletableFuture<Optional<Sighting>> sight(SiteConnections site, URI server) {
        long start = recorder.now();
        return site.call(server, "GET", path, "")
                .thenApply(answer -> Optional.of(answer)
                        .filter(HttpAnswer::ok)
                        .map(HttpAnswer::json)
                        .map(table -> new Sighting(
                                index,
                                server.toString(),
                                start,
                                table.at("/primary/id").asText(),
                                table.at("/move/state").asText(),
                                table.at("/move/to/id").asText(),
                                table.path("storages").size())));
    }

    private Optional<Move> post(SiteConnections site, String rest, String body) {
        recorder.add(new Order(index, recorder.now()));
        return answerTo(site.call(site.idlest(), "POST", path + rest, body)).map(move -> note(Move.of(move)));
    }

    private Move note(Move move) {
        storages.add(move.from());
        storages.add(move.to());
        storages.remove("");
        return move;
    }

    private static Optional<JsonNode> answerTo(CompletableFuture<HttpAnswer> call) {
        HttpAnswer answer = call.completeOnTimeout(GAVE_UP, PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
        return answer.ok() ? Optional.of(answer.json()) : Optional.empty();
    }
}
