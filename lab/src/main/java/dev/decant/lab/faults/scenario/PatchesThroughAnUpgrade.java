package dev.decant.lab.faults.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.HttpAnswer;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.SiteConnections;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Patches a document of the earlier release from every site, all through an upgrade. Each is refused, or else kept. */
final class PatchesThroughAnUpgrade {
    private static final String TABLE = "upgrade-patched";
    private static final String PATH = "/v1/tables/" + TABLE + "/docs/k";

    private final Map<String, Integer> statuses = new TreeMap<>();
    private volatile boolean isOver;

    void around(ScenarioRun run, Runnable upgrade) {
        try (Load load = run.besides("patched", List.of(new Table(TABLE, "hot", 1, 1)))) {
            load.createTables();
            run.await("the creation to end", () -> load.finishMoves(Duration.ofSeconds(10)));
            List<SiteConnections> sites =
                    load.clients().stream().map(it -> it.site()).toList();
            run.await(
                    "a document",
                    () -> sites.get(0).call("PUT", PATH, "{}").join().ok());
            CompletableFuture<Void> patching = CompletableFuture.runAsync(
                    () -> {
                        while (!isOver) {
                            sites.forEach(this::patch);
                            RetryingCalls.sleep(Duration.ofMillis(100));
                        }
                    },
                    task -> new Thread(task).start());
            try {
                upgrade.run();
            } finally {
                isOver = true;
            }
            patching.join();
            sites.forEach(site -> run.await("a patch after the upgrade", () -> patch(site)));
            sites.forEach(site -> run.await(
                    "just the acknowledged patches in " + site.name(),
                    () -> isAsAnswered(site.call("GET", PATH, "").join().json())));
            run.note("patches by status: "
                    + statuses.values().stream().collect(Collectors.groupingBy(it -> it, Collectors.counting())));
        }
    }

    private boolean patch(SiteConnections site) {
        String name = "p" + statuses.size();
        HttpAnswer answer = site.call("PATCH", PATH, "{\"" + name + "\":1}").join();
        statuses.put(name, answer.status());
        return answer.ok();
    }

    private boolean isAsAnswered(JsonNode document) {
        return statuses.entrySet().stream().allMatch(it -> it.getValue() / 100 != (document.has(it.getKey()) ? 4 : 2));
    }
}
