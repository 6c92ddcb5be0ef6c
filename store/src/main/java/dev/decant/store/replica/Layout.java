package dev.decant.store.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Version;
import dev.decant.store.format.Expiring;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * Every key and value on a replica's disk. Numbers take eight bytes, the highest first. Records are {@link Tagged}.
 *
 * <pre>
 * ROWS   storage 0 hash key           flags micros [claim] cell
 *                                     flags micros [claim] tag fingerprint length    if the cell lies apart
 *        storage 1 hash key           a cell that lies apart
 *        storage 2 first site count hash key    nothing: the index of deadlines, by the first hash of the shard
 *        storage 3 hash key           in an archive, the Block whose last row that is
 * LOG    0 log position               the LogChunk that ends there
 *        1 shard log position         nothing: the index by shard
 * STATE  0                            Terms
 *        1 log                        LogState
 *        2 shard                      ShardRecord
 *        3 shard log                  the position of the shard's last entry there
 *        4                            nothing: it is there while the disk is being made a clone
 *        5                            BackstopCursor
 * </pre>
 *
 * A shard is its storage and the two ends of its hashes. A storage is the 16 bytes of its id, with the last 12 first. Those
 * begin with the time of its order, so a fill's files land above all others and need no compaction. The other values of
 * the byte after a storage, of the first byte elsewhere, and of the flags are free for later features.
 */
final class Layout {
    static final byte[] FIRST = {};
    /** After every key, as no byte that follows a storage is so great. */
    static final byte[] END = HexFormat.of().parseHex("ff".repeat(17));

    static final byte TERMS = 0;
    static final byte LOG_STATE = 1;
    static final byte SHARD_RECORD = 2;
    static final byte LAST_LOGGED = 3;
    static final byte HALF_CLONED = 4;
    static final byte BACKSTOP = 5;

    private static final byte ROW = 0;
    private static final byte CELL = 1;
    private static final byte DEADLINE = 2;
    private static final byte BLOCK = 3;
    private static final byte CHUNK = 0;
    private static final byte INDEX = 1;

    private static final int UNLOGGED = 1;
    private static final int NEVER_LOGGED = 2;
    private static final int CLAIMED = 4;
    private static final int APART = 8;
    private static final int DELETED_APART = 16;
    private static final int KNOWN_FLAGS = 31;

    private static final int STORAGE_BYTES = 16;
    private static final int SHARD_BYTES = STORAGE_BYTES + 2 * Long.BYTES;
    private static final int KEY_AT = STORAGE_BYTES + 1 + Long.BYTES;

    /**
     * @param known for each seat, the latest term that it has heard of. For its own, that may be after {@code own}
     * @param log the one that it writes
     * @param foretold what its neighbours may have stored from other sites, beyond its own vector
     * @param bornMicros the wall clock when this folder took its first term, or 0 if an earlier release made it. Nothing but an order of
     *     turns rests on it
     */
    record Terms(
            @Tag(1) Term own,
            @Tag(2) List<Term> known,
            @Tag(3) long log,
            @Tag(64) Optional<LossSigns> signs,
            @Tag(65) List<Foretold> foretold,
            @Tag(66) long bornMicros) {
        static final Terms NONE = new Terms(Term.NONE, Collections.nCopies(Group.FULL_SEATS, Term.NONE), 0);

        Terms(Term own, List<Term> known, long log) {
            this(own, known, log, Optional.empty(), List.of(), 0);
        }

        Terms with(List<Foretold> other) {
            return new Terms(own, known, log, signs, other, bornMicros);
        }
    }

    /**
     * @param position the vector's
     * @param bytes of the log's chunks on this disk
     * @param era that in which the position last rose. See {@link LogEras}
     */
    record LogState(
            @Tag(1) long position,
            @Tag(2) long bytes,
            @Tag(80) long era) {
        LogState(long position, long bytes) {
            this(position, bytes, 0);
        }
    }

