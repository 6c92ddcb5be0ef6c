package dev.decant.store.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Version;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.replica.StoredRow.Logged;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** These bytes are on users' disks. A change that fails here needs a new format number, and a migration. */
class LayoutTest {
    private static final Shard SOME = new Shard(7, "aaaaaaaa0102030405060708090a0b0c", new HashRange(1, 0x20));
    private static final String STORAGE = "0102030405060708090a0b0caaaaaaaa";
    private static final String SHARD_BYTES = STORAGE + "0000000000000001" + "0000000000000020";
    private static final Key KEY = new Key(0x11, "é");
    private static final Row ROW = Row.document(KEY, new Version(5, 6), new byte[] {'{', '}'});

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }

    @Test
    void keys() {
        assertThat(hex(Layout.rowKey(SOME, KEY))).isEqualTo(STORAGE + "00" + "0000000000000011" + "c3a9");
        assertThat(hex(Layout.cellKey(SOME, KEY))).isEqualTo(STORAGE + "01" + "0000000000000011" + "c3a9");
        assertThat(hex(Layout.chunkKey(2, 3))).isEqualTo("00" + "0000000000000002" + "0000000000000003");
        assertThat(hex(Layout.indexKey(SOME, 2, 3)))
                .isEqualTo("01" + SHARD_BYTES + "0000000000000002" + "0000000000000003");
        assertThat(hex(Layout.termsKey())).isEqualTo("00");
        assertThat(hex(Layout.halfClonedKey())).isEqualTo("04");
        assertThat(hex(Layout.backstopKey())).isEqualTo("05");
        assertThat(hex(Layout.logStateKey(2))).isEqualTo("01" + "0000000000000002");
        assertThat(hex(Layout.recordKey(SOME))).isEqualTo("02" + SHARD_BYTES);
        assertThat(hex(Layout.lastLoggedKey(SOME, 2))).isEqualTo("03" + SHARD_BYTES + "0000000000000002");
        assertThat(Layout.shardOf(7, Layout.lastLoggedKey(SOME, 2))).isEqualTo(SOME);
    }

    @Test
    void rows() {
        String cell = hex(ROW.cell());
        Row claimed = ROW.merge(Row.claiming(KEY, 9));
        assertThat(hex(Layout.value(new StoredRow(ROW, Logged.NOW, false))))
                .isEqualTo("00" + "0000000000000005" + cell);
        assertThat(hex(Layout.value(new StoredRow(claimed, Logged.EARLIER, false))))
                .isEqualTo("05" + "0000000000000005" + "0000000000000009" + cell);
        assertThat(hex(Layout.value(new StoredRow(ROW, Logged.NEVER, true))))
                .isEqualTo("0b" + "0000000000000005" + "0000000000000006" + "0000000f" + cell.substring(16, 24)
                        + "000000000000000f");
    }

    @Test
    void records() {
        Term term = new Term(1, 2, 3);
        assertThat(hex(Tagged.encode(new Layout.Terms(term, List.of(Term.NONE, term, Term.NONE), 4))))
                .isEqualTo("0a06080110021803" + "1200" + "1206080110021803" + "1200" + "1804");
        assertThat(hex(Tagged.encode(new Layout.LogState(1, 2)))).isEqualTo("08011002");
        assertThat(hex(Tagged.encode(new Vote.Note(term, true)))).isEqualTo("0a06080110021803" + "1001");
        String shard = "0a36" + "0807" + "1220" + hex(SOME.storage().getBytes(UTF_8)) + "1a10" + "0000000000000001"
                + "0000000000000020";
        LogChunk chunk =
                new LogChunk(SOME, Origin.AFAR, 8, List.of(new RowHead(KEY, new Version(5, 6), 9, 0x77, true)));
        assertThat(hex(Tagged.encode(chunk)))
                .isEqualTo(shard + "1002" + "1808" + "2225" + "000000000000001102c3a9" + "0000000000000005"
                        + "0000000000000006" + "09" + "0000000000000077" + "01");
        assertThat(Commit.weight(chunk)).isEqualTo(169);
        Lineage lineage = Lineage.NONE.raise("s", LogVector.of(2, 3));
        assertThat(hex(Tagged.encode(new ShardRecord(SOME, ShardState.FILLED, "t", lineage, LogVector.of(4, 5)))))
                .isEqualTo(shard + "1002" + "1a0174" + "22110a0f0a0173120a" + "01000000000000000203" + "2a0a"
                        + "01000000000000000405");
    }

    @Test
    void aLaterOrdersStorageSortsLaterWhateverItsNumber() {
        Shard later = new Shard(7, "000000010102030405060708090a0b0d", HashRange.ALL);
        assertThat(Arrays.compareUnsigned(Layout.cellKey(SOME, KEY), Layout.rowKey(later, Key.first(0))))
                .isNegative();
    }

    @Test
    void aFlagOfALaterReleaseIsRefused() {
        byte[] value = Layout.value(new StoredRow(ROW, Logged.NOW, false));
        value[0] = 32;
        assertThatThrownBy(() -> Layout.row(KEY, value)).hasMessageContaining("later release");
    }

    @Property(seed = "1")
    void keysSortOnDiskAsTheyDoInMemory(@ForAll String one, @ForAll String other, @ForAll boolean shareHash) {
        Key first = Key.of(one);
        Key second = shareHash ? new Key(first.hash(), other) : Key.of(other);
        assertThat(Integer.signum(Arrays.compareUnsigned(Layout.rowKey(SOME, first), Layout.rowKey(SOME, second))))
                .isEqualTo(Integer.signum(first.compareTo(second)));
        assertThat(Layout.keyOf(Layout.rowKey(SOME, first))).isEqualTo(first);
    }

    @Property(seed = "1")
    void anyCellComesBackAsItWas(
            @ForAll byte[] cell,
            @ForAll long micros,
            @ForAll long claim,
            @ForAll Logged logged,
            @ForAll boolean isApart) {
        Row row = new Row(KEY, micros, cell, claim);
        byte[] value = Layout.value(new StoredRow(row, logged, isApart));
        assertThat(isApart ? Layout.row(KEY, value, cell) : Layout.row(KEY, value))
                .isEqualTo(row);
        assertThat(Layout.head(KEY, value)).isEqualTo(row.head());
        assertThat(Layout.logged(value)).isEqualTo(logged);
    }
}
