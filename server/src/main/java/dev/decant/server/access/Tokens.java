package dev.decant.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.core.flow.Async;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Sheet;
import dev.decant.server.json.Json;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Tokens, kept by the SHA-256 of their secrets. A secret is 256 random bits, so a slow hash would add nothing.
 *
 * <p>A revocation is a line with a greater stamp, and not an erasure: the store forgets erasures, and a replica that
 * missed one would bring the token back.
 */
public final class Tokens {
    /** Revoked ones count too. All are read at once, so that no stranger can make a server read more often. */
    public static final int MOST = 4096;

    public static final Sheet SHEET = Sheet.everywhere("tokens");

    private static final long ISSUED = 1;
    private static final long REVOKED = 2;
    private static final int ID_DIGITS = 12;
    private static final String MARK = "decant_";
    private static final Pattern FORM = Pattern.compile(MARK + "[A-Za-z0-9_-]{43}");
    private static final Duration BETWEEN_READS = Duration.ofMillis(50);
    private static final Duration READ_AGAIN_AFTER = Duration.ofSeconds(1);
    private static final Duration TRUSTED_FOR = Duration.ofSeconds(10);
    private static final Optional<Grant> BOOTSTRAP = Optional.of(new Grant("bootstrap", Role.OPERATOR, ""));

    /** The secret is shown once, and stored nowhere. */
    public record Issued(Token token, String secret) {}

    /** @param everywhere whether every site has the revocation. If not, those that are cut off accept the token still */
    public record Revoked(Token token, boolean everywhere) {}

    private final Loop loop;
    private final Ledger ledger;
    private final byte[] bootstrapDigest;
    private final MessageDigest sha256 = newSha256();
    private final RandomGenerator random;

    private Map<String, Token> byDigest = Map.of();
    private long readAt;
    private boolean reading;
    private CompletableFuture<Void> nextRead;

    /**
     * @param random makes the secrets, so it is a secure one in all but tests
     * @param bootstrapSha256 may be null, once other operators' tokens exist
     */
    public Tokens(Loop loop, Ledger ledger, RandomGenerator random, String bootstrapSha256) {
        this.loop = loop;
        this.ledger = ledger;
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

    /** Fails, and does not guess, if the catalog has not answered lately. */
    public CompletableFuture<Optional<Grant>> check(String secret) {
        byte[] digest = sha256.digest(secret.getBytes(UTF_8));
        if (MessageDigest.isEqual(digest, bootstrapDigest)) {
            return completedFuture(BOOTSTRAP);
        }
        String key = HexFormat.of().formatHex(digest);
        long age = loop.nanos() - readAt;
        if (byDigest.containsKey(key) && age < TRUSTED_FOR.toNanos()) {
            if (age > READ_AGAIN_AFTER.toNanos() && !reading) {
                readSoon();
            }
            return completedFuture(grantOf(key));
        }
        return FORM.matcher(secret).matches()
                ? readSoon().thenApply(read -> grantOf(key))
                : completedFuture(Optional.empty());
    }

    public CompletableFuture<List<Token>> list() {
        return readSoon().thenApply(read -> List.copyOf(byDigest.values()));
    }

    public CompletableFuture<Issued> issue(String name, Role role, String prefix, Grant issuer) {
        byte[] bits = new byte[32];
        random.nextBytes(bits);
        String secret = MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
        String digest = digestOf(secret);
        Instant now = Instant.ofEpochMilli(loop.wallMicros() / 1000);
        Token token = new Token(digest.substring(0, ID_DIGITS), name, role, prefix, now, issuer.actor(), false);
        return store(digest, ISSUED, token).thenApply(stored -> new Issued(token, secret));
    }

    /** Nothing if no site within reach knows the token. */
    public CompletableFuture<Optional<Revoked>> revoke(String id) {
        return readSoon()
                .thenCompose(read -> digestWithId(id).isPresent() ? Async.done() : askEverySite())
                .thenCompose(asked -> digestWithId(id)
                        .map(digest ->
                                revoke(digest, byDigest.get(digest).revoke()).thenApply(Optional::of))
                        .orElse(completedFuture(Optional.empty())));
    }

    /** It does not leave the other sites to replication, which may lose the write. */
    private CompletableFuture<Revoked> revoke(String digest, Token revoked) {
        return store(digest, REVOKED, revoked)
                .thenCompose(stored -> readSoon())
                .thenCompose(read -> ledger.settle(SHEET, digest, 1)
                        .handle((lines, failure) -> new Revoked(revoked, failure == null)));
    }

    private Optional<String> digestWithId(String id) {
        return byDigest.keySet().stream()
                .filter(digest -> byDigest.get(digest).id().equals(id))
                .findFirst();
    }

    /** Those within reach. A site that is cut off must still be able to manage its tokens. */
    private CompletableFuture<Void> askEverySite() {
        return Async.bestEffort(ledger.settle(SHEET, "", 2 * MOST)).thenCompose(settled -> readSoon());
    }

    private CompletableFuture<Void> store(String digest, long stamp, Token token) {
        return ledger.write(SHEET, List.of(new Line(digest, stamp, encode(token))));
    }

    private Optional<Grant> grantOf(String digest) {
        return Optional.ofNullable(byDigest.get(digest))
                .filter(token -> !token.revoked())
                .map(Token::grant);
    }

    /** Joins only a read that has not begun: one under way may be too old to show a token issued just now. */
    private CompletableFuture<Void> readSoon() {
        if (nextRead == null) {
            nextRead = new CompletableFuture<>();
        }
        CompletableFuture<Void> read = nextRead;
        if (!reading) {
            readIfWanted();
        }
        return read;
    }

    private void readIfWanted() {
        CompletableFuture<Void> read = nextRead;
        nextRead = null;
        reading = read != null;
        if (!reading) {
            return;
        }
        long began = loop.nanos();
        ledger.read(SHEET, "", 2 * MOST).whenComplete((lines, failure) -> {
            loop.after(BETWEEN_READS, this::readIfWanted);
            if (failure != null) {
                read.completeExceptionally(failure);
                return;
            }
            byDigest = parse(lines);
            readAt = began;
            read.complete(null);
        });
    }

    private static Map<String, Token> parse(List<Line> lines) {
        Map<String, Token> tokens = new HashMap<>();
        lines.forEach(
                line -> Json.readStored(line.value(), Token.class).ifPresent(token -> tokens.put(line.key(), token)));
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