    /** @param next absent once the shard is done */
    record BackstopCursor(@Tag(1) Shard shard, @Tag(2) Optional<Key> next) {}

    record Span(byte[] from, byte[] to) {
        boolean hasAnyOf(NavigableSet<byte[]> keys) {
            return !keys.subSet(from, to).isEmpty();
        }
    }

    private Layout() {}

    static byte[] rowKey(Shard shard, Key key) {
        return key(shard, ROW, key);
    }

    static byte[] cellKey(Shard shard, Key key) {
        return key(shard, CELL, key);
    }

    /** All that the shard has in ROWS. */
    static List<Span> spans(Shard shard) {
        return spans(shard, KeySpan.of(shard.range()));
    }

    /** Where the rows of those keys lie, where their cells do, and where their deadlines may. */
    static List<Span> spans(Shard shard, KeySpan keys) {
        KeySpan all = KeySpan.of(shard.range());
        return List.of(
                new Span(rowKey(shard, keys.from()), rowKey(shard, keys.to())),
                new Span(cellKey(shard, keys.from()), cellKey(shard, keys.to())),
                new Span(key(shard, DEADLINE, all.from()), key(shard, DEADLINE, all.to())));
    }

    /** The row's entry in the index of deadlines, if it has one. Whatever stores a row stores this with it. */
    static Optional<byte[]> deadlineKey(Shard shard, Row row) {
        Amendments.Deadline deadline = row.deadline();
        return deadline.equals(Amendments.Deadline.NONE)
                ? Optional.empty()
                : Optional.of(deadlineKey(shard, new Expiring(deadline.site(), deadline.count(), row.key())));
    }

    static byte[] deadlineKey(Shard shard, Expiring entry) {
        byte[] text = entry.key().bytes();
        return ByteBuffer.allocate(KEY_AT + Integer.BYTES + 2 * Long.BYTES + text.length)
                .put(key(shard, DEADLINE, Key.first(shard.range().from())))
                .putInt(entry.site())
                .putLong(entry.count())
                .putLong(entry.key().hash())
                .put(text)
                .array();
    }

    static Expiring expiring(byte[] deadlineKey) {
        ByteBuffer in = ByteBuffer.wrap(deadlineKey).position(KEY_AT);
        return new Expiring(
                in.getInt(),
                in.getLong(),
                new Key(in.getLong(), UTF_8.decode(in).toString()));
    }

    private static byte[] key(Shard shard, byte kind, Key key) {
        byte[] text = key.bytes();
        return putStorage(ByteBuffer.allocate(KEY_AT + text.length), shard.storage())
                .put(kind)
                .putLong(key.hash())
                .put(text)
                .array();
    }

    static boolean isRowKey(byte[] key) {
        return key.length >= KEY_AT && key[STORAGE_BYTES] == ROW;
    }

    static boolean areRowKeysOfOneStorage(byte[] one, byte[] other) {
        return isRowKey(one) && isRowKey(other) && Arrays.equals(one, 0, STORAGE_BYTES, other, 0, STORAGE_BYTES);
    }

    /** Of the block that ends with that row. */
    static byte[] blockKey(byte[] rowKey) {
        byte[] key = rowKey.clone();
        key[STORAGE_BYTES] = BLOCK;
        return key;
    }

    /** After all blocks of that row's storage. */
    static byte[] afterBlocks(byte[] rowKey) {
        byte[] key = Arrays.copyOf(rowKey, STORAGE_BYTES + 1);
        key[STORAGE_BYTES] = BLOCK + 1;
        return key;
    }

    /** The least key that is greater. */
    static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    static Key keyOf(byte[] rowKey) {
        return new Key(hashOf(ByteBuffer.wrap(rowKey)), new String(rowKey, KEY_AT, rowKey.length - KEY_AT, UTF_8));
    }

