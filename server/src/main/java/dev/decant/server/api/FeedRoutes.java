package dev.decant.server.api;

import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedAck;
import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.operations.feeds.Feeds;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.ReservationSecrets;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Feeds of changed documents. A token with a prefix makes only feeds within it, and reads only its own tables of a wider one. */
public record FeedRoutes(Feeds feeds, ReservationSecrets secrets, Renderer renderer) implements RouteGroup {
    private static final String PATH = "/v1/feeds/{name}";
    /** The number of waiting calls bounds these, and a consumer that keeps up is then never refused. */
    private static final int UNCOUNTED_BYTES = 8 << 10;

    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_.:-]{0,127}");
    private static final int ACK_BYTES = 1 << 20;

    record Creation(String tablePrefix) {
        Creation {
            if (tablePrefix == null
                    || !(tablePrefix.isEmpty() || NAME.matcher(tablePrefix).matches())) {
                throw new IllegalArgumentException("give \"tablePrefix\": the start of tables' names, or \"\" for all");
            }
        }
    }

    record Acknowledgement(String ack) {
        Acknowledgement {
            if (ack == null) {
                throw new IllegalArgumentException("give \"ack\", as it came with the changes");
            }
        }
    }

    record Shown(String name, String id, String tablePrefix) {
        static Shown of(Feed feed) {
            return new Shown(feed.name(), Long.toHexString(feed.id()), feed.tablePrefix());
        }
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/feeds", Role.READER, this::list)
                .withQuery("generationOf")
                .checkingPrefixItself()
                .in(Route.Lane.LISTING);
        routes.put(PATH, Role.OPERATOR, this::create)
                .withQuery("generation")
                .checkingPrefixItself()
                .actingOnEveryRepeat();
        routes.delete(PATH, Role.OPERATOR, this::delete)
                .withQuery("id")
                .checkingPrefixItself()
                .actingOnEveryRepeat();
        routes.get(PATH + "/changes", Role.READER, call -> read(call, Optional.empty()))
                .withQuery("segment", "segments", "limit", "wait")
                .checkingPrefixItself()
                .in(Route.Lane.WAITING);
        routes.post(PATH + "/changes", Role.READER, this::readAhead)
                .withQuery("segment", "segments", "limit")
                .withBodyUpTo(ACK_BYTES, "body-too-large")
                .checkingPrefixItself()
                .actingOnEveryRepeat()
                .in(Route.Lane.WAITING);
        routes.post(PATH + "/acks", Role.READER, this::acknowledge)
                .withBodyUpTo(ACK_BYTES, "body-too-large")
                .checkingPrefixItself()
                .actingOnEveryRepeat();
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        Map<String, Object> answer = new TreeMap<>();
        return call.query("generationOf")
                .map(name -> feeds.generationOf(checkedName(name)).thenAccept(it -> answer.put("generation", it)))
                .orElseGet(Async::done)
                .thenCompose(known -> feeds.list())
                .thenApply(all -> {
                    answer.put(
                            "feeds",
                            all.stream()
                                    .filter(it ->
                                            it.scopeFor(call.grant().prefix()).isPresent())
                                    .map(Shown::of)
                                    .toList());
                    return Reply.json(200, answer);
                });
    }

    private CompletableFuture<Reply> create(ApiCall call) {
        String name = nameIn(call);
        String prefix = call.body(Creation.class).tablePrefix();
        requireCovers(call, prefix);
        int generation = call.query("generation", 0, Integer.MAX_VALUE, Integer.MAX_VALUE);
        return call.caller()
                .hearOut()
                .thenCompose(heard -> feeds.create(name, prefix, generation, call.caller()::requireConnected))
                .thenApply(feed -> Reply.json(200, Shown.of(feed)));
    }

    private CompletableFuture<Reply> delete(ApiCall call) {
        String name = nameIn(call);
        return call.caller()
                .hearOut()
                .thenCompose(heard -> feeds.delete(name, feed -> {
                    call.caller().requireConnected();
                    requireCovers(call, feed.tablePrefix());
                    return call.query("id").map(Shown.of(feed).id()::equals).orElse(true);
                }))
                .thenApply(deleted -> Reply.json(200, Map.of("name", name)));
    }

    private CompletableFuture<Reply> readAhead(ApiCall call) {
        return new SignedAcks(secrets, nameIn(call))
                .open(call.body(Acknowledgement.class).ack())
                .thenCompose(ack -> read(call, Optional.of(ack)));
    }

    private CompletableFuture<Reply> read(ApiCall call, Optional<FeedAck> after) {
        int segments = call.query("segments", 1, Integer.MAX_VALUE, 1);
        int segment = call.query("segment", 0, segments - 1, 0);
        int limit = InputValidation.limit(call);
        Duration wait = InputValidation.waitOf(call, Duration.ZERO);
        return feeds.find(nameIn(call))
                .thenCompose(feed -> {
                    String scope = feed.scopeFor(call.grant().prefix()).orElseThrow(() -> forbidden(call));
                    return feeds.read(
                            feed,
                            new FeedQuery(
                                    call.grant().actor(),
                                    scope,
                                    segment,
                                    segments,
                                    limit,
                                    wait,
                                    call::gatheringChanges,
                                    bytes -> bytes <= UNCOUNTED_BYTES || call.tryHold(Math.toIntExact(bytes))),
                            after,
                            call::mayGoOnWaiting);
                })
                .thenCompose(page -> call.confirmToken()
                        .thenCompose(stillValid -> new SignedAcks(secrets, nameIn(call)).seal(page.ack()))
                        .thenCompose(ack -> renderer.replyOfHeld(
                                call,
                                page.changes().stream()
                                        .mapToLong(it -> Renderer.workOf(it.row()))
                                        .sum(),
                                () -> render(page, ack))));
    }

    /** The ack comes first, so that a client can ask for the next page before it has parsed this one. */
    private static Reply render(FeedPage page, String ack) {
        DocumentJsonWriter json = new DocumentJsonWriter()
                .add("{\"ack\":")
                .addText(ack)
                .add(",\"more\":" + page.hasMore() + ",\"changes\":[");
        String comma = "";
        for (FeedPage.Changed change : page.changes()) {
            Row row = change.row();
            json.add(comma)
                    .add("{\"table\":\"")
                    .add(change.table().name())
                    .add("\",\"tableId\":\"")
                    .add(change.table().id());
            json.add("\",\"key\":").addText(row.key().text()).add(",");
            (row.isDeletion()
                            ? json.addVersion(row.shownVersion().toString()).add(",\"deleted\":true")
                            : json.addVersionAndDocument(row))
                    .add("}");
            comma = ",";
        }
        return Reply.ok(json.add("],\"caughtUp\":" + page.isCaughtUp() + "}").take());
    }

    private CompletableFuture<Reply> acknowledge(ApiCall call) {
        String text = call.body(Acknowledgement.class).ack();
        return feeds.find(nameIn(call))
                .thenCompose(feed -> new SignedAcks(secrets, nameIn(call))
                        .open(text)
                        .thenCompose(ack -> {
                            requireCovers(call, ack.scope());
                            return feeds.acknowledge(feed, ack).thenApply(saved -> Reply.json(200, Shown.of(feed)));
                        }));
    }

    private static String nameIn(ApiCall call) {
        return checkedName(call.path("name"));
    }

    static String checkedName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw Problem.invalid("invalid-feed", "a feed's name must match " + NAME);
        }
        return name;
    }

    private static void requireCovers(ApiCall call, String tablePrefix) {
        if (!call.grant().covers(tablePrefix)) {
            throw forbidden(call);
        }
    }

    private static Problem forbidden(ApiCall call) {
        return new Problem(
                403,
                "forbidden",
                "this token is only for tables whose names begin with "
                        + call.grant().prefix());
    }
}
