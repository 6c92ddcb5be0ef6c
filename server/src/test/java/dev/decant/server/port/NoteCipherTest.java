package dev.decant.server.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NoteCipherTest {

    private static final byte[] PLAIN = "the table of salaries".getBytes(ISO_8859_1);

    private final NoteCipher cipher = new NoteCipher();

    @Test
    void onlyItsKeyShowsWhatANoteSays() {
        byte[] sealed = cipher.seal("key", PLAIN);

        assertThat(new String(sealed, ISO_8859_1)).doesNotContain("salaries");
        assertThat(cipher.seal("key", PLAIN)).isNotEqualTo(sealed);
        assertThat(cipher.open("key", sealed).orElseThrow()).isEqualTo(PLAIN);
        assertThat(cipher.open("other", sealed)).isEmpty();
    }

    @Test
    void noChangedOrCutNoteOpens() {
        Random random = new Random(1);
        byte[] sealed = cipher.seal("key", PLAIN);
        for (int i = 0; i < 1_000; i++) {
            byte[] changed = sealed.clone();
            changed[random.nextInt(changed.length)] ^= (byte) (1 + random.nextInt(255));

            assertThat(cipher.open("key", changed)).isEmpty();
            assertThat(cipher.open("key", Arrays.copyOf(sealed, random.nextInt(sealed.length))))
                    .isEmpty();
        }
    }
}
