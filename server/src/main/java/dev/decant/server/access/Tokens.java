package dev.decant.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.server.json.Json;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tokens, kept by the SHA-256 of their secrets. A secret is 256 random bits, so a slow hash would add nothing.
 *
 * <p>A revocation is a line with a greater stamp, and not an erasure: the store forgets erasures, and a replica that
 * missed one would bring the token back. Once there are many such lines they give way to one {@link RevokedTokens} line.
 */
public final class Tokens {
    /** Only valid ones count. All are read at once, so that no stranger can make a server read more often. */
    public static final int MOST = 4096;

    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("tokens");

    private static final long ISSUED = 1;
    private static final long REVOKED = 2;
    private static final int PAGE_LINES = 2 * MOST;
    private static final int ERASURES_AT_ONCE = 256;
    /** Each reads every token from every replica. Callers beyond these share the next ones, or they would swamp the nodes. */
    private static final int SETTLINGS_AT_ONCE = 4;

    private static final int ID_DIGITS = 12;
    private static final String MARK = "decant_";
    private static final Pattern FORM = Pattern.compile(MARK + "[A-Za-z0-9_-]{43}");
    private static final Duration BETWEEN_READS = Duration.ofMillis(50);
    private static final Duration READ_AGAIN_AFTER = Duration.ofSeconds(1);
    private static final Duration TRUSTED_FOR = Duration.ofSeconds(10);
    private static final Duration LISTED_AFTER_EXPIRY = Duration.ofDays(30);
    private static final Optional<Grant> BOOTSTRAP = Optional.of(new Grant("bootstrap", Role.OPERATOR, ""));

    /** @param lifetime empty for ever */
    public record Request(
            String name,
            Role role,
            String prefix,
            Optional<Duration> lifetime,
            @Nullable Integer rate) {
        public Request(String name, Role role, String prefix, Optional<Duration> lifetime) {
            this(name, role, prefix, lifetime, null);
        }
    }

    /**
     * @param secret is shown once, and stored nowhere
     * @param everywhere whether every site has the token, and so none has another of its name
     */
    public record Issued(Token token, String secret, boolean everywhere) {}

    /** @param everywhere whether every site has the revocation. If not, those that are cut off accept the token still */
    public record Revoked(Token token, boolean everywhere) {}

    private final ProtocolLoop loop;
    private final LongSupplier micros;
    private final MetadataStore metadata;
    private final byte @Nullable [] bootstrapDigest;
    private final BooleanSupplier bootstrapStands;
    private final MessageDigest sha256 = newSha256();
    private final RandomGenerator random;
    private final SharedRounds<Integer, MetadataPartition, Boolean> settlings =
            new SharedRounds<>(Integer.MAX_VALUE, (lane, callers) -> settleNow());

    private Map<String, Token> byDigest = Map.of();
    private int lastLane;
    private long readAt;
    private boolean reading;
    private boolean packing;
    private Set<CompletableFuture<Void>> waiting = new LinkedHashSet<>();

    /** By the loop's own clock, and with a first token that needs no word from the catalog. */
    public Tokens(ProtocolLoop loop, MetadataStore metadata, RandomGenerator random, @Nullable String bootstrapSha256) {
        this(loop, loop::wallMicros, metadata, random, bootstrapSha256, () -> true);
    }

    /**
     * @param micros the time by which tokens expire, which no single wrong clock may move
     * @param random makes the secrets, so it is a secure one in all but tests
     * @param bootstrapSha256 may be null, once other operators' tokens exist
     * @param bootstrapStands see {@link FirstToken#stands}
     */
    public Tokens(
            ProtocolLoop loop,
            LongSupplier micros,
            MetadataStore metadata,
            RandomGenerator random,
            @Nullable String bootstrapSha256,
            BooleanSupplier bootstrapStands) {
        this.bootstrapStands = bootstrapStands;
        this.loop = loop;
        this.micros = micros;
        this.metadata = metadata;
        this.random = random;
        this.bootstrapDigest = bootstrapSha256 == null ? null : HexFormat.of().parseHex(bootstrapSha256);
    }

    public static String digestOf(String secret) {
        return HexFormat.of().formatHex(newSha256().digest(secret.getBytes(UTF_8)));
    }

    /** For text that goes on record, into which someone may have pasted a secret. */
    public static String redact(String text) {
        return FORM.matcher(text).replaceAll(MARK + "…");
    }