    static byte[] value(StoredRow stored) {
        Row row = stored.row();
        int flags = (row.claim() == 0 ? 0 : CLAIMED)
                | switch (stored.logged()) {
                    case NOW -> 0;
                    case EARLIER -> UNLOGGED;
                    case NEVER -> UNLOGGED | NEVER_LOGGED;
                };
        if (!stored.isApart()) {
            return begin(flags, row, row.cell().length).put(row.cell()).array();
        }
        RowHead head = row.head();
        return begin(flags | APART | (head.deleted() ? DELETED_APART : 0), row, 3 * Long.BYTES)
                .putLong(head.version().tag())
                .putLong(head.fingerprint())
                .putLong(row.cell().length)
                .array();
    }

    private static ByteBuffer begin(int flags, Row row, int more) {
        ByteBuffer out =
                ByteBuffer.allocate(restAt(flags) + more).put((byte) flags).putLong(row.micros());
        return row.claim() == 0 ? out : out.putLong(row.claim());
    }

    private static int restAt(int flags) {
        return 1 + ((flags & CLAIMED) == 0 ? 1 : 2) * Long.BYTES;
    }

    private static int flags(byte[] value) {
        return known(value[0]);
    }

    private static int known(byte flags) {
        if ((flags & ~KNOWN_FLAGS) != 0) {
            throw new Unavailable("a row was stored by a later release of Decant");
        }
        return flags;
    }

    private static long micros(byte[] value) {
        return micros(ByteBuffer.wrap(value));
    }

    static long micros(ByteBuffer value) {
        return value.getLong(1);
    }

    private static long claim(byte[] value) {
        return claim(ByteBuffer.wrap(value));
    }

    static long claim(ByteBuffer value) {
        return (known(value.get(0)) & CLAIMED) == 0 ? 0 : value.getLong(1 + Long.BYTES);
    }

    static long hashOf(ByteBuffer rowKey) {
        return rowKey.getLong(STORAGE_BYTES + 1);
    }

    static void narrowToText(ByteBuffer rowKey) {
        rowKey.position(KEY_AT);
    }

    /** False if the cell lies apart. */
    static boolean narrowToCell(ByteBuffer value) {
        int flags = known(value.get(0));
        value.position(restAt(flags));
        return (flags & APART) == 0;
    }

    static boolean isApart(ByteBuffer value) {
        return (known(value.get(0)) & APART) != 0;
    }

    /** Whether the value is that of a document whose cell lies apart, and is this one. */
    static boolean describes(ByteBuffer value, ByteBuffer cell) {
        int flags = known(value.get(0));
        int at = restAt(flags);
        return (flags & (APART | DELETED_APART)) == APART
                && value.getLong(at) == cell.getLong(cell.position())
                && value.getLong(at + Long.BYTES) == Row.fingerprintOf(cell)
                && value.getLong(at + 2 * Long.BYTES) == cell.remaining();
    }

    static ByteBuffer turnToCellKey(ByteBuffer rowKey) {
        return rowKey.put(STORAGE_BYTES, CELL);
    }

    /** How the keys of its rows begin. */
    static byte[] storageOf(Shard shard) {
        return putStorage(ByteBuffer.allocate(STORAGE_BYTES), shard.storage()).array();
    }

    /** Turns a row into one of that storage, which only a fill has brought. */
    static void makeUnlogged(byte[] storage, ByteBuffer rowKey, ByteBuffer value) {
        rowKey.put(0, storage);
        value.put(0, (byte) (value.get(0) | UNLOGGED | NEVER_LOGGED));
    }

    static long greatestMicros(byte[] value) {
        return Math.max(micros(value), claim(value));
    }

    static StoredRow.Logged logged(byte[] value) {
        int flags = flags(value);
        if ((flags & UNLOGGED) == 0) {
            return StoredRow.Logged.NOW;
        }
        return (flags & NEVER_LOGGED) == 0 ? StoredRow.Logged.EARLIER : StoredRow.Logged.NEVER;
    }

