package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.documents.Documents.Reservation;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import dev.decant.server.access.ReservationSecrets;
import dev.decant.server.http.Caller;
import dev.decant.server.http.Problem;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes, with or without a reservation: a version that a server chose earlier, and that the client sends
 * with every try. It is signed, so no writer can choose a version, and no clock has a say in whether it is taken.
 *
 * <p>A reservation's text is {@code format (1) | incarnation (4) | timestamp (8) | tag (8) | signature (15)} in Base64.
 */
public record DocumentWrites(Documents documents, ReservationSecrets secrets) {
    static final int CHARACTERS = 48;

    private static final byte FORMAT = 1;

    /** Of a reservation that stands for a {@linkplain ProposedWrites proposal}. */
    static final byte PROPOSED = 2;

    private static final int FIELD_BYTES = 21;
    private static final int SIGNATURE_BYTES = 15;
    private static final Pattern FORM = Pattern.compile("[A-Za-z0-9_-]{" + CHARACTERS + "}");
    private static final String HMAC = "HmacSHA256";

    private record Keyed(byte[] secret, Mac mac) {}

    /** Making one costs more than a signature. */
    private static final ThreadLocal<Keyed> LAST_KEYED = new ThreadLocal<>();

    /** What the client is given. */
    public CompletableFuture<String> sign(Reservation reservation) {
        return secrets.known().thenApply(known -> sign(reservation, FORMAT, known.get(0)));
    }

    static String sign(Reservation reservation, byte format, byte[] secret) {
        ByteBuffer text = ByteBuffer.allocate(FIELD_BYTES + SIGNATURE_BYTES)
                .put(format)
                .putInt(reservation.table().incarnation().orElseThrow())
                .putLong(reservation.version().micros())
                .putLong(reservation.version().tag());
        text.put(signature(secret, text.array(), reservation.table(), reservation.key()));
        return Base64.getUrlEncoder().encodeToString(text.array());
    }

    /**
     * A client that has hung up may have written again elsewhere, and a version that was chosen since would undo that.
     * So the look at the connection comes after the choice, or the server could stall between the two. A reserved
     * version may be above that later write too, if the whole call was given up and the clocks differ.
     *
     * @param document null to delete
     */
    public CompletableFuture<Version> write(
            TableRef table, Key key, byte @Nullable [] document, @Nullable String reservation, Caller caller) {
        return write(table, key, document, reservation, caller, new AtomicLong());
    }

    /**
     * One of a batch's writes to a key. It goes above the earlier ones, even those that failed and may yet land.
     *
     * @param latestMicros the greatest timestamp that they were given, which this one raises
     */
    public CompletableFuture<Version> write(
            TableRef table,
            Key key,
            byte @Nullable [] document,
            @Nullable String reservation,
            Caller caller,
            AtomicLong latestMicros) {
        return (reservation == null
                        ? documents.reserve(table, key, latestMicros.get())
                        : open(reservation, table, key, document))
                .thenCompose(it -> {
                    latestMicros.accumulateAndGet(it.version().micros(), Math::max);
                    return caller.hearOut().thenApply(heard -> it);
                })
                .thenCompose(it -> document == null
                        ? documents.delete(it, caller::isConnected)
                        : documents.put(it, document, caller::isConnected));
    }

    private CompletableFuture<Reservation> open(String text, TableRef table, Key key, byte @Nullable [] document) {
        if (!FORM.matcher(text).matches()) {
            throw notReserved();
        }
        byte[] bytes = Base64.getUrlDecoder().decode(text);
        return secrets.known()
                .thenCompose(
                        known -> signer(known, bytes, table, key).isPresent() ? completedFuture(known) : secrets.read())
                .thenApply(known -> {
                    byte[] secret = signer(known, bytes, table, key).orElseThrow(DocumentWrites::notReserved);
                    ByteBuffer fields = ByteBuffer.wrap(bytes);
                    byte format = fields.get();
                    if (format != FORMAT && format != PROPOSED) {
                        throw notReserved();
                    }
                    int incarnation = fields.getInt();
                    if (!table.allows(incarnation)) {
                        throw table.notFound();
                    }
                    // The tag covers the document, so that a reservation that is used for two gives two versions.
                    byte[] content = document == null ? new byte[0] : document;
                    long micros = fields.getLong();
                    Version version = format == PROPOSED
                            ? ProposedWrites.version(secret, micros, fields.getLong(), Key.sha256(content))
                            : Version.ofWrite(
                                    micros,
                                    ByteBuffer.wrap(hmac(secret, bytes, content))
                                            .getLong());
                    return new Reservation(TableRef.of(table.name(), incarnation), key, version);
                });
    }

    private static Optional<byte[]> signer(List<byte[]> secrets, byte[] text, TableRef table, Key key) {
        byte[] given = Arrays.copyOfRange(text, FIELD_BYTES, text.length);
        return secrets.stream()
                .filter(secret -> MessageDigest.isEqual(given, signature(secret, text, table, key)))
                .findFirst();
    }

    /** No name begins with the byte of the format, so a tag, which clients see, is never part of a signature. */
    private static byte[] signature(byte[] secret, byte[] text, TableRef table, Key key) {
        byte[] name = (table.name() + "/" + key.text()).getBytes(UTF_8);
        return Arrays.copyOf(hmac(secret, name, Arrays.copyOf(text, FIELD_BYTES)), SIGNATURE_BYTES);
    }

    static byte[] hmac(byte[] secret, byte[] first, byte[] second) {
        try {
            Keyed last = LAST_KEYED.get();
            if (last == null || !MessageDigest.isEqual(last.secret, secret)) {
                last = new Keyed(secret, Mac.getInstance(HMAC));
                last.mac.init(new SecretKeySpec(secret, HMAC));
                LAST_KEYED.set(last);
            }
            last.mac.update(first);
            return last.mac.doFinal(second);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Problem notReserved() {
        return Problem.invalid(
                "invalid-reservation", "give a reservation just as a server of this site gave it for this key");
    }
}