    /**
     * Fails, and does not guess, if the catalog has not answered lately. A caller that no longer waits completes the
     * future itself, and then nothing is kept for it.
     */
    public CompletableFuture<Optional<Grant>> check(String secret) {
        byte[] digest = sha256.digest(secret.getBytes(UTF_8));
        if (MessageDigest.isEqual(digest, bootstrapDigest)) {
            return Async.call(() -> completedFuture(bootstrapStands.getAsBoolean() ? BOOTSTRAP : Optional.empty()));
        }
        String key = HexFormat.of().formatHex(digest);
        long age = loop.nanos() - readAt;
        if (byDigest.containsKey(key) && age < TRUSTED_FOR.toNanos()) {
            if (age > READ_AGAIN_AFTER.toNanos() && !reading) {
                Async.detach(readSoon());
            }
            return completedFuture(grantOf(key));
        }
        if (!FORM.matcher(secret).matches()) {
            return completedFuture(Optional.empty());
        }
        CompletableFuture<Void> read = readSoon();
        CompletableFuture<Optional<Grant>> grant = read.thenApply(done -> grantOf(key));
        Async.whenEnded(grant, (found, failure) -> read.complete(null));
        return grant;
    }

    public CompletableFuture<List<Token>> list() {
        return readSoon()
                .thenApply(read -> byDigest.values().stream()
                        .filter(it -> it.revoked() || !isLongExpired(it))
                        .toList());
    }

    /** Such a token may be packed as a revoked one, which is for good. So this server's own clock must agree. */
    private boolean isLongExpired(Token token) {
        Instant earlier = Instant.ofEpochMilli(Math.min(micros.getAsLong(), loop.wallMicros()) / 1000);
        return token.expiresAt() != null && token.expiresAt().isBefore(earlier.minus(LISTED_AFTER_EXPIRY));
    }

    /** It writes and then reads, so of two that race for a name at least one sees the other, and revokes itself. */
    public CompletableFuture<Issued> issue(Request request, Grant issuer) {
        return readSoon().thenCompose(read -> issueAfterRead(request, issuer));
    }

    /** The read has also brought the replicas' clocks. */
    private CompletableFuture<Issued> issueAfterRead(Request request, Grant issuer) {
        byte[] bits = new byte[32];
        random.nextBytes(bits);
        String secret = MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
        String digest = digestOf(secret);
        Instant now = now();
        Token token = new Token(
                digest.substring(0, ID_DIGITS),
                request.name(),
                request.role(),
                request.prefix(),
                request.rate(),
                now,
                issuer.actor(),
                request.lifetime().map(now::plus).orElse(null),
                false);
        requireRoomFor(token);
        return store(digest, ISSUED, token)
                .thenCompose(stored -> settleAll())
                .thenCompose(everywhere -> (everywhere ? packRevoked() : Async.done()).thenApply(packed -> everywhere))
                .thenCompose(everywhere -> isNameTaken(token)
                        ? revoke(digest, token.revoke())
                                .thenCompose(revoked -> CompletableFuture.failedFuture(nameTaken(token)))
                        : completedFuture(new Issued(token, secret, everywhere)));
    }

