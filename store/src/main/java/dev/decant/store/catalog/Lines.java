package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.call.Call;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * How the catalog's partitions lie in a shard. All rows of a partition share a hash, and so lie together in the order of their
 * keys, after the partition's erasures of ranges. A row's stamp is its timestamp. An erasure of one key is a row of that key,
 * which outranks a value of the same stamp. Every row says when it ends, and each replica hides it then.
 */
public final class Lines {
    static final Call<Reads, Pages> READ =
            new Call<>(40, "read-lines", Call.Callee.VOTER, Network.Lane.CLIENT, Reads.class, Pages.class);
    /** The same call, for a caller that decodes each page when it gets to it. */
    static Call<Reads, UnreadPages> readInParts() {
        return new Call<>(READ.code(), READ.name(), READ.callee(), READ.lane(), Reads.class, UnreadPages.class);
    }

    /** Answers once one of the partitions has changed, or its patience has run out. */
    static final Call<Watch, Changed> WATCH =
            new Call<>(41, "watch-lines", Call.Callee.VOTER, Network.Lane.STREAM, Watch.class, Changed.class);

    /** From format level 6. Only the shared catalog answers it. */
    static final Call<ReadViews, Views> READ_VIEWS =
            new Call<>(42, "read-views", Call.Callee.VOTER, Network.Lane.CLIENT, ReadViews.class, Views.class);

    static final long FOR_EVER = Long.MAX_VALUE;

    private static final long VALUE_TAG = 1;
    private static final long ERASURE_TAG = 2;

    /**
     * @param limit of values. Erasures do not count
     * @param isFleeting whether all of the partition's values end. They can be made again, and one that has ended must not outrank the next
     */
    record Read(
            @Tag(1) Shard shard,
            @Tag(2) String partition,
            @Tag(3) String from,
            @Tag(4) int limit,
            @Tag(5) boolean isFleeting) {
        Read on(Shard other) {
            return new Read(other, partition, from, limit, isFleeting);
        }
    }

    /**
     * @param rows all of the partition's erasures of ranges, and then the other rows that were asked for
     * @param next the first key that it says nothing of, if it ended early
     */
    record Page(@Tag(1) List<Row> rows, @Tag(2) Optional<Key> next) {}

    record Reads(@Tag(1) List<Read> reads) {}

    /** @param pages of the first reads, in their order: at least one, and no more once they have a page's worth of bytes */
    record Pages(@Tag(1) List<Page> pages) {}

    /** It has the same bytes as {@link Pages}. */
    record UnreadPages(@Tag(1) List<byte[]> pages) {}

    /** The partitions go by their hashes. The run and the count are those of the last answer. */
    record Watch(
            @Tag(1) List<Long> hashes,
            @Tag(2) long run,
            @Tag(3) long count,
            @Tag(4) Duration patience) {}

    record Changed(
            @Tag(1) long run, @Tag(2) long count, @Tag(3) List<Long> hashes) {}

    /** One of so many equal ranges of hashes. The release is the caller's. */
    record ReadViews(
            @Tag(1) int slice, @Tag(2) int of, @Tag(3) String release) {}

    /** @param digest of all the table's facts, as other facts can give the same view and yet change it when they meet */
    record View(
            @Tag(1) String table,
            @Tag(2) long digest,
            @Tag(3) byte[] compact) {
        int bytes() {
            return table.length() + Long.BYTES + compact.length;
        }

        boolean isSameAs(View other) {
            return table.equals(other.table) && digest == other.digest && Arrays.equals(compact, other.compact);
        }
    }

    record Views(@Tag(1) List<View> views) {}

    private Lines() {}

    public static Key start(String partition) {
        return new Key(Key.of(partition).hash(), partition + '\0');
    }

    static Key key(Key start, String key) {
        return new Key(start.hash(), start.text() + 'r' + key);
    }

    static Row value(Key start, MetadataRow row, long endMicros) {
        return Row.line(key(start, row.key()), new Version(row.stamp(), VALUE_TAG), row.value(), endMicros);
    }

    static Row erasure(Key start, String first, String last, long stamp, long endMicros) {
        Key key = first.equals(last)
                ? key(start, first)
                : new Key(start.hash(), start.text() + 'e' + first.length() + ':' + first + last);
        return Row.line(key, new Version(stamp, ERASURE_TAG), new byte[0], endMicros);
    }

    public static boolean isValue(Row row) {
        return row.version().tag() == VALUE_TAG;
    }

    public static String partitionOf(Key key) {
        return key.text().substring(0, key.text().indexOf('\0'));
    }

    public static MetadataRow toMetadata(Row row) {
        return new MetadataRow(nameOf(row.key()), row.micros(), row.lineValue());
    }

    /** The values among all rows of one partition, none of which has ended. */
    static List<MetadataRow> livingAmong(List<Row> rows) {
        List<Extent> erased =
                rows.stream().map(Extent::of).takeWhile(Extent::isRange).toList();
        return rows.stream()
                .filter(row -> isValue(row) && erased.stream().noneMatch(it -> it.hides(Extent.of(row))))
                .map(Lines::toMetadata)
                .toList();
    }

    private static String nameOf(Key key) {
        return key.text().substring(key.text().indexOf('\0') + 2);
    }

    /** The keys and stamps that a row stands for: one key, unless it erases a range. */
    record Extent(String first, String last, long stamp, boolean isRange) {
        static Extent of(Row row) {
            return of(row.key(), row.micros());
        }

        static Extent of(Key key, long stamp) {
            String name = nameOf(key);
            String text = key.text();
            if (text.charAt(text.indexOf('\0') + 1) != 'e') {
                return new Extent(name, name, stamp, false);
            }
            int first = name.indexOf(':') + 1;
            int last = first + Integer.parseInt(name, 0, first - 1, 10);
            return new Extent(name.substring(first, last), name.substring(last), stamp, true);
        }

        boolean hides(Extent other) {
            return isRange
                    && !equals(other)
                    && stamp >= other.stamp
                    && first.compareTo(other.first) <= 0
                    && last.compareTo(other.last) >= 0;
        }
    }
}
