package dev.decant.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Positive;

class RowTest {
    private static final Key KEY = Key.of("k");

    @Example
    void theHashIsAStoredFormat() {
        assertThat(Key.of("abc").hash()).isEqualTo(0xba7816bf8f01cfeaL >>> 2);
    }

    @Example
    void aCellIsAStoredFormat() {
        Version version = new Version(7, 0x0102030405060708L);
        assertThat(Row.document(KEY, version, new byte[] {'{', '}'}).cell())
                .asHexString()
                .isEqualTo("0102030405060708ADFA3C42017B7D");
        assertThat(Row.deletion(KEY, version).cell()).asHexString().isEqualTo("0102030405060708AEE51D0900");
        assertThat(Row.restored(KEY, version, new byte[] {'{', '}'}, 9).cell())
                .asHexString()
                .isEqualTo("0102030405060708C8725B5C0300000000000000097B7D");
    }

    @Example
    void aCellOfAnUnknownKindIsNeitherADocumentNorADeletion() {
        byte[] cell = Row.deletion(KEY, new Version(7, 1)).cell();
        cell[Row.HEADER_BYTES - 1] = 2;
        assertThatThrownBy(new Row(KEY, 7, cell)::isDeletion).isInstanceOf(UnknownCellKind.class);
    }

    @Property
    void versionsCompareAsTheirStringsDo(
            @ForAll @Positive long a, @ForAll long aTag, @ForAll @Positive long b, @ForAll long bTag) {
        for (Version other : List.of(new Version(b, bTag), new Version(a, bTag))) {
            Version one = new Version(a, aTag);
            assertThat(Integer.signum(one.toString().compareTo(other.toString())))
                    .isEqualTo(Integer.signum(one.compareTo(other)));
        }
    }

    @Property
    void theStoresTieBreakAgreesWithTheVersion(@ForAll long aTag, @ForAll long bTag, @ForAll byte[] document) {
        Row one = Row.document(KEY, new Version(1, aTag), document);
        Row other = Row.deletion(KEY, new Version(1, bTag));
        if (aTag != bTag) {
            assertThat(Arrays.compareUnsigned(one.cell(), other.cell()) > 0).isEqualTo(one.isNewerThan(other));
        }
    }

    @Property
    void twoTextsOfOneVersionAreOrderedAsTheStoreOrdersThem(@ForAll byte[] text, @ForAll byte[] otherText) {
        Row one = Row.document(KEY, new Version(1, 1), text);
        Row other = Row.document(KEY, new Version(1, 1), otherText);
        assertThat(one.isNewerThan(other)).isEqualTo(Arrays.compareUnsigned(one.cell(), other.cell()) > 0);
    }

    @Property
    void anyChangeBreaksTheChecksum(@ForAll byte[] document, @ForAll Random random) {
        Row row = Row.document(KEY, new Version(7, random.nextLong()), document);
        assertThat(row.isIntact()).isTrue();
        assertThat(new Row(KEY, 8, row.cell()).isIntact()).isFalse();
        assertThat(new Row(new Key(KEY.hash(), "j"), 7, row.cell()).isIntact()).isFalse();
        assertThat(new Row(KEY, 7, Arrays.copyOf(row.cell(), random.nextInt(Row.HEADER_BYTES))).isIntact())
                .isFalse();

        row.cell()[random.nextInt(row.cell().length)] ^= (byte) (1 + random.nextInt(255));
        assertThat(row.isIntact()).isFalse();
    }

    @Property
    void aKeyLiesInItsShardsRangeWhateverTheShardCount(@ForAll String text, @ForAll @IntRange(max = 16) int bits) {
        Storage storage = new Storage("0".repeat(32), "hot", 1 << bits);
        long hash = Key.of(text).hash();
        assertThat(storage.rangeOf(storage.shardOf(hash)).contains(hash)).isTrue();
    }

    @Example
    void rowsLackWhereTheyAreMissingOrOlder() {
        List<Row> had = List.of(row(1, 5), row(2, 5), row(3, 5), row(5, 5));
        List<Row> wanted = List.of(row(0, 5), row(1, 4), row(2, 5), row(3, 6), row(6, 1));
        assertThat(Row.lackingIn(had, wanted)).containsExactly(row(0, 5), row(3, 6), row(6, 1));
    }

    private static Row row(long hash, long micros) {
        return Row.deletion(new Key(hash, "k"), new Version(micros, 0));
    }
}
