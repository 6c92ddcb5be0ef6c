package dev.decant.storage.disk;

import dev.decant.store.port.Disk;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * One of RocksDB's sorted files, read outside any database. What can never be read is passed over.
 *
 * @param first no key of it is less
 * @param last no key of it is greater
 */
record SortedFile(Path path, int column, byte[] first, byte[] last, Omissions omissions) {
    /** The search for the end of a damaged block first tells keys apart by so many bytes, and then by more if it has to. */
    private static final int PLACE_BYTES = 64;

    private static final int MOST_PLACE_BYTES = 4096;

    /** Empty if its index or its footer is damaged, without which nothing in it can be found. */
    static Optional<SortedFile> of(Path path, Omissions omissions) {
        try (Reader reader = new Reader(path, omissions)) {
            long column = reader.file.getTableProperties().getColumnFamilyId();
            byte[] first = reader.survives(SstFileReaderIterator::seekToFirst) && reader.at.isValid()
                    ? reader.at.key()
                    : new byte[0];
            byte[] last = reader.survives(SstFileReaderIterator::seekToLast) && reader.at.isValid()
                    ? reader.at.key()
                    : lastKeyWith(new byte[0], PLACE_BYTES);
            // A file that was ingested names no column.
            return Optional.of(new SortedFile(
                    path,
                    column >= Integer.MAX_VALUE ? Database.numberOf(Disk.Column.ROWS) : (int) column,
                    first,
                    last,
                    omissions));
        } catch (RocksDBException e) {
            omissions.passOver(path, e);
            return Optional.empty();
        }
    }

    boolean overlaps(byte[] from, byte[] to) {
        return Arrays.compareUnsigned(first, to) < 0 && Arrays.compareUnsigned(last, from) >= 0;
    }

    Cursor cursor(byte[] from) {
        return new Cursor(this, Arrays.compareUnsigned(first, from) < 0 ? from : first);
    }

    private static byte[] keyAt(BigInteger place, int width) {
        byte[] bytes = place.setBit(8 * width).toByteArray();
        return Arrays.copyOfRange(bytes, 1, bytes.length);
    }

    private static byte[] lastKeyWith(byte[] prefix, int width) {
        byte[] key = Arrays.copyOf(prefix, width);
        Arrays.fill(key, prefix.length, width, (byte) -1);
        return key;
    }

    /** It has no row, and only a least key, until it first advances. */
    static final class Cursor implements AutoCloseable {
        private final SortedFile file;
        private byte[] key;
        private @Nullable Reader reader;

        private Cursor(SortedFile file, byte[] from) {
            this.file = file;
            this.key = from;
        }

        byte[] key() {
            return key;
        }

        boolean show(BiPredicate<byte[], byte[]> visitor) {
            return reader == null || visitor.test(key, reader.at.value());
        }

        /** It closes itself unless it has another row. */
        boolean advance() {
            boolean hasRow = false;
            try {
                boolean isFirst = reader == null;
                Reader open = reader == null ? new Reader(file.path, file.omissions) : reader;
                reader = open;
                hasRow = (open.survives(isFirst ? it -> it.seek(key) : SstFileReaderIterator::next)
                                || open.passDamage(key, PLACE_BYTES))
                        && open.at.isValid();
                key = hasRow ? open.at.key() : key;
                return hasRow;
            } catch (RocksDBException e) {
                file.omissions.passOver(file.path, e);
                return false;
            } finally {
                if (!hasRow) {
                    close();
                }
            }
        }

        @Override
        public void close() {
            if (reader != null) {
                reader.close();
            }
        }
    }

    private interface Step {
        void take(SstFileReaderIterator at);
    }

    private static final class Reader implements AutoCloseable {
        /** Without a way to merge, a file with a {@link Tally} cannot be read. */
        final Options options = new Options().setMergeOperatorName("uint64add");

        final ReadOptions reading = new ReadOptions().setFillCache(false);
        final SstFileReader file = new SstFileReader(options);
        final Path path;
        final Omissions omissions;
        SstFileReaderIterator at;

        Reader(Path path, Omissions omissions) throws RocksDBException {
            this.path = path;
            this.omissions = omissions;
            try {
                file.open(path.toString());
            } catch (RocksDBException e) {
                closeFile();
                throw e;
            }
            at = file.newIterator(reading);
        }

        /** False if the step has met damage. */
        boolean survives(Step step) {
            step.take(at);
            try {
                if (!at.isValid()) {
                    at.status();
                }
                return true;
            } catch (RocksDBException e) {
                omissions.passOver(path, e);
                at.close();
                at = file.newIterator(reading);
                return false;
            }
        }

        /** Only a seek gets past a damaged block. So it seeks ever further, and then back by halves. False if nothing is left. */
        boolean passDamage(byte[] before, int width) {
            BigInteger end = new BigInteger(1, lastKeyWith(new byte[0], width));
            BigInteger start = new BigInteger(1, Arrays.copyOf(before, width));
            BigInteger bad = start;
            BigInteger good = start.add(BigInteger.ONE).min(end);
            while (!seeks(keyAt(good, width))) {
                if (good.equals(end)) {
                    return false;
                }
                bad = good;
                good = good.shiftLeft(1).subtract(start).min(end);
            }
            while (good.subtract(bad).compareTo(BigInteger.ONE) > 0) {
                BigInteger middle = good.add(bad).shiftRight(1);
                if (seeks(keyAt(middle, width))) {
                    good = middle;
                } else {
                    bad = middle;
                }
            }
            boolean endsAmongLongerKeys = width < MOST_PLACE_BYTES && seeks(lastKeyWith(keyAt(bad, width), 2 * width));
            return endsAmongLongerKeys
                    ? passDamage(bad.equals(start) ? before : keyAt(bad, width), 2 * width)
                    : seeks(keyAt(good, width));
        }

        private boolean seeks(byte[] key) {
            return survives(it -> it.seek(key));
        }

        @Override
        public void close() {
            at.close();
            closeFile();
        }

        private void closeFile() {
            file.close();
            reading.close();
            options.close();
        }
    }
}
