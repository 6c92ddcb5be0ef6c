package dev.decant.sim.story;

import static dev.decant.sim.story.StoryWorld.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.mover.config.Placement;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.TableRequest;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.NotYet;
import dev.decant.protocol.documents.PrefixQuery;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.check.FeedConsumer;
import dev.decant.sim.machine.Answers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The commands of a story that clients and operators give. Their answers leave out ids, versions and times. */
final class Requests {
    static final Set<String> VERBS = Set.of(
            "put",
            "get",
            "delete",
            "scan",
            "doc",
            "list",
            "feed",
            "drop-feed",
            "changes",
            "create",
            "drop",
            "table",
            "home",
            "give-home",
            "move",
            "cancel",
            "promote",
            "expire",
            "hold",
            "hold-site",
            "status",
            "why",
            "repair",
            "reopen",
            "export",
            "add",
            "tables",
            "add-site",
            "retire",
            "drain",
            "remove",
            "remove-placement",
            "sites");

    private static final String BY = "operator";

    private final StoryWorld stage;
    private final FeedConsumer feed;
    private final RoundCommands rounds;
    private final Map<String, String> moveIds = new HashMap<>();
    private Version lastVersion = new Version(1, 0);

    Requests(StoryWorld stage) {
        this.stage = stage;
        rounds = new RoundCommands(stage.client().rounds());
        feed = new FeedConsumer(stage.invariantChecker(), 0, "", List.of(TABLE));
    }

    /** The first site's, if the story has made one. */
    FeedConsumer feed() {
        return feed;
    }

    /** Several servers' answers are counted. */
    CompletableFuture<String> run(StoryCommand words) {
        return Async.map(stage.servers(words), server -> send(words, server).exceptionally(Requests::describe))
                .thenApply(answers -> answers.size() == 1 ? answers.get(0) : count(answers));
    }

    CompletableFuture<MoveStatus> status(SimulatedProcess<ServerRole> server, String name) {
        return server.ask(role -> role.moves().status(TABLE, requireNonNull(moveIds.get(name))));
    }

    private CompletableFuture<String> send(StoryCommand words, SimulatedProcess<ServerRole> server) {
        return switch (words.verb()) {
            case "put" -> ok(write(words, server, words.word(2)).thenAccept(version -> lastVersion = version));
            case "delete" -> ok(write(words, server, null).thenAccept(version -> lastVersion = version));
            case "get" ->
                read(words, server)
                        .thenApply(row -> row.map(Requests::documentOf).orElse("not found"));
            case "scan" -> stage.client().scanAll(server, TABLE).thenApply(Requests::listing);
            case "list" ->
                stage.client()
                        .list(server, TABLE, new PrefixQuery(words.word(1), words.has("desc")), 100)
                        .thenApply(listed -> listed.page().rows().stream()
                                .map(row -> row.key().text())
                                .collect(Collectors.joining(" ")));
            case "feed" -> ok(feed.create());
            case "drop-feed" -> ok(feed.delete());
            case "changes" -> feed.drain().thenApply(rows -> rows.isEmpty() ? "none" : listing(List.copyOf(rows)));
            case "export" ->
                (words.has("primary-only")
                                ? stage.client().exportPrimary(server, tableIn(words))
                                : stage.client().exportAll(server, tableIn(words)))
                        .thenApply(Requests::listing);
            case "doc" -> rounds.send(words, server);
            case "repair" -> stage.client().repair(server).thenApply(done -> "done");
            case "reopen" -> server.ask(role -> role.reopen(StoryWorld.TABLE)).thenApply(String::valueOf);
            case "status" -> status(server, words.word(1)).thenApply(Requests::describe);
            case "why" ->
                status(server, words.word(1))
                        .thenApply(it -> it.waitingFor().orElse("").contains(words.word(2))
                                ? "yes"
                                : "no: " + it.waitingFor().orElse("nothing"));
            default -> server.ask(role -> operate(words, role));
        };
    }

