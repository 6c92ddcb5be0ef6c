package dev.decant.protocol.lease;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WakeupChannel;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a mover and one run of a server tell each other directly, so that a handshake with hundreds of servers costs the catalog next to
 * nothing. Each note says something that stays true for good, so it may be lost, late or repeated. A forged one would cause stale reads,
 * and a note names tables. So both kinds are sealed with the key of the server's run, which is only ever sent through the catalog.
 *
 * @param server the run that is told, or that answers
 * @param number of an announcement that is stored, or in an answer the last that the server has applied
 * @param answerTo the mover's address. It is empty in an answer
 * @param tables those of the announcement, unless they are too many for a note
 */
record HandshakeNote(String server, String log, long number, String answerTo, Optional<List<String>> tables) {

    static HandshakeNote answer(String server, String log, long applied) {
        return new HandshakeNote(server, log, applied, "", Optional.empty());
    }

    boolean isAnswer() {
        return answerTo.isEmpty();
    }

    void send(WakeupChannel channel, String address, String key) {
        byte[] note = wrap(server, channel.seal(key, encode(this)));
        if (note.length > WakeupChannel.MOST_NOTE_BYTES && tables.isPresent()) {
            new HandshakeNote(server, log, number, answerTo, Optional.empty()).send(channel, address, key);
        } else {
            channel.send(address, note);
        }
    }

    /**
     * Empty unless the note is whole, and was sealed with its server's key.
     *
     * @param keyOf gives the key of a server's run, or the empty string
     */
    static Optional<HandshakeNote> open(WakeupChannel channel, byte[] note, Function<String, String> keyOf) {
        try {
            return RecordCodec.read(note, in -> {
                String server = in.text();
                byte[] sealed = in.bytes();
                return Optional.of(keyOf.apply(server))
                        .filter(key -> !key.isEmpty())
                        .flatMap(key -> channel.open(key, sealed))
                        .map(plain -> decode(server, plain));
            });
        } catch (Unavailable unreadable) {
            return Optional.empty();
        }
    }

    private static byte[] wrap(String server, byte[] sealed) {
        return RecordCodec.out().text(server).bytes(sealed).seal();
    }

    private static byte[] encode(HandshakeNote note) {
        return RecordCodec.out()
                .text(note.log)
                .number(note.number)
                .text(note.answerTo)
                .optional(note.tables, (out, tables) -> out.list(tables, RecordCodec.Out::text))
                .seal();
    }

    private static HandshakeNote decode(String server, byte[] plain) {
        return RecordCodec.read(
                plain,
                in -> new HandshakeNote(
                        server,
                        in.text(),
                        in.number(),
                        in.text(),
                        in.optional(some -> some.list(RecordCodec.In::text))));
    }
}
