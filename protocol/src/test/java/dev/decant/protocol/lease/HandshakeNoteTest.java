package dev.decant.protocol.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.WakeupChannel;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeNoteTest {

    private static final HandshakeNote NOTE = noteOf(List.of("one", "two"));

    @Test
    void onlyItsServersKeyVerifiesANote() {
        assertThat(HandshakeNote.verify(NOTE.signedWith("key"), server -> "key"))
                .contains(NOTE);
        assertThat(HandshakeNote.verify(NOTE.signedWith("other"), server -> "key"))
                .isEmpty();
        assertThat(HandshakeNote.verify(NOTE.signedWith(""), server -> "")).isEmpty();
    }

    @Test
    void aSignatureFitsNoOtherNote() {
        byte[] forged = noteOf(List.of("one", "six")).signedWith("guess");
        byte[] real = NOTE.signedWith("key");
        System.arraycopy(real, real.length - 32, forged, forged.length - 32, 32);

        assertThat(HandshakeNote.verify(forged, server -> "key")).isEmpty();
    }

    @Test
    void anyChangedOrCutNoteIsIgnored() {
        Random random = new Random(1);
        byte[] real = NOTE.signedWith("key");
        for (int i = 0; i < 2_000; i++) {
            byte[] changed = real.clone();
            changed[random.nextInt(changed.length)] ^= (byte) (1 + random.nextInt(255));

            assertThat(HandshakeNote.verify(changed, server -> "key")).isEmpty();
            assertThat(HandshakeNote.verify(Arrays.copyOf(real, random.nextInt(real.length)), server -> "key"))
                    .isEmpty();
        }
    }

    @Test
    void tablesThatDoNotFitAPacketAreAllLeftOut() {
        byte[] signed = noteOf(
                        IntStream.range(0, 500).mapToObj(n -> "table-" + n).toList())
                .signedWith("key");

        assertThat(signed.length).isLessThan(WakeupChannel.MOST_NOTE_BYTES);
        assertThat(HandshakeNote.verify(signed, server -> "key").orElseThrow().tables())
                .isEmpty();
    }

    private static HandshakeNote noteOf(List<String> tables) {
        return new HandshakeNote("s@1", "m@1", 5, "mover", Optional.of(tables));
    }
}