    /** A key has a slash only in a story whose table has that separator. */
    private static Key keyIn(StoryCommand words) {
        return Key.of(words.word(1), "/");
    }

    /** With "at-least TIME", it waits so long for the last write that was acknowledged. */
    private CompletableFuture<Optional<Row>> read(StoryCommand words, SimulatedProcess<ServerRole> server) {
        return words.has("at-least")
                ? stage.client()
                        .getAtLeast(server, TABLE, keyIn(words), lastVersion, words.duration("at-least", Duration.ZERO))
                : stage.client().get(server, TABLE, keyIn(words));
    }

    /** With "first-at SERVER", the client has given up on a try there. */
    private CompletableFuture<Version> write(
            StoryCommand words, SimulatedProcess<ServerRole> server, @Nullable String document) {
        Key key = keyIn(words);
        if (words.has("first-at")) {
            SimulatedProcess<ServerRole> first = StoryWorld.matching(
                            words.after("first-at"), stage.deployment().servers())
                    .get(0);
            return stage.client().writeTwice(first, 0, server, TABLE, key, document);
        }
        return document == null
                ? stage.client().delete(server, TABLE, key)
                : stage.client().put(server, TABLE, key, document);
    }

    private CompletableFuture<String> operate(StoryCommand words, ServerRole role) {
        Duration retain = words.duration("retain", Duration.ZERO);
        return switch (words.verb()) {
            case "create" ->
                ok(role.tables()
                        .create(
                                TableRef.named(words.option("named").orElse(TABLE)),
                                new TableRequest(
                                        placementIn(words),
                                        shardsIn(words),
                                        words.option("separator").orElse(""),
                                        0,
                                        words.option("home")),
                                words.option("key"),
                                BY));
            case "hold-site" -> ok(role.background().hold(StoryCommand.duration(words.word(1))));
            case "add" ->
                ok(stage.deployment()
                        .addPlacement(
                                role,
                                new Placement(words.word(1), false, false)
                                        .onlyIn(words.option("in")
                                                .map(it -> List.of(it.split(",")))
                                                .orElse(List.of()))));
            case "retire" -> ok(role.sites().retire(List.of(words.word(1).split(","))));
            case "drain" -> ok(role.nodes().drain(words.word(1)).thenCompose(role.nodes()::order));
            case "remove" ->
                ok(stage.world()
                        .nodes()
                        .operator()
                        .remove(role.nodes(), words.word(1), words.has("accept-loss"))
                        .thenCompose(role.nodes()::order));
            case "remove-placement" -> ok(role.plans().remove(words.word(1)));
            case "add-site" -> {
                if (!words.has("unprepared")) {
                    stage.world()
                            .nodes()
                            .prepareLatecomerFor(stage.servers(words).get(0).site());
                }
                yield ok(role.siteCommands()
                        .add(
                                words.word(1),
                                words.has("unlisted")
                                        ? List.of()
                                        : stage.world().nodes().refsIn(words.word(1)),
                                false));
            }
            case "sites" -> CompletableFuture.completedFuture(describe(role.sites()));
            case "drop" -> ok(role.tables().delete(tableIn(words), retain, words.option("key"), BY));
            case "table" -> role.tables().describe(TABLE).thenApply(Requests::describe);
            case "home" ->
                role.tables()
                        .describe(TABLE)
                        .thenApply(
                                it -> stage.client().rounds().homes().shown(it).home());
            case "give-home" -> ok(role.homes().give(TableRef.named(TABLE), words.word(1)));
            case "tables" ->
                role.tables().list("", "", 10).thenApply(page -> page.items().size() + " listed");
            case "move" -> {
                Order.Terms terms = new Order.Terms(
                        retain,
                        words.has("held"),
                        0,
                        "",
                        words.option("collect").map(StoryCommand::duration));
                MoveRequest request = new MoveRequest(
                        Optional.of(placementIn(words)), Optional.of(shardsIn(words)), terms, words.option("key"));
                CompletableFuture<MoveStatus> ordered = role.moves().start(tableIn(words), request, BY);
                yield named(words, words.has("unqueued") ? ordered.thenCompose(this::beginAtOnce) : ordered);
            }
            case "cancel" ->
                named(
                        words,
                        role.moves()
                                .cancel(TABLE, requireNonNull(moveIds.get(words.word(1))), !words.has("again"), BY));
            case "promote" -> ok(role.moves().promote(TABLE, requireNonNull(moveIds.get(words.word(1)))));
            case "expire" -> ok(role.moves().expire(TABLE, requireNonNull(moveIds.get(words.word(1)))));
            default -> ok(role.moves().pause(TABLE, requireNonNull(moveIds.get(words.word(1)))));
        };
    }

