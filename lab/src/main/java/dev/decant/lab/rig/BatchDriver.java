package dev.decant.lab.rig;

import static dev.decant.lab.rig.BatchTimeline.ROUND_SECONDS;
import static dev.decant.lab.rig.BatchTimeline.SLOT_SECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.lab.load.HttpAnswer;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.SiteConnections;
import dev.decant.lab.rig.BatchTimeline.Period;
import dev.decant.lab.rig.BatchTimeline.Progress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Sees one batch through, to the end of its disk work and of the quiet time after it. */
final class BatchDriver {
    static final String CANCELLED = "cancelled at the time limit";
    private static final int DISK_PATIENCE_SECONDS = 240;
    /** Disk work comes in bursts, so one look that finds no work proves nothing. */
    private static final int IDLE_SECONDS = 10;

    private final List<SiteConnections> sites;
    private final SiteConnections first;
    private final OptionalInt heldSlot;
    private final boolean endsAtPurge;
    private final Period quietBefore;
    private final long began = now() + 1;
    private final long deadline;
    private final String name = "rig-" + began;
    private final List<Long> holds = new CopyOnWriteArrayList<>();
    private final List<Progress> progress = new ArrayList<>();
    private final ScheduledExecutorService holder = Executors.newSingleThreadScheduledExecutor();

    private record Look(JsonNode batch, boolean nodesIdle) {
        int count(String moves) {
            return batch.path("moves").path(moves).asInt();
        }
    }

    private double slowestLookSeconds;

    /** @param heldSlot which of each round's three slots is held, from 0, or none if the batch runs unbroken */
    BatchDriver(
            List<SiteConnections> sites, OptionalInt heldSlot, boolean endsAtPurge, Period quietBefore, int timeLimit) {
        this.sites = sites;
        this.first = sites.get(0);
        this.heldSlot = heldSlot;
        this.endsAtPurge = endsAtPurge;
        this.quietBefore = quietBefore;
        this.deadline = began + timeLimit;
    }

    static Period quiet(long seconds) {
        Period quiet = new Period(now() + 1, now() + 1 + seconds);
        sleepUntil(quiet.to());
        return quiet;
    }

    BatchTimeline holdOnly() {
        begin();
        sleepUntil(deadline);
        return end(List.of(), (double) deadline, deadline, "");
    }

    BatchTimeline apply(String plan) {
        try {
            begin();
            String body = JsonLinesFile.JSON
                    .createObjectNode()
                    .put("plan", "batch " + name + "\n" + plan)
                    .toString();
            require(first.call("POST", "/v1/batches", body).join());
            Look look = look();
            while (look.count("promoted") < look.count("total")) {
                if (now() >= deadline || look.count("refused") > 0) {
                    return cancel(look);
                }
                look = look();
            }
            return awaitDiskWork(look.count("total"));
        } finally {
            holder.shutdownNow();
        }
    }

    /** The longest wait for the batch's status. */
    double slowestLookSeconds() {
        return slowestLookSeconds;
    }

    private BatchTimeline cancel(Look last) {
        long stopped = now();
        List<JsonNode> moves = moves(last.count("total") - last.count("waiting") - last.count("refused"));
        System.err.println("cancelling " + last.batch());
        require(first.call("POST", "/v1/batches/" + name + "/cancel", "").join());
        return end(moves, (double) stopped, stopped, CANCELLED);
    }

    private BatchTimeline awaitDiskWork(int total) {
        long seenPromoted = now();
        long lastBusy = seenPromoted;
        while (now() - lastBusy < IDLE_SECONDS && lastBusy - seenPromoted < DISK_PATIENCE_SECONDS) {
            Look look = look();
            lastBusy = look.count("purged") == total && (endsAtPurge || look.nodesIdle()) ? lastBusy : now();
        }
        List<JsonNode> moves = moves(total);
        double promoted = moves.stream()
                .mapToDouble(move -> confirmations(move, "promoted").getMax())
                .filter(Double::isFinite)
                .max()
                .orElse((double) seenPromoted);
        boolean ended = lastBusy - seenPromoted < DISK_PATIENCE_SECONDS;
        return end(moves, promoted, lastBusy + 1, ended ? "" : "its disk work did not end");
    }

    private void begin() {
        sleepUntil(began);
        if (heldSlot.isPresent()) {
            long wait = (began + (long) heldSlot.getAsInt() * SLOT_SECONDS) * 1000 - System.currentTimeMillis();
            var unused = holder.scheduleAtFixedRate(this::hold, wait, ROUND_SECONDS * 1000, MILLISECONDS);
        }
    }

    /** A slot that some site did not take counts as running. */
    private void hold() {
        long second = Math.round(System.currentTimeMillis() / 1e3);
        List<HttpAnswer> answers = sites.stream()
                .map(site -> callUsual(site, "POST", "/v1/background/hold", "{\"for\":\"" + SLOT_SECONDS + "s\"}"))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        if (answers.stream().allMatch(HttpAnswer::ok)) {
            holds.add(second);
        } else {
            System.err.println("a hold was not taken: " + answers);
        }
    }

