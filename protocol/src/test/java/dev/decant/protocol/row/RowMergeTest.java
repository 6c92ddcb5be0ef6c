package dev.decant.protocol.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class RowMergeTest {
    private static final Key KEY = Key.of("k");
    private static final Version ROOT = new Version(10, 1);

    @Property(seed = "1", tries = 100_000)
    void rowsMayArriveTwiceOrInAnyOrder(@ForAll("rows") Row a, @ForAll("rows") Row b, @ForAll("rows") Row c) {
        assertThat(a.merge(a)).isSameAs(a);
        assertThat(a.merge(b)).isEqualTo(b.merge(a));
        assertThat(a.merge(b).merge(c)).isEqualTo(a.merge(b.merge(c)));
        assertThat(a.merge(b).isIntact()).isTrue();
    }

    @Property(seed = "2", tries = 20_000)
    void aHeadNeverClaimsMoreThanItsRowHas(@ForAll("rows") Row a, @ForAll("rows") Row b) {
        assertThat(a.covers(b) || !a.head().covers(b.head())).isTrue();
        assertThat(a.head().equals(b.head())).isEqualTo(a.equals(b));
    }

    @Test
    void aClaimHidesNoDocumentAndEndsWithTheWriteThatReachesIt() {
        Row least = Row.restored(KEY, new Version(0, 0), bytes("{}"), 0);
        Row claimed = least.merge(Row.claiming(KEY, 50));

        assertThat(claimed.cell()).isEqualTo(least.cell());
        assertThat(claimed.head().greatestMicros()).isEqualTo(50);
        assertThat(Row.claiming(KEY, 50).isDeletion()).isTrue();
        Row written = Row.document(KEY, new Version(50, 1), bytes("{}"));
        assertThat(claimed.merge(written)).isEqualTo(written);
    }

    @Test
    void patchesOfOneBaseAreAllKeptAndDieWithIt() {
        Row merged = patched(0, 0, "a", 5).merge(patched(0, 1, "b", 3)).merge(patched(0, 1, "a", 2));

        assertThat(merged.amendments().seen()).containsExactly(Map.entry(0, 5L), Map.entry(1, 3L));
        assertThat(merged.amendments().fields().values())
                .extracting(Amendments.Field::micros)
                .containsExactly(5L, 3L);
        assertThat(merged.merge(patched(1, 0, "c", 1)).amendments().fields()).containsOnlyKeys("c");
    }

    @Test
    void aLastingPatchStaysOnAnyRootBelowIt() {
        Row patched = patched(0, 0, "a", PatchStamp.lasting(20)).merge(patched(0, 1, "b", PatchStamp.lasting(30)));
        Row between = Row.document(KEY, new Version(20, 1), bytes("{\"c\":1}"));
        Row above = Row.document(KEY, new Version(30, 1), bytes("{}"));

        assertThat(patched.merge(between).text()).isEqualTo(bytes("{\"c\":1,\"b\":1}"));
        assertThat(between.head().covers(patched.head())).isFalse();
        assertThat(patched.merge(above)).isEqualTo(above);
    }

    @Test
    void aDeletionHidesItAndKeepsItForAPutInBetween() {
        Row hidden = patched(0, 0, "a", PatchStamp.lasting(30)).merge(Row.deletion(KEY, new Version(15, 1)));

        assertThat(hidden.isDeletion()).isTrue();
        assertThat(hidden.isMarkerUpTo(29)).isFalse();
        assertThat(hidden.merge(Row.document(KEY, new Version(20, 1), bytes("{}")))
                        .text())
                .isEqualTo(bytes("{\"a\":1}"));
    }

    @Test
    void ofTwoLinesWithOneStampTheGreaterValueWinsWhateverTheirEnds() {
        for (int end = 0; end < 50; end++) {
            Row merged = Row.line(KEY, ROOT, bytes("a"), Long.MAX_VALUE).merge(Row.line(KEY, ROOT, bytes("ab"), end));
            assertThat(merged.lineValue()).isEqualTo(bytes("ab"));
        }
    }

    @Test
    void anAmendedCellKeepsItsBytes() {
        byte[] cell = patched(2, 1, "a", 3).cell();

        assertThat(HexFormat.of().formatHex(cell, Row.HEADER_BYTES - 1, cell.length))
                .isEqualTo(String.join(
                        "",
                        "04",
                        "0000000000000002",
                        "0000000000000000",
                        "00000000",
                        "0000000000000000",
                        "00000001",
                        "00000001",
                        "0000000000000003",
                        "0000000f",
                        HexFormat.of()
                                .formatHex(Row.document(KEY, ROOT, bytes("{}")).cell()),
                        "00000001",
                        "0000000161",
                        "0000000000000003",
                        "00000001",
                        "0000000131"));
    }

    @Provide
    Arbitrary<Row> rows() {
        return Arbitraries.randomValue(random -> {
            Version version = random.nextInt(3) > 0 ? ROOT : new Version(9 + random.nextInt(3), random.nextInt(3) - 1);
            Row row =
                    switch (random.nextInt(9)) {
                        case 0 -> Row.deletion(KEY, version);
                        case 1 -> Row.document(KEY, version, bytes("{}"));
                        case 2 -> Row.restored(KEY, version, bytes("{}"), random.nextInt(3));
                        case 3 -> Row.claiming(KEY, 8 + random.nextInt(6));
                        case 4, 5, 6 -> lasting(version, random);
                        default ->
                            patched(
                                    random.nextInt(2),
                                    random.nextInt(2),
                                    "f" + random.nextInt(2),
                                    1 + random.nextInt(3),
                                    random.nextInt(3));
                    };
            return random.nextInt(4) == 0 ? row.merge(Row.claiming(KEY, 8 + random.nextInt(6))) : row;
        });
    }

    /** A document or a marker with patches of both kinds, which are stamped around the other rows' roots. */
    private static Row lasting(Version root, Random random) {
        Version turn = new Version(random.nextInt(2), 0);
        byte[] base = (random.nextInt(4) == 0 ? Row.deletion(KEY, root) : Row.document(KEY, root, bytes("{}"))).cell();
        Row row = Row.amended(KEY, root, Amendments.unpatched(turn, base, Amendments.Deadline.NONE));
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            long micros = root.micros() + 1 + random.nextInt(3);
            long stamp = random.nextInt(4) == 0 ? micros : PatchStamp.lasting(micros);
            row = row.merge(
                    patched(root, turn, base, random.nextInt(2), "f" + random.nextInt(2), stamp, random.nextInt(3)));
        }
        return row;
    }

    private static Row patched(long turn, int site, String name, long micros) {
        return patched(turn, site, name, micros, 0);
    }

    private static Row patched(long turn, int site, String name, long micros, long tag) {
        return patched(
                ROOT, new Version(turn, 0), Row.document(KEY, ROOT, bytes("{}")).cell(), site, name, micros, tag);
    }

    private static Row patched(Version root, Version turn, byte[] base, int site, String name, long micros, long tag) {
        return Row.amended(
                KEY,
                root,
                new Amendments(
                        turn,
                        base,
                        Amendments.Deadline.NONE,
                        new TreeMap<>(Map.of(site, micros)),
                        PatchedFields.of(Map.of(name, new Amendments.Field(micros, site, bytes("1")))),
                        new TreeMap<>(tag == 0 ? Map.of() : Map.of(site, tag))));
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
