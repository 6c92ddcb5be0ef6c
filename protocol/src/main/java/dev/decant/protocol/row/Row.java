package dev.decant.protocol.row;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A key and its one cell, as stored: {@code tag (8) | checksum (4) | kind (1) | document}.
 *
 * <p>The tag comes first so that the store's own tie-break between equal timestamps, the greater bytes, agrees with
 * {@link Version}. A deletion is a value and not a tombstone, because a copy could not carry a tombstone. The server
 * that takes a write makes the checksum, over the key and timestamp too, and nothing ever makes it again.
 * The kind is also the format's version: any other layout of what follows it gets a new kind.
 */
public record Row(Key key, long micros, byte[] cell) {
    public static final int HEADER_BYTES = 13;

    private static final int CHECKSUM_AT = 8;
    private static final int KIND_AT = 12;
    private static final byte DELETION = 0;
    private static final byte DOCUMENT = 1;
    private static final byte SALTED_DOCUMENT = 3;

    public static Row document(Key key, Version version, byte[] document) {
        return seal(key, version, DOCUMENT, document);
    }

    /**
     * For a version that the caller chose, and may give another text too. Nodes tell such rows apart by their checksums,
     * so a random salt goes before the document: then nobody can craft two whose checksums are the same.
     */
    public static Row restored(Key key, Version version, byte[] document, long salt) {
        ByteBuffer salted = ByteBuffer.allocate(Long.BYTES + document.length);
        return seal(
                key,
                version,
                SALTED_DOCUMENT,
                salted.putLong(salt).put(document).array());
    }

    public static Row deletion(Key key, Version version) {
        return seal(key, version, DELETION, new byte[0]);
    }

    private static Row seal(Key key, Version version, byte kind, byte[] document) {
        ByteBuffer cell = ByteBuffer.allocate(HEADER_BYTES + document.length);
        cell.putLong(version.tag()).putInt(0).put(kind).put(document).flip();
        cell.putInt(CHECKSUM_AT, checksum(key.hash(), ByteBuffer.wrap(key.bytes()), version.micros(), cell));
        return new Row(key, version.micros(), cell.array());
    }

    /** For code that meets rows in the store's own buffers. The buffers' positions stay as they are. */
    public static boolean isIntact(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        return cell.remaining() >= HEADER_BYTES
                && cell.getInt(cell.position() + CHECKSUM_AT) == checksum(hash, key, micros, cell);
    }

    private static int checksum(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        long tag = cell.getLong(cell.position());
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(hash)
                .putLong(micros)
                .putLong(tag)
                .array());
        crc.update(key.duplicate());
        crc.update(cell.duplicate().position(cell.position() + KIND_AT));
        return (int) crc.getValue();
    }

    public boolean isIntact() {
        return isIntact(key.hash(), ByteBuffer.wrap(key.bytes()), micros, ByteBuffer.wrap(cell));
    }

    /** A cell too short for a tag still has a version, so that a new write can replace it. */
    public Version version() {
        return new Version(
                micros, cell.length < Long.BYTES ? 0 : ByteBuffer.wrap(cell).getLong());
    }

    /** Restores can give two texts one version. Then the store keeps the greater bytes, and so must every copy. */
    public boolean isNewerThan(Row other) {
        int order = version().compareTo(other.version());
        return order > 0 || (order == 0 && Arrays.compareUnsigned(cell, other.cell) > 0 && isIntact());
    }

    /** Those of the wanted rows that are missing from the others, or older there. Both lists are in key order. */
    public static List<Row> lackingIn(List<Row> had, List<Row> wanted) {
        List<Row> lacking = new ArrayList<>();
        int next = 0;
        for (Row row : wanted) {
            while (next < had.size() && had.get(next).key.compareTo(row.key) < 0) {
                next++;
            }
            if (next == had.size() || !had.get(next).key.equals(row.key) || row.isNewerThan(had.get(next))) {
                lacking.add(row);
            }
        }
        return lacking;
    }

    /** Fails on a kind of cell that this release does not know. Such a row is copied as it is, but never shown. */
    public boolean isDeletion() {
        if (cell[KIND_AT] != DELETION && cell[KIND_AT] != DOCUMENT && cell[KIND_AT] != SALTED_DOCUMENT) {
            throw new UnknownCellKind(key, cell[KIND_AT]);
        }
        return cell[KIND_AT] == DELETION;
    }

    /** The document's bytes, not copied. */
    public ByteBuffer document() {
        int start = HEADER_BYTES + (cell[KIND_AT] == SALTED_DOCUMENT ? Long.BYTES : 0);
        return ByteBuffer.wrap(cell, start, cell.length - start).slice();
    }

    /** Logical size: the key's characters and the document, with any salt. */
    public int bytes() {
        return key.text().length() + Math.max(0, cell.length - HEADER_BYTES);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Row row && key.equals(row.key) && micros == row.micros && Arrays.equals(cell, row.cell);
    }

    @Override
    public int hashCode() {
        return key.hashCode() * 31 + Long.hashCode(micros);
    }

    @Override
    public String toString() {
        return key.text() + "@" + version();
    }
}
