package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestTargetTest {
    @Test
    void aPlusIsASpaceOnlyInTheQuery() {
        RequestTarget target = RequestTarget.of("/a+b?prefix=blue+jug%2B%20/");

        assertThat(RequestTarget.decode(target.segments().get(0), "key")).isEqualTo("a+b");
        assertThat(target.parameter("prefix")).contains("blue jug+ /");
    }

    @Test
    void whatAFormEncodesComesBackAsItWas() {
        int[] letters = "a +%&=?#/é🍷".codePoints().toArray();
        Random random = new Random(1);
        for (int i = 0; i < 1000; i++) {
            int[] drawn = random.ints(random.nextInt(12), 0, letters.length)
                    .map(it -> letters[it])
                    .toArray();
            String text = new String(drawn, 0, drawn.length);

            assertThat(RequestTarget.of("/p?x=1&after=" + URLEncoder.encode(text, UTF_8) + "&y")
                            .parameter("after"))
                    .contains(text);
        }
    }
}
