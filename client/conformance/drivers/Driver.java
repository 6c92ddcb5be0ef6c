import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.decant.client.DecantClient;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.Feeds;
import dev.decant.client.KeyOrder;
import dev.decant.client.Op;
import dev.decant.client.WriteOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Makes the calls of the conformance cases with the Java client: a line of JSON in, and a line out. That client has no update, and
 * leaves a batch's failed ops to its caller, so this does both as the manual says.
 */
record Driver(DecantClient decant, int attempts) {
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

    public static void main(String[] args) throws IOException {
        var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        var out = new PrintStream(System.out, true, UTF_8);
        Driver driver = null;
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            JsonNode call = read(line);
            Object outcome = null;
            try {
                if (text(call, "call").equals("connect")) {
                    driver = connect(call);
                } else {
                    outcome = driver.make(call);
                }
            } catch (Refused refused) {
                outcome = refusal(refused.code(), refused.status(), refused.home().orElse(null));
            } catch (Unanswered it) {
                outcome = it.isNotYet() ? Map.of("unanswered", "not yet") : silence(it.isPending(), it.mayTakeEffect());
            } catch (RuntimeException crash) {
                outcome = Map.of("crashed", crash.toString());
            }
            out.println(JSON.writeValueAsString(outcome));
        }
    }

    private static Driver connect(JsonNode call) {
        int attempts = call.get("attempts").asInt();
        DecantClient decant = DecantClient.builder()
                .servers(call.get("servers").valueStream().map(it -> URI.create(it.asText())).toList())
                .token(text(call, "token"))
                .site(text(call, "site"))
                .attempts(attempts)
                .timeout(duration(call, "timeoutMs"))
                .build();
        return new Driver(decant, attempts);
    }

    private Object make(JsonNode call) {
        String table = text(call, "table");
        String key = text(call, "key");
        String doc = call.path("doc").toString();
        Documents documents = call.has("tableId") ? decant.documents(table, text(call, "tableId")) : decant.documents(table);
        var options = new WriteOptions(text(call, "ifMatch"), call.has("ifAbsent"), duration(call, "ttlMs"));
        int segments = call.path("segments").asInt();
        return switch (text(call, "call")) {
            case "get" -> (call.has("atLeast")
                            ? documents.getAtLeast(key, text(call, "atLeast"), duration(call, "waitMs"))
                            : documents.get(key))
                    .execute()
                    .map(it -> success(it.version(), it.json()))
                    .orElse(null);
            case "put" -> success(documents.put(key, doc, options).execute(), null);
            case "patch" -> success(documents.patch(key, doc, options).execute(), null);
            case "delete" -> success(documents.delete(key, options).execute(), null);
            case "update" -> IntStream.range(0, call.path("atOnce").asInt(1))
                    .parallel()
                    .mapToObj(each -> count(documents, key))
                    .sorted()
                    .toList();
            case "batch" -> batch(call.get("ops").valueStream().map(it -> op(call, it)).toList());
            case "list" -> documents
                    .list(text(call, "prefix"), KeyOrder.valueOf(text(call, "order").toUpperCase(Locale.ROOT)), text(call, "after"))
                    .pageSize(2)
                    .stream()
                    .map(it -> List.of(it.key(), read(it.json())))
                    .toList();
            case "scan" -> IntStream.range(0, segments)
                    .boxed()
                    .flatMap(segment -> documents.scan(segment, segments).pageSize(2).stream())
                    .map(Document::key)
                    .sorted()
                    .toList();
            case "createFeed" -> decant.feeds().create(table, table).map(feed -> null).execute();
            case "deleteFeed" -> decant.feeds().delete(table).execute();
            case "peek" -> peek(table);
            case "follow" -> follow(table);
            default -> throw new IllegalArgumentException(text(call, "call"));
        };
    }

    private static int count(Documents documents, String key) {
        while (true) {
            Optional<Document> old = documents.get(key).execute();
            ObjectNode doc = (ObjectNode) read(old.map(Document::json).orElse("{}"));
            doc.put("n", doc.path("n").asInt() + 1);
            try {
                WriteOptions unchanged = old.map(it -> WriteOptions.ifMatch(it.version())).orElse(WriteOptions.ifAbsent());
                documents.put(key, doc.toString(), unchanged).execute();
                return doc.get("n").asInt();
            } catch (Refused refused) {
                if (!refused.code().equals("condition-failed")) {
                    throw refused;
                }
            }
        }
    }

    private static Op op(JsonNode call, JsonNode it) {
        String table = text(it.has("table") ? it : call, "table");
        String doc = it.has("doc") ? it.get("doc").toString() : null;
        Op op = new Op(text(it, "op"), table, text(call, "tableId"), text(it, "key"), null, doc, null);
        op = it.has("ifMatch") ? op.ifMatch(text(it, "ifMatch")) : op;
        op = it.has("ifAbsent") ? op.ifAbsent() : op;
        return it.has("ttlMs") ? op.ttl(duration(it, "ttlMs")) : op;
    }

    private List<Object> batch(List<Op> ops) {
        List<Op.Result> results;
        try {
            results = new ArrayList<>(decant.batch(ops).execute());
        } catch (Refused all) {
            return ops.stream().map(op -> refusal(all.code(), all.status(), null)).toList();
        } catch (Unanswered all) {
            return ops.stream().map(op -> silence(all.isPending(), all.mayTakeEffect())).toList();
        }
        for (int made = 1; made < attempts; made++) {
            int[] again = IntStream.range(0, ops.size())
                    .filter(at -> results.get(at).retry() != null && results.get(at).status() >= 500)
                    .toArray();
            if (again.length > 0) {
                var answers = decant.batch(IntStream.of(again).mapToObj(at -> results.get(at).retry()).toList()).execute();
                IntStream.range(0, again.length).forEach(i -> results.set(again[i], answers.get(i)));
            }
        }
        return IntStream.range(0, ops.size()).mapToObj(at -> outcome(ops.get(at), results.get(at))).toList();
    }

    private static Object outcome(Op op, Op.Result it) {
        if (it.succeeded()) {
            return it.skipped() ? Map.of("skipped", true) : success(it.version(), it.json());
        }
        if (it.status() >= 500) {
            return silence(it.isPending(), op.op().equals("backfill") || it.retry() == null || it.retry().reservation() != null);
        }
        return op.op().equals("get") && it.code().equals("document-not-found") ? null : refusal(it.code(), it.status(), it.home());
    }

    private Object peek(String feed) {
        List<Feeds.Change> changes = new ArrayList<>();
        while (changes.isEmpty()) {
            changes.addAll(decant.feeds().changes(feed, Duration.ofSeconds(20)).execute().changes());
        }
        return latest(changes);
    }

    private Object follow(String feed) {
        List<Feeds.Change> changes = new ArrayList<>();
        Feeds.Changes page;
        do {
            page = decant.feeds().changes(feed, Duration.ZERO).execute();
            changes.addAll(page.changes());
            decant.feeds().acknowledge(feed, page).execute();
        } while (!page.caughtUp());
        return latest(changes);
    }

    private static Object latest(List<Feeds.Change> changes) {
        Map<String, JsonNode> docs = new HashMap<>();
        changes.sort(Comparator.comparing(Feeds.Change::version));
        changes.forEach(it -> docs.put(it.key(), it.deleted() ? null : read(it.json())));
        return docs;
    }

    private static Object success(String version, String doc) {
        return doc == null ? Map.of("version", version) : Map.of("version", version, "doc", read(doc));
    }

    private static Object refusal(String code, int status, String home) {
        return home == null ? Map.of("refused", code, "status", status) : Map.of("refused", code, "status", status, "home", home);
    }

    private static Object silence(boolean isPending, boolean mayTakeEffect) {
        return Map.of("unanswered", isPending ? "pending" : mayTakeEffect ? "may take effect" : "nothing changed");
    }

    private static String text(JsonNode call, String name) {
        return call.path(name).textValue();
    }

    private static Duration duration(JsonNode call, String name) {
        return call.has(name) ? Duration.ofMillis(call.get(name).asLong()) : null;
    }

    private static JsonNode read(String json) {
        try {
            return JSON.readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
