package dev.decant.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Sheet;
import dev.decant.server.json.Json;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

    private final Loop loop;
    private final Ledger ledger;
    private final byte[] bootstrapDigest;
    private final MessageDigest sha256 = newSha256();
    private final SecureRandom random = new SecureRandom();

    private Map<String, Token> byDigest = Map.of();
    private long readAt;
    private boolean reading;
    private CompletableFuture<Void> nextRead;

    /** The bootstrap token's digest may be null, once other operators' tokens exist. */
    public Tokens(Loop loop, Ledger ledger, String bootstrapSha256) {
        this.loop = loop;
        this.ledger = ledger;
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

    /** Nothing if this site has not heard of the token. */
    public CompletableFuture<Optional<Token>> revoke(String id) {
        return readSoon().thenCompose(read -> {
            for (Map.Entry<String, Token> entry : byDigest.entrySet()) {
                if (entry.getValue().id().equals(id)) {
                    Token revoked = entry.getValue().revoke();
                    return store(entry.getKey(), REVOKED, revoked)
                            .thenCompose(stored -> readSoon())
                            .thenApply(readAgain -> Optional.of(revoked));
                }
            }
            return completedFuture(Optional.empty());
        });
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