    /** As a mover of 0.6.0 did, which let a collection begin beside other copies and dead nodes. */
    private CompletableFuture<MoveStatus> beginAtOnce(MoveStatus move) {
        return stage.world()
                .nodes()
                .operator()
                .clientIn(0)
                .metadata()
                .write(Catalog.partitionOf(TABLE), List.of(new Fact.Reached(move.order(), Step.CREATED).toRow()))
                .thenApply(written -> move);
    }

    private CompletableFuture<String> named(StoryCommand words, CompletableFuture<MoveStatus> order) {
        return ok(order.thenAccept(move -> words.option("as").ifPresent(name -> moveIds.put(name, move.id()))));
    }

    private static CompletableFuture<String> ok(CompletableFuture<?> request) {
        return request.thenApply(answer -> "ok");
    }

    /** With "incarnation N", only the Nth table to have had the name, as if by its id. */
    private static TableRef tableIn(StoryCommand words) {
        return words.has("incarnation") ? TableRef.of(TABLE, words.number("incarnation", 0)) : TableRef.named(TABLE);
    }

    private static String placementIn(StoryCommand words) {
        return words.word(1).split("/")[0];
    }

    private static int shardsIn(StoryCommand words) {
        return Integer.parseInt(words.word(1).split("/")[1]);
    }

    private static String listing(List<Row> rows) {
        return rows.stream()
                .map(row -> row.key().text() + "=" + documentOf(row))
                .sorted()
                .collect(Collectors.joining(" "));
    }

    private static String documentOf(Row row) {
        return UTF_8.decode(row.document()).toString();
    }

    private static String describe(SiteRegistry sites) {
        List<String> awaited = sites.facts().awaited();
        return sites.isRetiredHere()
                ? "this site is retired"
                : String.join(" ", sites.remaining())
                        + (awaited.isEmpty() ? "" : ", and a retirement waits for " + String.join(" ", awaited));
    }

    private static String describe(MoveStatus move) {
        return move.state() + (move.paused() ? ", paused" : "") + (move.erased() ? ", erased" : "");
    }

    private static String describe(TableStatus table) {
        List<String> others = table.storages().stream()
                .filter(storage -> !table.primary().equals(Optional.of(storage)))
                .map(StoryWorld::nameOf)
                .toList();
        return "primary "
                + table.primary().map(StoryWorld::nameOf).orElse(table.neverServed() ? "none" : "none for now")
                + (others.isEmpty() ? "" : ", also " + String.join(" and ", others));
    }

    private static String describe(Throwable failure) {
        Answers.reportIfBug(failure);
        Throwable cause = Async.cause(failure);
        if (cause instanceof RequestRefused refusal) {
            return "refused: " + refusal.code();
        }
        if (cause instanceof NotYet) {
            return "not yet";
        }
        return cause instanceof CorruptRow ? "failed: bad checksum" : "failed: outcome unknown";
    }

    private static String count(List<String> answers) {
        Map<String, Integer> counts = new TreeMap<>();
        answers.forEach(answer -> counts.merge(answer, 1, Integer::sum));
        return counts.keySet().stream()
                .map(answer -> counts.get(answer) + " servers: " + answer)
                .collect(Collectors.joining("; "));
    }
}
