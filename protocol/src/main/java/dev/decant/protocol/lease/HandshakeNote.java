package dev.decant.protocol.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WakeupChannel;
import dev.decant.protocol.support.RecordCodec;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a mover and one run of a server tell each other directly, so that a handshake with hundreds of servers costs the catalog next to
 * nothing. Each note says something that stays true for good, so it may be lost, late or repeated. A forged one would cause stale reads, so
 * both kinds are signed with the server's key, which is only ever sent through the catalog.
 *
 * @param server the run that is told, or that answers
 * @param number of an announcement that is stored, or in an answer the last that the server has applied
 * @param answerTo the mover's address. It is empty in an answer
 * @param tables those of the announcement, unless they are too many for a note
 */
record HandshakeNote(String server, String log, long number, String answerTo, Optional<List<String>> tables) {

    private static final int SIGNATURE_BYTES = 32;

    static HandshakeNote answer(String server, String log, long applied) {
        return new HandshakeNote(server, log, applied, "", Optional.empty());
    }

    boolean isAnswer() {
        return answerTo.isEmpty();
    }

    byte[] signedWith(String key) {
        byte[] body = encode(this);
        if (body.length + SIGNATURE_BYTES > WakeupChannel.MOST_NOTE_BYTES && tables.isPresent()) {
            return new HandshakeNote(server, log, number, answerTo, Optional.empty()).signedWith(key);
        }
        return ByteBuffer.allocate(body.length + SIGNATURE_BYTES)
                .put(body)
                .put(signature(key, body))
                .array();
    }

    /**
     * Empty unless the note is whole, and is signed with its server's key.
     *
     * @param keyOf gives the key of a server's run, or the empty string
     */
    static Optional<HandshakeNote> verify(byte[] signed, Function<String, String> keyOf) {
        int length = Math.max(0, signed.length - SIGNATURE_BYTES);
        byte[] body = Arrays.copyOf(signed, length);
        HandshakeNote note;
        try {
            note = RecordCodec.read(
                    body,
                    in -> new HandshakeNote(
                            in.text(),
                            in.text(),
                            in.number(),
                            in.text(),
                            in.optional(some -> some.list(RecordCodec.In::text))));
        } catch (Unavailable unreadable) {
            return Optional.empty();
        }
        String key = keyOf.apply(note.server);
        return !key.isEmpty()
                        && MessageDigest.isEqual(
                                signature(key, body), Arrays.copyOfRange(signed, length, signed.length))
                ? Optional.of(note)
                : Optional.empty();
    }

    private static byte[] encode(HandshakeNote note) {
        return RecordCodec.out()
                .text(note.server)
                .text(note.log)
                .number(note.number)
                .text(note.answerTo)
                .optional(note.tables, (out, tables) -> out.list(tables, RecordCodec.Out::text))
                .seal();
    }

    /** Unlike those of SHA-2, a digest of SHA-3 cannot be extended, so the key before the bytes makes it a sound signature. */
    private static byte[] signature(String key, byte[] body) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA3-256");
            digest.update(key.getBytes(UTF_8));
            return digest.digest(body);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK has no SHA-3", e);
        }
    }
}
