package dev.decant.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.documents.Documents.Accepted;
import dev.decant.protocol.documents.Documents.Reservation;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import dev.decant.server.http.Caller;
import dev.decant.server.http.Problem;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes whose client has fixed the version's time itself, which spares it a reservation unless it has to try again.
 *
 * <p>A proposal's text is {@code stamp.timestamp.nonce.digest}. The stamp names the secret from which the version's tag is made,
 * so that every server makes the same one, and no writer can choose it.
 */
public record ProposedWrites(DocumentWrites writes) {
    static final String PROPOSAL = "proposal";
    static final String CLOCK_HEADER = "Decant-Clock";
    static final String REPLACED_HEADER = "Decant-Replaced";
    private static final Pattern FORM =
            Pattern.compile("([0-9a-f]{8})\\.([0-9]{1,18})\\.([0-9a-f]{16})\\.([0-9a-f]{64})");

    /** @param clock from which the client makes its next proposals */
    public record Written(Version version, String clock, long replacedMicros) {}

    private record Proposal(String stamp, long micros, long nonce, byte[] digest) {
        static Proposal of(String text) {
            Matcher parts = FORM.matcher(text);
            if (!parts.matches()) {
                throw invalid();
            }
            return new Proposal(
                    parts.group(1),
                    Long.parseLong(parts.group(2)),
                    HexFormat.fromHexDigitsToLong(parts.group(3)),
                    HexFormat.of().parseHex(parts.group(4)));
        }

        Version versionBy(byte[] secret) {
            return version(secret, micros, nonce, digest);
        }
    }

    /** The first try. The document is null to delete. */
    public CompletableFuture<Written> write(
            TableRef table, Key key, byte @Nullable [] document, String text, Caller caller) {
        Proposal proposal = Proposal.of(text);
        if (!Arrays.equals(proposal.digest, Key.sha256(document == null ? new byte[0] : document))) {
            throw invalid();
        }
        Documents documents = writes.documents();
        return secretOf(proposal)
                .thenCompose(secret -> documents.propose(table, key, proposal.versionBy(secret), false))
                .thenCompose(accepted -> caller.hearOut()
                        .thenCompose(heard -> document == null
                                ? documents.delete(accepted.reservation(), caller::isConnected)
                                : documents.put(accepted.reservation(), document, caller::isConnected))
                        .thenApply(version -> new Written(
                                version, proposal.stamp + "." + accepted.timeMicros(), accepted.replacedMicros())));
    }

    /** For further tries: a reservation that gives the proposal's document the proposal's version. */
    public CompletableFuture<String> reserve(TableRef table, Key key, String text) {
        Proposal proposal = Proposal.of(text);
        return secretOf(proposal)
                .thenCompose(secret -> writes.documents()
                        .propose(table, key, proposal.versionBy(secret), true)
                        .thenApply(Accepted::reservation)
                        .thenApply(it -> DocumentWrites.sign(
                                new Reservation(it.table(), key, new Version(proposal.micros, proposal.nonce)),
                                DocumentWrites.PROPOSED,
                                secret)));
    }

    /** @param micros the site's time, at some moment of the request */
    public CompletableFuture<String> clock(long micros) {
        return writes.secrets().known().thenApply(known -> stampOf(known.get(0)) + "." + micros);
    }

    private CompletableFuture<byte[]> secretOf(Proposal proposal) {
        return writes.secrets()
                .known()
                .thenCompose(known -> find(known, proposal)
                        .map(secret -> completedFuture(secret))
                        .orElseGet(() -> writes.secrets()
                                .read()
                                .thenApply(all -> find(all, proposal).orElseThrow(Documents::mistimed))));
    }

    private static Optional<byte[]> find(List<byte[]> secrets, Proposal proposal) {
        return secrets.stream().filter(it -> stampOf(it).equals(proposal.stamp)).findFirst();
    }

    private static String stampOf(byte[] secret) {
        return HexFormat.of().formatHex(DocumentWrites.hmac(secret, new byte[0], new byte[0]), 0, 4);
    }

    static Version version(byte[] secret, long micros, long nonce, byte[] digest) {
        ByteBuffer fields = ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(DocumentWrites.PROPOSED)
                .putLong(micros)
                .putLong(nonce);
        return Version.ofWrite(
                micros,
                ByteBuffer.wrap(DocumentWrites.hmac(secret, fields.array(), digest))
                        .getLong());
    }

    static Problem invalid() {
        return Problem.invalid(
                "invalid-proposal",
                "give STAMP.MICROS.NONCE.SHA256, with the digest of this very body, and only on a plain write");
    }
}
