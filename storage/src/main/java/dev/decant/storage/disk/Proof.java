package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * One page of the machine's memory, which says what a replica's disk must hold if it has lost nothing.
 *
 * <p>It has the sum of the database's {@link Tally}, and another history gives another sum. RocksDB's sequence number would
 * not do: its MANIFEST records that too, and so reaches it without the log. An ingest is in the MANIFEST alone, so the page
 * also says how far that must reach.
 *
 * <p>The process may be killed between any two stores, so each change takes effect by a single one.
 */
final class Proof implements AutoCloseable {
    static final int BYTES = 8192;
    static final int MOST_NOTE_BYTES = 128;

    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int TALLY = 0;
    private static final int NEXT_TALLY = 8;
    private static final int MANIFEST = 16;

    /** Where the note is, of its two places, or zero. */
    private static final int NOTE = 24;

    /** When its file last changed, or zero from an earlier release. No copy keeps that time, and stores into the page leave it alone. */
    static final int STAMP = 32;

    private static final int FIRST_NOTE = 256;
    private static final int SECOND_NOTE = 512;
    private static final int BOOT = 768;
    private static final int FOLDER = 1024;

    /** In place of a note, until the replica keeps its next. */
    private static final byte[] REFUTED = "refuted".getBytes(UTF_8);

    private final ByteBuffer page;
    private final Runnable unlock;

    Proof(ByteBuffer page, byte[] boot, Path dataFolder, Runnable unlock) {
        this.page = page;
        this.unlock = unlock;
        if (!Arrays.equals(bytesAt(page, BOOT), boot)) {
            dropNote();
            putBytes(BOOT, boot);
        }
        putBytes(FOLDER, dataFolder.toString().getBytes(UTF_8));
    }

    /** Nothing but the mapped page may be written afterwards. */
    void stamp(long fileChangedAt) {
        set(STAMP, fileChangedAt);
    }

    /** A copy may be as old as the disk that it came back with. */
    void dropNoteIfCopied(long fileChangedAt) {
        if (word(STAMP) != 0 && word(STAMP) != fileChangedAt) {
            dropNote();
        }
    }

    static String dataFolderIn(ByteBuffer page) {
        return new String(bytesAt(page, FOLDER), UTF_8);
    }

    /** The write that was under way may be there or not. */
    boolean agreesWith(long tally) {
        return tally == word(TALLY) || tally == word(NEXT_TALLY);
    }

    /** Before a write. */
    void expect(long tally) {
        set(NEXT_TALLY, tally);
    }

    /** After its sync, and before it shows. */
    void count(long tally) {
        set(TALLY, tally);
    }

    ManifestEnd manifest() {
        return ManifestEnd.unpack(word(MANIFEST));
    }

    void count(ManifestEnd end) {
        set(MANIFEST, end.pack());
    }

    Optional<byte[]> note() {
        return kept().filter(it -> !isRefuted());
    }

    /** The disk is not as the page says, which means something only beside a note. */
    void refute() {
        kept().ifPresent(any -> keep(REFUTED));
    }

    boolean isRefuted() {
        return kept().filter(it -> Arrays.equals(it, REFUTED)).isPresent();
    }

    private Optional<byte[]> kept() {
        long at = word(NOTE);
        return at == FIRST_NOTE || at == SECOND_NOTE ? Optional.of(bytesAt(page, (int) at)) : Optional.empty();
    }

    void keep(byte[] note) {
        if (note.length > MOST_NOTE_BYTES) {
            throw new IllegalArgumentException("a note of " + note.length + " bytes is too long");
        }
        int free = word(NOTE) == FIRST_NOTE ? SECOND_NOTE : FIRST_NOTE;
        putBytes(free, note);
        set(NOTE, free);
    }

    void dropNote() {
        set(NOTE, 0);
    }

    @Override
    public void close() {
        unlock.run();
    }

    private long word(int at) {
        return (long) WORD.getVolatile(page, at);
    }

    private void set(int at, long value) {
        WORD.setVolatile(page, at, value);
    }

    private void putBytes(int at, byte[] bytes) {
        page.putInt(at, bytes.length).put(at + Integer.BYTES, bytes);
    }

    private static byte[] bytesAt(ByteBuffer page, int at) {
        byte[] bytes = new byte[Math.max(0, Math.min(page.getInt(at), BYTES - at - Integer.BYTES))];
        page.get(at + Integer.BYTES, bytes);
        return bytes;
    }
}
