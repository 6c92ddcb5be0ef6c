package dev.decant.client;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import dev.decant.client.Request.Effect;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends a request until some server gives a final answer, or the attempts are used up. */
final class Transport {
    static final int MISDIRECTED = 421;
    private static final int OVERLOADED = 429;
    private static final long FIRST_BACKOFF_MILLIS = 25;
    private static final long LONGEST_BACKOFF_MILLIS = 2_000;
    private static final long LONGEST_RETRY_AFTER_SECONDS = 30;

    /** @param isRepeat whether an earlier try may have taken effect too */
    record Answer(HttpResponse<byte[]> response, boolean isRepeat) {}

    private final HttpSender wire;
    private final ServerRotation rotation;
    private final int attempts;
    private final WriteDigests digests;

    private final @Nullable Subject subject;

    private record Subject(String table, String key) {}

    Transport(HttpSender wire, ServerRotation rotation, int attempts) {
        this(wire, rotation, attempts, new WriteDigests(), null);
    }

    private Transport(
            HttpSender wire, ServerRotation rotation, int attempts, WriteDigests digests, @Nullable Subject subject) {
        this.digests = digests;
        this.subject = subject;
        this.wire = wire;
        this.rotation = rotation;
        this.attempts = attempts;
    }

    Call<HttpResponse<byte[]>> call(Request request) {
        return deliver(request).map(Answer::response);
    }

    Call<Answer> deliver(Request request) {
        return () -> {
            Delivery delivery = new Delivery(request);
            return Chain.then(
                    delivery.attempt(), response -> completedFuture(new Answer(response, delivery.mayTakeEffect)));
        };
    }

    <T> Call<T> call(Request request, Class<T> answer) {
        return call(request).map(response -> Json.read(response.body(), answer));
    }

    /** For requests about one document, whose first try goes beside its replicas. */
    Transport about(String table, String key) {
        return new Transport(wire, rotation, attempts, digests, new Subject(table, key));
    }

    WriteDigests digests() {
        return digests;
    }

    boolean retries() {
        return attempts > 1;
    }

    int attempts() {
        return attempts;
    }

    /** The attempts of one call, which follow one another and never overlap. */
    private final class Delivery {
        private final Request request;
        private int made;
        private boolean mayTakeEffect;
        private boolean isPending;

        Delivery(Request request) {
            this.request = request;
        }

        CompletableFuture<HttpResponse<byte[]>> attempt() {
            made++;
            ServerHints.Hint hint = subject == null || made > 1
                    ? ServerHints.Hint.NONE
                    : rotation.hints().about(subject.table, subject.key);
            URI server = rotation.nextOf(hint.servers());
            return Chain.after(
                    wire.send(server, hint.shouldAsk() ? request.header(ServerHints.HEADER, hint.question()) : request),
                    (response, failure) ->
                            failure == null ? onAnswer(server, response) : onSilence(server, unwrap(failure)));
        }

        private CompletableFuture<HttpResponse<byte[]>> onAnswer(URI server, HttpResponse<byte[]> response) {
            if (subject != null) {
                String table = subject.table;
                response.headers()
                        .firstValue(ServerHints.HEADER)
                        .ifPresent(it -> rotation.hints().learn(table, it));
            }
            int status = response.statusCode();
            if (status < 300) {
                rotation.answered(server);
                return completedFuture(response);
            }
            Refused problem = problemIn(response);
            if (problem.code().equals(Unanswered.NOT_YET)) {
                // The server is well, and has waited as long as the caller wanted.
                rotation.answered(server);
                return failedFuture(new Unanswered(String.valueOf(problem.getMessage()), false, problem));
            }
            if (status >= 500) {
                isPending |= problem.code().equals(Unanswered.WRITE_PENDING);
                return failOver(server, problem.getMessage(), true, null);
            }
            if (status == MISDIRECTED) {
                return failOver(server, problem.getMessage(), false, null);
            }
            rotation.answered(server);
            if (status == OVERLOADED && made < attempts) {
                return retryAfter(retryAfterMillis(response));
            }
            // A refusal promises that nothing changed, which an earlier attempt may have made untrue.
            return failedFuture(
                    mayTakeEffect && !Refused.isRuling(problem.code())
                            ? new Unanswered(
                                    "one try went unanswered, and then: " + problem.getMessage(),
                                    true,
                                    isPending,
                                    problem)
                            : problem);
        }

        private CompletableFuture<HttpResponse<byte[]>> onSilence(URI server, Throwable failure) {
            if (failure instanceof ConnectException || failure instanceof HttpConnectTimeoutException) {
                return failOver(server, "cannot connect", false, failure);
            }
            String why = failure instanceof TimeoutException ? "no answer in time" : failure.getMessage();
            return failOver(server, why, !(failure instanceof SSLHandshakeException), failure);
        }

        private CompletableFuture<HttpResponse<byte[]>> failOver(
                URI server, @Nullable String why, boolean delivered, @Nullable Throwable cause) {
            rotation.failed(server);
            mayTakeEffect |= delivered && request.changesSomething();
            return made < attempts && !(mayTakeEffect && request.effect() == Effect.UNREPEATABLE)
                    ? retryAfter(0)
                    : failedFuture(new Unanswered(server + ": " + why, mayTakeEffect, isPending, cause));
        }

        /** The random part keeps clients that failed together from coming back together. */
        private CompletableFuture<HttpResponse<byte[]>> retryAfter(long leastMillis) {
            long ceiling = Math.min(LONGEST_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(made - 1, 16));
            long millis = leastMillis + ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling);
            return Chain.then(Timers.pause(millis), rested -> attempt());
        }
    }

    private static long retryAfterMillis(HttpResponse<?> response) {
        return response.headers()
                .firstValue("Retry-After")
                .filter(seconds -> seconds.matches("\\d{1,9}"))
                .map(seconds -> Math.min(Long.parseLong(seconds), LONGEST_RETRY_AFTER_SECONDS) * 1_000)
                .orElse(0L);
    }

    private static Refused problemIn(HttpResponse<byte[]> response) {
        Problem problem = Problem.in(response.body());
        return new Refused(
                response.statusCode(),
                requireNonNullElse(problem.code(), "unknown"),
                requireNonNullElse(problem.detail(), "HTTP " + response.statusCode()),
                requireNonNullElse(problem.problems(), List.of()),
                problem.home());
    }

    private record Problem(
            @Nullable String code,
            @Nullable String detail,
            @Nullable List<PlanLineProblem> problems,
            @Nullable String home) {
        static Problem in(byte[] body) {
            try {
                return Json.read(body, Problem.class);
            } catch (UncheckedIOException notJson) {
                // Something in front of the server answered, such as a load balancer.
                return new Problem(null, null, null, null);
            }
        }
    }

    private static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException ? requireNonNullElse(failure.getCause(), failure) : failure;
    }
}