    private Look look() {
        sleepUntil(now() + 1);
        long second = now();
        for (SiteConnections site : sites) {
            var unused = callUsual(site, "GET", "/healthz", "");
        }
        long asked = System.nanoTime();
        JsonNode batch = get(first, "/v1/batches/" + name);
        slowestLookSeconds = Math.max(slowestLookSeconds, (System.nanoTime() - asked) / 1e9);
        long disk = 0;
        long compactions = 0;
        HttpAnswer nodes = callUsual(first, "GET", "/v1/nodes", "").join();
        for (JsonNode node : nodes.json().path("nodes")) {
            disk += node.path("usedBytes").asLong();
            compactions += node.path("state").asText().equals("down")
                    ? 0
                    : node.path("pendingCompactions").asLong();
        }
        double fraction = batch.at("/progress/bytes").asDouble()
                / Math.max(1, batch.at("/progress/totalBytes").asLong());
        progress.add(new Progress(second, fraction, disk));
        if ((second - began) % SLOT_SECONDS == 0) {
            System.err.printf(
                    "%3d s %3.0f%% %s, %d compactions, %.1f GB on disk; %s%n",
                    second - began,
                    100 * fraction,
                    batch.path("moves"),
                    compactions,
                    disk / 1e9,
                    batch.path("waitingFor").asText(""));
        }
        return new Look(batch, nodes.ok() && compactions == 0);
    }

    private BatchTimeline end(List<JsonNode> moves, double promoted, long diskWorkEnded, String unfinished) {
        holder.shutdown();
        holds.forEach(hold -> sleepUntil(hold + SLOT_SECONDS));
        Map<String, Period> moving = new TreeMap<>();
        long rows = 0;
        long bytes = 0;
        for (JsonNode move : moves) {
            rows += move.at("/progress/rows").asLong();
            bytes += move.at("/progress/bytes").asLong();
            DoubleSummaryStatistics mirroring = confirmations(move, "mirroring");
            DoubleSummaryStatistics done = confirmations(move, "promoted");
            if (mirroring.getCount() > 0) {
                double until = done.getCount() > 0 ? done.getMax() : promoted;
                moving.put(move.path("table").asText(), new Period((long) mirroring.getMin(), (long) until + 1));
            }
        }
        Period quietAfter = quiet(quietBefore.seconds());
        return new BatchTimeline(
                name,
                heldSlot.isPresent(),
                quietBefore,
                began,
                promoted,
                diskWorkEnded,
                quietAfter,
                unfinished,
                rows,
                bytes,
                holds,
                moving,
                steps(moves),
                progress);
    }

    private static Map<String, Spread> steps(List<JsonNode> moves) {
        Map<String, Map<String, Double>> confirmed = new TreeMap<>();
        for (JsonNode move : moves) {
            for (JsonNode fact : move.path("timeline")) {
                String name =
                        move.path("table").asText() + " in " + fact.path("site").asText();
                confirmed
                        .computeIfAbsent(fact.path("step").asText(), step -> new TreeMap<>())
                        .put(name, secondsAt(fact));
            }
        }
        Map<String, Spread> steps = new TreeMap<>();
        confirmed.forEach((step, times) -> steps.put(step, Spread.of(times)));
        return steps;
    }

    private static double secondsAt(JsonNode fact) {
        return Instant.parse(fact.path("at").asText()).toEpochMilli() / 1e3;
    }

    /** The listing has the latest first, and is dear, so it is read once and no further than needed. */
    private List<JsonNode> moves(int wanted) {
        List<JsonNode> moves = new ArrayList<>();
        String cursor = "";
        do {
            JsonNode page = get(first, "/v1/moves?limit=200" + (cursor.isEmpty() ? "" : "&cursor=" + cursor));
            page.path("moves")
                    .valueStream()
                    .filter(move -> move.path("batch").asText().equals(name))
                    .forEach(moves::add);
            cursor = page.path("cursor").asText("");
        } while (moves.size() < wanted && !cursor.isEmpty());
        return moves;
    }

    /** Always the same server, which each look touches: a hold that had to connect to a far site first would begin late. */
    private static CompletableFuture<HttpAnswer> callUsual(
            SiteConnections site, String method, String path, String body) {
        return site.call(site.servers().get(site.servers().size() - 1), method, path, body);
    }

    /** When the sites confirmed that step. */
    private static DoubleSummaryStatistics confirmations(JsonNode move, String step) {
        return move.path("timeline")
                .valueStream()
                .filter(fact -> fact.path("step").asText().equals(step))
                .mapToDouble(BatchDriver::secondsAt)
                .summaryStatistics();
    }

    /** Asks again for a minute, since a run may kill what it asks. */
    static JsonNode get(SiteConnections site, String path) {
        HttpAnswer answer = site.call("GET", path, "").join();
        for (int tries = 1; tries < 60 && !answer.ok(); tries++) {
            sleepUntil(now() + 1);
            answer = site.call("GET", path, "").join();
        }
        return require(answer);
    }

    private static JsonNode require(HttpAnswer answer) {
        if (!answer.ok()) {
            throw new IllegalStateException("the server answered " + answer);
        }
        return answer.json();
    }

    private static long now() {
        return Instant.now().getEpochSecond();
    }

    private static void sleepUntil(long second) {
        RetryingCalls.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(second)));
    }
}
