package dev.decant.store.replica;

import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.replica.LocalReplica.Piece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rows of a fill that can share a file, in the order of their keys on the disk. A file that spans a key which was written lately
 * costs three times as much, and holds up clients' writes. Under traffic nearly every piece has such a key, so it is cut there.
 */
record Stretch(List<Line> lines) {
    record Line(byte[] key, Shard shard, Row row, boolean isApart) {
        static Line of(Shard shard, Row row, int apartBytes) {
            return new Line(Layout.rowKey(shard, row.key()), shard, row, row.cell().length >= apartBytes);
        }
    }

    /** Deadlines, and cells that lie apart, get files of their own: one with all would span all other pieces of their shard. */
    static final class Beside {
        private final List<Disk.Entry> cells = new ArrayList<>();
        private final List<Disk.Entry> deadlines = new ArrayList<>();

        /** Gives the entry of the row itself. */
        Disk.Entry take(Line line) {
            if (line.isApart) {
                cells.add(new Disk.Entry(Layout.cellKey(line.shard, line.row.key()), line.row.cell()));
            }
            Layout.deadlineKey(line.shard, line.row).ifPresent(it -> deadlines.add(new Disk.Entry(it, new byte[0])));
            return new Disk.Entry(
                    line.key, Layout.value(new StoredRow(line.row, StoredRow.Logged.NEVER, line.isApart)));
        }

        /** Those since the last call. */
        List<Disk.Entry> takeCells() {
            List<Disk.Entry> taken = List.copyOf(cells);
            cells.clear();
            return taken;
        }

        List<Disk.Entry> deadlines() {
            deadlines.sort(Comparator.comparing(Disk.Entry::key, Arrays::compareUnsigned));
            return deadlines;
        }
    }

    /** @param pieces in the order of the disk */
    static Stretch of(List<Piece> pieces, int apartBytes) {
        List<Line> lines = new ArrayList<>();
        for (Piece piece : pieces) {
            for (Row row : piece.rows()) {
                lines.add(Line.of(piece.shard(), row, apartBytes));
            }
        }
        return new Stretch(lines);
    }

    /** A row whose own key is one of these is left by itself. */
    List<Stretch> cutAround(Collection<byte[]> avoided) {
        BitSet starts = startsOfStoragesBesideCells();
        List<byte[]> keys = lines.stream().map(Line::key).toList();
        for (byte[] key : avoided) {
            int at = Collections.binarySearch(keys, key, Arrays::compareUnsigned);
            starts.set(at < 0 ? -at - 1 : at, at < 0 ? -at : at + 2);
        }
        starts.set(lines.size());
        List<Stretch> parts = new ArrayList<>();
        for (int from = 0; from < lines.size(); from = starts.nextSetBit(from + 1)) {
            parts.add(new Stretch(lines.subList(from, starts.nextSetBit(from + 1))));
        }
        return parts;
    }

    /** A storage's cells and deadlines lie after all of its rows, so only storages that have none here can share a file. */
    private BitSet startsOfStoragesBesideCells() {
        Set<String> withCells = new HashSet<>();
        lines.stream()
                .filter(it -> it.isApart || !it.row.deadline().equals(Amendments.Deadline.NONE))
                .forEach(it -> withCells.add(it.shard.storage()));
        BitSet starts = new BitSet();
        for (int i = 1; i < lines.size() && !withCells.isEmpty(); i++) {
            String before = lines.get(i - 1).shard.storage();
            String here = lines.get(i).shard.storage();
            starts.set(i, !before.equals(here) && (withCells.contains(before) || withCells.contains(here)));
        }
        return starts;
    }

    /** From its first row to just after its last. */
    Layout.Span span() {
        byte[] last = lines.get(lines.size() - 1).key;
        return new Layout.Span(lines.get(0).key, Arrays.copyOf(last, last.length + 1));
    }

    long bytes() {
        return lines.stream().mapToLong(it -> Rows.weight(it.row)).sum();
    }

    List<Piece> pieces() {
        List<Piece> pieces = new ArrayList<>();
        for (Line line : lines) {
            if (pieces.isEmpty() || !pieces.get(pieces.size() - 1).shard().equals(line.shard)) {
                pieces.add(new Piece(line.shard, new ArrayList<>()));
            }
            pieces.get(pieces.size() - 1).rows().add(line.row);
        }
        return pieces;
    }

    /** It blocks. */
    List<Disk.StagedFile> stage(GuardedDisk disk) {
        Beside beside = new Beside();
        List<Disk.Entry> rows = lines.stream().map(beside::take).toList();
        return Stream.of(rows, beside.takeCells(), beside.deadlines())
                .filter(it -> !it.isEmpty())
                .map(disk::stage)
                .toList();
    }
}
