package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Backfills;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.documents.Documents.Reservation;
import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.rounds.RequestId;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.rounds.Ruling;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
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
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Puts, deletes and patches, with or without a reservation: a version that a server chose earlier, and that the client sends
 * with every try. It is signed, so no writer can choose a version, and no clock has a say in whether it is taken.
 *
 * <p>A reservation's text is {@code format (1) | incarnation (4) | timestamp (8) | epoch (3) | random (5) | signature (15)} in Base64.
 * After a loss, the last three bytes of the version's tag take the place of the signature's first three. One that is for a certain
 * write ends with 12 more bytes, the first of that write's digest. Nothing records a plain write's reservation, so only these can show
 * that it is used for another.
 */
public record DocumentWrites(
        Documents documents, Rounds rounds, SiteCounts counts, ReservationSecrets secrets, ClusterLevel level) {
    static final int MOST_CHARACTERS = 64;

    private static final byte FORMAT = 1;

    private static final byte MARKED_FORMAT = 2;
    private static final int BYTES = 36;
    private static final int DIGEST_BYTES = 12;
    private static final int FIELD_BYTES = 21;
    private static final int MARK_BYTES = 3;
    private static final int RANDOM_BITS = 40;

    private static final String HMAC = "HmacSHA256";

    private record Keyed(byte[] secret, Mac mac) {}

    /** Making one costs more than a signature. */
    private static final ThreadLocal<Keyed> LAST_KEYED = new ThreadLocal<>();
    /** A reservation as it stands for one request: a plain write takes the version, and any other the id. */
    private record Opened(Reservation reservation, RequestId id) {}

    /** A server of release 0.6.0 would refuse a reservation with a digest as one that nobody gave. */
    CompletableFuture<Void> requireDigestsTaken() {
        return level.require(FormatLevel.V4, "reserving with a digest");
    }

    /** What the client is given. */
    public CompletableFuture<String> sign(Reservation reservation, Optional<WriteDigest> digest) {
        return secrets.known().thenCombine(counts.epoch(), (known, epoch) -> {
            Version chosen = reservation.version();
            boolean isMarked = documents.losses().isMarking();
            ByteBuffer text = ByteBuffer.allocate(BYTES + (digest.isPresent() ? DIGEST_BYTES : 0))
                    .put(isMarked ? MARKED_FORMAT : FORMAT)
                    .putInt(reservation.table().incarnation().orElseThrow())
                    .putLong(chosen.micros())
                    .putLong((epoch << RANDOM_BITS) | (chosen.tag() >>> (Long.SIZE - RANDOM_BITS)));
            if (isMarked) {
                text.put((byte) (chosen.tag() >>> Short.SIZE)).putShort((short) chosen.tag());
            }
            digest.ifPresent(it -> text.put(BYTES, it.bytes(), 0, DIGEST_BYTES));
            text.put(signature(known.get(0), text.array(), reservation.table(), reservation.key()));
            return Base64.getUrlEncoder().encodeToString(text.array());
        });
    }

    private static int markBytesOf(byte[] text) {
        return text[0] == MARKED_FORMAT ? MARK_BYTES : 0;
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
        return writePlainly(table, key, WriteRequest.plain(document), reservation, caller, new WriteOrder());
    }

    /**
     * One of a batch's writes to a key. It goes above the earlier ones, even those that failed and may yet land.
     */
    public CompletableFuture<String> write(
            TableRef table,
            Key key,
            WriteRequest request,
            @Nullable String reservation,
            Caller caller,
            WriteOrder order) {
        if (request.isPlain()) {
            return writePlainly(table, key, request, reservation, caller, order).thenApply(Version::toString);
        }
        CompletableFuture<Ruling> ruled = reservation == null
                ? writeByRound(table, key, request, Optional.empty(), caller)
                : open(reservation, table, key, request)
                        .thenCompose(it -> counts.requireBegun(it.id.epoch())
                                .thenCompose(begun -> writeByRound(
                                        it.reservation.table(), key, request, Optional.of(it.id), caller)));
        return ruled.thenApply(ruling -> {
            ruling.root().ifPresent(order::reached);
            return ruling.answer();
        });
    }

    /** A reservation is checked as a put's, and keeps the backfill to the table that it was taken for. */
    CompletableFuture<Backfills.Outcome> backfill(
            TableRef table, Key key, WriteRequest put, @Nullable String reservation, Caller caller) {
        return (reservation == null
                        ? completedFuture(table)
                        : open(reservation, table, key, put).thenApply(it -> it.reservation.table()))
                .thenCompose(it -> documents.backfills().backfill(it, key, put.text(), caller::isConnected));
    }

    /** That which a plain write gets with this reservation. */
    CompletableFuture<Version> versionOf(TableRef table, Key key, WriteRequest request, String reservation) {
        return Async.call(() -> open(reservation, table, key, request)).thenApply(it -> it.reservation.version());
    }

    private CompletableFuture<Ruling> writeByRound(
            TableRef table, Key key, WriteRequest request, Optional<RequestId> id, Caller caller) {
        return request.ttl()
                .map(counts::after)
                .orElseGet(() -> completedFuture(Amendments.Deadline.NONE))
                .thenCombine(
                        caller.hearOut(),
                        (deadline, heard) -> new Change(request.kind(), request.condition(), request.text(), deadline))
                .thenCompose(change -> rounds.rule(table, key, change, id, caller::isConnected));
    }

    private CompletableFuture<Version> writePlainly(
            TableRef table,
            Key key,
            WriteRequest request,
            @Nullable String reservation,
            Caller caller,
            WriteOrder order) {
        return reservation == null
                ? Documents.withFreshVersion(() -> writeOnce(table, key, request, null, caller, order))
                : writeOnce(table, key, request, reservation, caller, order);
    }

    private CompletableFuture<Version> writeOnce(
            TableRef table,
            Key key,
            WriteRequest request,
            @Nullable String reservation,
            Caller caller,
            WriteOrder order) {
        return (reservation == null
                        ? documents.reserve(table, key, order.latestMicros())
                        : documents
                                .failingLate(() -> open(reservation, table, key, request))
                                .thenApply(Opened::reservation))
                .thenCompose(it -> {
                    order.requireNotOvertaken(it.version());
                    order.reached(it.version());
                    return caller.hearOut().thenApply(heard -> it);
                })
                .thenCompose(it -> documents.failingLate(() -> store(it, request, caller)));
    }

    private CompletableFuture<Version> store(Reservation reservation, WriteRequest request, Caller caller) {
        if (request.ttl().isPresent()) {
            return counts.after(request.ttl().get())
                    .thenCompose(deadline -> documents.put(reservation, request.text(), deadline, caller::isConnected));
        }
        return request.kind() == Change.Kind.DELETE
                ? documents.delete(reservation, caller::isConnected)
                : documents.put(reservation, request.text(), caller::isConnected);
    }

    private CompletableFuture<Opened> open(String text, TableRef table, Key key, WriteRequest request) {
        byte[] bytes = bytesOf(text);
        return secrets.known()
                .thenCompose(known -> signer(known, bytes, table, key)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> secrets.read()
                                .thenApply(all ->
                                        signer(all, bytes, table, key).orElseThrow(DocumentWrites::notReserved))))
                .thenApply(secret -> {
                    ByteBuffer fields = ByteBuffer.wrap(bytes);
                    byte format = fields.get();
                    if (format != FORMAT && format != MARKED_FORMAT) {
                        throw notReserved();
                    }
                    int incarnation = fields.getInt();
                    if (!table.allows(incarnation)) {
                        throw table.notFound();
                    }
                    long micros = fields.getLong();
                    long own = fields.getLong();
                    long tag = ByteBuffer.wrap(contentOf(request, secret, bytes))
                            .put(Long.BYTES - MARK_BYTES, bytes, FIELD_BYTES, markBytesOf(bytes))
                            .getLong();
                    return new Opened(
                            new Reservation(TableRef.of(table.name(), incarnation), key, Version.ofWrite(micros, tag)),
                            new RequestId(own >>> RANDOM_BITS, micros, own, tag));
                });
    }

    /** For the version's tag, so that a reservation without a digest that is used for two documents gives two versions. */
    private static byte[] contentOf(WriteRequest request, byte[] secret, byte[] text) {
        if (text.length == BYTES) {
            return hmac(secret, text, request.terms(), request.text());
        }
        byte[] digest = WriteDigest.of(request).bytes();
        if (!Arrays.equals(text, BYTES, text.length, digest, 0, DIGEST_BYTES)) {
            throw RequestRefused.reservationReused();
        }
        return hmac(secret, text, digest);
    }

    private static byte[] bytesOf(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            if (bytes.length == BYTES || bytes.length == BYTES + DIGEST_BYTES) {
                return bytes;
            }
        } catch (IllegalArgumentException notBase64) {
            // It is refused as any other that no server gave.
        }
        throw notReserved();
    }

    private static Optional<byte[]> signer(List<byte[]> secrets, byte[] text, TableRef table, Key key) {
        byte[] given = Arrays.copyOfRange(text, FIELD_BYTES + markBytesOf(text), BYTES);
        for (byte[] secret : secrets) {
            if (MessageDigest.isEqual(given, signature(secret, text, table, key))) {
                return Optional.of(secret);
            }
        }
        return Optional.empty();
    }

    /**
     * No name begins with the byte of the format, so a tag, which clients see, is never part of a signature. Nor does one begin with the
     * zero that goes before a digest, so the bytes that a client chooses for that can never pass for a name or a version.
     */
    private static byte[] signature(byte[] secret, byte[] text, TableRef table, Key key) {
        byte[] name = (table.name() + "/" + key.text()).getBytes(UTF_8);
        int signed = FIELD_BYTES + markBytesOf(text);
        byte[] digest = text.length == BYTES
                ? new byte[0]
                : ByteBuffer.allocate(1 + DIGEST_BYTES)
                        .put(1, text, BYTES, DIGEST_BYTES)
                        .array();
        return Arrays.copyOf(hmac(secret, digest, name, Arrays.copyOf(text, signed)), BYTES - signed);
    }

    static byte[] hmac(byte[] secret, byte[]... parts) {
        try {
            Keyed last = LAST_KEYED.get();
            if (last == null || !MessageDigest.isEqual(last.secret, secret)) {
                last = new Keyed(secret, Mac.getInstance(HMAC));
                last.mac.init(new SecretKeySpec(secret, HMAC));
                LAST_KEYED.set(last);
            }
            for (byte[] part : parts) {
                last.mac.update(part);
            }
            return last.mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Problem notReserved() {
        return Problem.invalid(
                "invalid-reservation", "give a reservation just as a server of this site gave it for this key");
    }
}