    static boolean isApart(byte[] value) {
        return (flags(value) & APART) != 0;
    }

    /** About the size of the whole row, wherever its cell lies. */
    static long rowBytes(byte[] value) {
        return isApart(value) ? lastNumber(value) : value.length;
    }

    /** Of a value whose cell does not lie apart. */
    static Row row(Key key, byte[] value) {
        return row(key, value, Arrays.copyOfRange(value, restAt(flags(value)), value.length));
    }

    static Row row(Key key, byte[] value, byte[] cell) {
        return new Row(key, micros(value), cell, claim(value));
    }

    static RowHead head(Key key, byte[] value) {
        if (!isApart(value)) {
            return row(key, value).head();
        }
        ByteBuffer in = ByteBuffer.wrap(value).position(restAt(flags(value)));
        Version version = new Version(micros(value), in.getLong());
        return new RowHead(key, version, claim(value), in.getLong(), (flags(value) & DELETED_APART) != 0);
    }

    static byte[] chunkKey(long log, long position) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(CHUNK)
                .putLong(log)
                .putLong(position)
                .array();
    }

    static long logOfChunk(byte[] chunkKey) {
        return ByteBuffer.wrap(chunkKey).getLong(1);
    }

    static byte[] indexKey(Shard shard, long log, long position) {
        return shardKey(INDEX, shard, 2).putLong(log).putLong(position).array();
    }

    static byte[] firstIndexKey() {
        return new byte[] {INDEX};
    }

    static byte[] termsKey() {
        return new byte[] {TERMS};
    }

    static byte[] halfClonedKey() {
        return new byte[] {HALF_CLONED};
    }

    static byte[] backstopKey() {
        return new byte[] {BACKSTOP};
    }

    static byte[] logStateKey(long log) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(LOG_STATE).putLong(log).array();
    }

    static byte[] recordKey(Shard shard) {
        return shardKey(SHARD_RECORD, shard, 0).array();
    }

    static byte[] lastLoggedKey(Shard shard, long log) {
        return shardKey(LAST_LOGGED, shard, 1).putLong(log).array();
    }

    static byte[] number(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    /** The position in a key of LOG, the log in one of STATE, or a {@link #number}. */
    static long lastNumber(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES);
    }

    /** The shard in a key of STATE, or of the index. */
    static Shard shardOf(long group, byte[] key) {
        ByteBuffer in = ByteBuffer.wrap(key).position(1 + STORAGE_BYTES);
        return new Shard(group, storageAt(key, 1), new HashRange(in.getLong(), in.getLong()));
    }

    private static ByteBuffer shardKey(byte kind, Shard shard, int numbers) {
        ByteBuffer out = ByteBuffer.allocate(1 + SHARD_BYTES + numbers * Long.BYTES);
        return putStorage(out.put(kind), shard.storage())
                .putLong(shard.range().from())
                .putLong(shard.range().to());
    }

    static long orderedAtMillis(Shard shard) {
        return HexFormat.fromHexDigitsToLong(shard.storage(), 8, 19);
    }

    /** Only such an id is read back from a key as it was written. */
    static boolean isStorageId(String id) {
        return id.length() == 2 * STORAGE_BYTES
                && id.chars().allMatch(it -> (it >= '0' && it <= '9') || (it >= 'a' && it <= 'f'));
    }

    static String storageAt(byte[] key, int at) {
        return HexFormat.of().formatHex(key, at + 12, at + STORAGE_BYTES)
                + HexFormat.of().formatHex(key, at, at + 12);
    }

    private static ByteBuffer putStorage(ByteBuffer out, String id) {
        return out.putLong(HexFormat.fromHexDigitsToLong(id, 8, 24))
                .putInt(HexFormat.fromHexDigits(id, 24, 32))
                .putInt(HexFormat.fromHexDigits(id, 0, 8));
    }
}
