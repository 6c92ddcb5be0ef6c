package dev.decant.server.api;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.server.access.Role;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.store.catalog.LevelHold;
import dev.decant.store.catalog.StoreClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cluster's format level, what its rise waits for, and an operator's hold. */
public record LevelRoutes(StoreClient store) implements RouteGroup {
    /** @param latest the highest that the answering server knows */
    record Level(int current, int latest, boolean held) {
        static CompletableFuture<Level> of(StoreClient store) {
            return store.level()
                    .read()
                    .thenCombine(
                            new LevelHold(store).isHeld(),
                            (level, isHeld) -> new Level(level.code(), FormatLevel.LATEST.code(), isHeld));
        }
    }

    record ShownLevel(int current, int latest, boolean held, List<String> waitingFor) {}

    @Override
    public void addTo(Routes routes) {
        LevelHold hold = new LevelHold(store);
        routes.get("/v1/level", Role.READER, call -> show());
        routes.get(
                "/v1/level/generation", Role.OPERATOR, call -> hold.generation().thenApply(GenerationCalls::reply));
        routes.post(
                        "/v1/level/hold",
                        Role.OPERATOR,
                        call -> hold.hold(GenerationCalls.generationIn(call)).thenCompose(held -> show()))
                .withoutBody()
                .actingOnEveryRepeat();
        routes.post(
                        "/v1/level/resume",
                        Role.OPERATOR,
                        call -> hold.release(GenerationCalls.generationIn(call)).thenCompose(released -> show()))
                .withoutBody()
                .actingOnEveryRepeat();
    }

    private CompletableFuture<Reply> show() {
        return Level.of(store)
                .thenCompose(level -> lagging(level)
                        .thenApply(names ->
                                Reply.json(200, new ShownLevel(level.current, level.latest, level.held, names))));
    }

    private CompletableFuture<List<String>> lagging(Level level) {
        return level.current == level.latest
                ? CompletableFuture.completedFuture(List.of())
                : store.level().census().recent().thenApply(count -> count.lagging(FormatLevel.LATEST));
    }
}
