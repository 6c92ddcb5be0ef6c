package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.operations.feeds.FeedAck;
import dev.decant.server.access.ReservationSecrets;
import dev.decant.server.http.Problem;
import dev.decant.store.format.Tagged;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** An ack's text is {@code signature (16) | ack} in Base64. It is signed, so that no reader can make a feed skip what nobody was given. */
record SignedAcks(ReservationSecrets secrets, String feed) {
    private static final int SIGNATURE_BYTES = 16;

    CompletableFuture<String> seal(FeedAck ack) {
        byte[] fields = Tagged.encode(ack);
        return secrets.known()
                .thenApply(known -> Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(ByteBuffer.allocate(SIGNATURE_BYTES + fields.length)
                                .put(signature(known.get(0), fields))
                                .put(fields)
                                .array()));
    }

    CompletableFuture<FeedAck> open(String text) {
        byte[] bytes = InputValidation.orInvalid(
                "invalid-ack", () -> Base64.getUrlDecoder().decode(text));
        byte[] given = Arrays.copyOf(bytes, SIGNATURE_BYTES);
        byte[] fields = Arrays.copyOfRange(bytes, Math.min(SIGNATURE_BYTES, bytes.length), bytes.length);
        Predicate<List<byte[]>> hasSigner =
                known -> known.stream().anyMatch(secret -> MessageDigest.isEqual(given, signature(secret, fields)));
        return secrets.known()
                .thenCompose(known -> hasSigner.test(known) ? completedFuture(known) : secrets.read())
                .thenApply(known -> {
                    if (!hasSigner.test(known)) {
                        throw Problem.invalid("invalid-ack", "give an ack just as it came with this feed's changes");
                    }
                    return Tagged.decode(FeedAck.class, fields);
                });
    }

    /** No table's name has a capital, so nothing else that these secrets sign begins like this. */
    private byte[] signature(byte[] secret, byte[] fields) {
        return Arrays.copyOf(
                DocumentWrites.hmac(secret, ("Feed " + feed + " ").getBytes(UTF_8), fields), SIGNATURE_BYTES);
    }
}