    private void requireRoomFor(Token token) {
        Instant now = now();
        long valid = byDigest.values().stream().filter(it -> it.isValidAt(now)).count();
        if (valid >= MOST) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "too-many-tokens",
                    "there are " + valid + " valid ones already: revoke one, or share one");
        }
        if (isNameTaken(token)) {
            throw nameTaken(token);
        }
    }

    /** The lines are erased only once every site has what replaces them, or one could come back there as it was issued. */
    private CompletableFuture<Void> packRevoked() {
        List<String> revoked = byDigest.entrySet().stream()
                .filter(token -> token.getValue().revoked() || isLongExpired(token.getValue()))
                .map(Map.Entry::getKey)
                .sorted()
                .limit(RevokedTokens.PER_LINE)
                .toList();
        if (packing || revoked.size() < RevokedTokens.PER_LINE) {
            return Async.done();
        }
        packing = true;
        MetadataRow line = RevokedTokens.of(revoked).line(REVOKED);
        return Async.bestEffort(metadata.write(PARTITION, List.of(line))
                        .thenCompose(written -> metadata.settle(PARTITION, line.key(), 1))
                        .thenCompose(settled -> Async.forEach(
                                revoked,
                                ERASURES_AT_ONCE,
                                digest -> metadata.erase(PARTITION, digest, digest, REVOKED)))
                        .thenCompose(erased -> readSoon()))
                .thenRun(() -> packing = false);
    }

    private boolean isNameTaken(Token token) {
        return byDigest.values().stream()
                .anyMatch(other ->
                        other.name().equals(token.name()) && !other.id().equals(token.id()) && other.isValidAt(now()));
    }

    private static RequestRefused nameTaken(Token token) {
        return new RequestRefused(
                RequestRefused.Kind.CONFLICT,
                "token-exists",
                "there is a token named " + token.name() + ": revoke it, or choose another name");
    }

    /** Nothing if no site within reach knows the token. */
    public CompletableFuture<Optional<Revoked>> revoke(String id) {
        return readSoon()
                .thenCompose(read -> digestWithId(id).isPresent() ? completedFuture(false) : settleAll())
                .thenCompose(asked -> digestWithId(id)
                        .map(digest -> revoke(
                                        digest,
                                        requireNonNull(byDigest.get(digest)).revoke())
                                .thenApply(Optional::of))
                        .orElse(completedFuture(Optional.empty())));
    }

    /** It settles the line, so as to tell the operator whether every site has it. */
    private CompletableFuture<Revoked> revoke(String digest, Token revoked) {
        return store(digest, REVOKED, revoked)
                .thenCompose(stored -> readSoon())
                .thenCompose(read -> metadata.settle(PARTITION, digest, 1)
                        .handle((lines, failure) -> new Revoked(revoked, failure == null)));
    }

    private Optional<String> digestWithId(String id) {
        return byDigest.keySet().stream()
                .filter(digest -> requireNonNull(byDigest.get(digest)).id().equals(id))
                .findFirst();
    }

    /** Reads afresh, and says whether every site took part. One that is cut off must still be able to manage its tokens. */
    private CompletableFuture<Boolean> settleAll() {
        lastLane = (lastLane + 1) % SETTLINGS_AT_ONCE;
        return settlings.join(lastLane, PARTITION);
    }

    private CompletableFuture<Boolean> settleNow() {
        return MetadataReads.all((from, limit) -> metadata.settle(PARTITION, from, limit), PAGE_LINES)
                .handle((lines, failure) -> failure == null)
                .thenCompose(everywhere -> readSoon().thenApply(read -> everywhere));
    }

    /** No line has an end, or the storage nodes' clocks could take a valid token or a revocation for good. */
    private CompletableFuture<Void> store(String digest, long stamp, Token token) {
        return metadata.write(PARTITION, List.of(new MetadataRow(digest, stamp, encode(token))));
    }

    private Optional<Grant> grantOf(String digest) {
        return Optional.ofNullable(byDigest.get(digest))
                .filter(token -> token.isValidAt(now()))
                .map(Token::grant);
    }

    private Instant now() {
        return Instant.ofEpochMilli(micros.getAsLong() / 1000);
    }

    /** Joins only a read that has not begun: one under way may be too old to show a token issued just now. */
    @SuppressWarnings("CollectionUndefinedEquality") // by identity, as is meant
    private CompletableFuture<Void> readSoon() {
        CompletableFuture<Void> read = new CompletableFuture<>();
        Set<CompletableFuture<Void>> joined = waiting;
        joined.add(read);
        Async.whenEnded(read, (done, failure) -> joined.remove(read));
        if (!reading) {
            readIfWanted();
        }
        return read;
    }

    private void readIfWanted() {
        Set<CompletableFuture<Void>> served = waiting;
        reading = !served.isEmpty();
        if (!reading) {
            return;
        }
        waiting = new LinkedHashSet<>();
        long began = loop.nanos();
        Async.whenEnded(
                MetadataReads.all((from, limit) -> metadata.read(PARTITION, from, limit), PAGE_LINES),
                (lines, failure) -> {
                    loop.after(BETWEEN_READS, this::readIfWanted);
                    if (failure != null) {
                        List.copyOf(served).forEach(read -> read.completeExceptionally(failure));
                        return;
                    }
                    byDigest = parse(lines);
                    readAt = began;
                    List.copyOf(served).forEach(read -> read.complete(null));
                });
    }

    private static Map<String, Token> parse(List<MetadataRow> lines) {
        Map<String, Token> tokens = new HashMap<>();
        lines.stream()
                .filter(line -> !RevokedTokens.isOne(line))
                .forEach(line ->
                        Json.readStored(line.value(), Token.class).ifPresent(token -> tokens.put(line.key(), token)));
        RevokedTokens.among(tokens.keySet(), lines)
                .forEach(digest -> tokens.computeIfPresent(digest, (same, token) -> token.revoke()));
        return tokens;
    }

    private static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] encode(Token token) {
        return Json.writeStored(token);
    }
}
