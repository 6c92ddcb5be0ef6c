package dev.decant.server.http;

import dev.decant.server.access.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A method and a path, with who may call it. In a pattern {@code {name}} is one segment, and {@code {name+}} all the
 * rest. A token with a prefix may call a route only on a {@code {table}} of its own, unless the route says otherwise.
 */
public final class Route {
    private static final int DEFAULT_BODY_BYTES = 64 << 10;

    /** Runs on the loop. It may throw, or fail its future, with anything that {@link Problem#of} knows. */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<Reply> answer(ApiCall call);
    }

    /** Each lane has its own room, so that operators get in while clients queue, and the reverse. */
    public enum Lane {
        CONTROL,
        LISTING,
        DOCUMENT,
        MANY_DOCUMENTS,
        /** Calls that may wait for a write. They hold next to nothing meanwhile, and their time says nothing about storage. */
        WAITING
    }

    private final HttpMethod method;
    private final String pattern;
    private final List<String> segments;
    private final @Nullable Role role;
    private final Handler handler;
    private final boolean takesRest;
    private int bodyBytes = DEFAULT_BODY_BYTES;
    private String tooLargeCode = "body-too-large";
    private final Map<String, Integer> extraBytes = new HashMap<>();
    private boolean checksPrefixItself;
    private Lane lane = Lane.CONTROL;
    private String waitsWith = "";
    private List<String> queryParameters = List.of();
    private boolean takesBody;
    private boolean takesConditions;
    private boolean actsOnEveryRepeat;

    Route(HttpMethod method, String pattern, @Nullable Role role, Handler handler) {
        this.method = method;
        this.pattern = pattern.replace("+}", "}");
        this.segments = List.of(this.pattern.substring(1).split("/", -1));
        this.takesRest = pattern.endsWith("+}");
        this.role = role;
        this.handler = handler;
        this.takesBody =
                method.equals(HttpMethod.PUT) || method.equals(HttpMethod.POST) || method.equals(HttpMethod.PATCH);
    }

    public Route withBodyUpTo(int bytes, String codeIfLarger) {
        bodyBytes = bytes;
        tooLargeCode = codeIfLarger;
        return this;
    }

    /** A request with this flag may have a body that is so much larger. */
    public Route withMoreBodyFor(String parameter, int bytes) {
        extraBytes.put(parameter, bytes);
        return this;
    }

    /** For a POST whose path says it all. */
    public Route withoutBody() {
        takesBody = false;
        return this;
    }

    /** The query parameters that the handler reads. Any other is refused. */
    public Route withQuery(String... names) {
        queryParameters = List.of(names);
        return this;
    }

    /** Refuses an idempotency key, which the handler could not keep. */
    public Route actingOnEveryRepeat() {
        actsOnEveryRepeat = true;
        return this;
    }

    /** For a handler that reads If-Match and If-None-Match. */
    public Route takingConditions() {
        takesConditions = true;
        return this;
    }

    boolean takesConditions() {
        return takesConditions;
    }

    /** Lets tokens with a prefix in: the handler keeps them to their tables. */
    public Route checkingPrefixItself() {
        checksPrefixItself = true;
        return this;
    }

    public Route in(Lane other) {
        lane = other;
        return this;
    }

    /** A request with this query parameter goes in the lane of those that wait. */
    public Route waitingWith(String parameter) {
        waitsWith = parameter;
        return this;
    }

    Lane laneOf(RequestTarget target) {
        return !waitsWith.isEmpty() && target.parameter(waitsWith).isPresent() ? Lane.WAITING : lane;
    }

    public HttpMethod method() {
        return method;
    }

    /** As the OpenAPI file and the metrics spell it. */
    public String pattern() {
        return pattern;
    }

    public List<String> queryParameters() {
        return queryParameters;
    }

    public boolean takesBody() {
        return takesBody;
    }

    public boolean actsOnEveryRepeat() {
        return actsOnEveryRepeat;
    }

    boolean matches(List<String> path) {
        if (takesRest ? path.size() < segments.size() : path.size() != segments.size()) {
            return false;
        }
        for (int i = 0; i < segments.size(); i++) {
            if (!segments.get(i).startsWith("{") && !segments.get(i).equals(path.get(i))) {
                return false;
            }
        }
        return true;
    }

    /** Still percent-encoded; null if the pattern has no such parameter. */
    @Nullable
    String parameter(String name, List<String> path) {
        for (int i = 0; i < segments.size(); i++) {
            String segment = segments.get(i);
            if (segment.length() == name.length() + 2 && segment.startsWith("{") && segment.startsWith(name, 1)) {
                boolean several = i == segments.size() - 1 && path.size() > segments.size();
                return several ? String.join("/", path.subList(i, path.size())) : path.get(i);
            }
        }
        return null;
    }

    /** Null if no token is needed. */
    @Nullable
    Role role() {
        return role;
    }

    boolean isOperatorAction() {
        return role == Role.OPERATOR && !method.equals(HttpMethod.GET);
    }

    boolean checksPrefixItself() {
        return checksPrefixItself;
    }

    public Lane lane() {
        return lane;
    }

    Handler handler() {
        return handler;
    }

    void requireRoomFor(long bytes, RequestTarget target) {
        if (bytes > bodyBytes
                && bytes - bodyBytes
                        > extraBytes.entrySet().stream()
                                .filter(it -> target.parameter(it.getKey()).equals(Optional.of("true")))
                                .mapToLong(Map.Entry::getValue)
                                .sum()) {
            throw new Problem(413, tooLargeCode, "send a body of at most " + bodyBytes + " bytes");
        }
    }
}
