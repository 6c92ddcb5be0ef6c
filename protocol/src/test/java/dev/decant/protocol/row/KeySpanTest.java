package dev.decant.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class KeySpanTest {
    /** The least and the greatest, those around the surrogates, and some that UTF-16 sorts otherwise. */
    @Provide
    Arbitrary<String> texts() {
        return Arbitraries.of(
                        0,
                        (int) '/',
                        (int) '0',
                        0x7f,
                        0xd7ff,
                        0xe000,
                        0xffff,
                        0x10000,
                        0x10001,
                        Character.MAX_CODE_POINT)
                .map(Character::toString)
                .list()
                .ofMaxSize(3)
                .map(points -> String.join("", points));
    }

    @Property(seed = "1")
    void aPrefixSpansExactlyTheKeysThatBeginWithIt(
            @ForAll("texts") String shared, @ForAll("texts") String more, @ForAll("texts") String rest) {
        KeySpan span = KeySpan.startingWith(new Key(7, shared + more), false);

        assertThat(span.contains(new Key(7, shared + rest))).isEqualTo(rest.startsWith(more));
        assertThat(span.hashes()).isEqualTo(new HashRange(7, 8));
    }

    @Property(seed = "1")
    void beyondAKeyLieJustThoseThatComeAfterIt(
            @ForAll("texts") String passed, @ForAll("texts") String other, @ForAll boolean descending) {
        KeySpan span = KeySpan.startingWith(Key.first(7), descending);
        Key cut = span.cutAfter(new Key(7, passed));
        Key key = new Key(7, other);

        assertThat(span.beyond(cut).contains(key))
                .isEqualTo(span.order().compare(key, new Key(7, passed)) > 0)
                .isNotEqualTo(span.before(cut).contains(key));
    }

    @Property(seed = "1")
    void keysOfOneHashSortByTheirBytes(
            @ForAll("texts") String shared, @ForAll("texts") String one, @ForAll("texts") String other) {
        Key first = new Key(7, shared + one);
        Key second = new Key(7, shared + other);

        assertThat(Integer.signum(first.compareTo(second)))
                .isEqualTo(Integer.signum(Arrays.compareUnsigned(first.bytes(), second.bytes())));
    }

    @Test
    void onlyTheTextBeforeTheFirstSeparatorIsHashed() {
        assertThat(Key.of("p7::a::b", "::")).isEqualTo(new Key(Key.of("p7").hash(), "p7::a::b"));
        assertThat(Key.of("p7:a", "::")).isEqualTo(Key.of("p7:a"));
        assertThat(Key.of("p7/a", "")).isEqualTo(Key.of("p7/a"));
    }
}
