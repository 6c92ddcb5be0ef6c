package dev.decant.storage.disk;

import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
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
 * One of RocksDB's sorted files, read outside any database. What cannot be read is passed over.
 *
 * @param first no key of it is less
 * @param last no key of it is greater
 * @param onError hears of each error that is no damage, and so may pass
 */
record SortedFile(Path path, int column, byte[] first, byte[] last, Runnable onError) {
    /** Keys that agree in so many bytes are not told apart in the search for the end of a damaged block. */
    private static final int PLACE_BYTES = 64;

    private static final BigInteger LAST_PLACE =
            BigInteger.ONE.shiftLeft(8 * PLACE_BYTES).subtract(BigInteger.ONE);

    /** Empty if its index or its footer is damaged, without which nothing in it can be found. */
    static Optional<SortedFile> of(Path path, Runnable onError) {
        try (Reader reader = new Reader(path, onError)) {
            long column = reader.file.getTableProperties().getColumnFamilyId();
            byte[] first = reader.survives(SstFileReaderIterator::seekToFirst) && reader.at.isValid()
                    ? reader.at.key()
                    : new byte[0];
            byte[] last = reader.survives(SstFileReaderIterator::seekToLast) && reader.at.isValid()
                    ? reader.at.key()
                    : keyAt(LAST_PLACE);
            // A file that was ingested names no column.
            return Optional.of(new SortedFile(
                    path,
                    column >= Integer.MAX_VALUE ? Database.numberOf(Disk.Column.ROWS) : (int) column,
                    first,
                    last,
                    onError));
        } catch (RocksDBException e) {
            report(e, onError);
            return Optional.empty();
        }
    }

    boolean overlaps(byte[] from, byte[] to) {
        return Arrays.compareUnsigned(first, to) < 0 && Arrays.compareUnsigned(last, from) >= 0;
    }

    Cursor cursor(byte[] from) {
        return new Cursor(this, Arrays.compareUnsigned(first, from) < 0 ? from : first);
    }

    private static void report(RocksDBException e, Runnable onError) {
        if (Failures.of(e).kind() != DiskFailure.Kind.DAMAGED) {
            onError.run();
        }
    }

    private static byte[] keyAt(BigInteger place) {
        byte[] bytes = place.min(LAST_PLACE).setBit(8 * PLACE_BYTES).toByteArray();
        return Arrays.copyOfRange(bytes, 1, bytes.length);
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
                Reader open = reader == null ? new Reader(file.path, file.onError) : reader;
                reader = open;
                hasRow = (open.survives(isFirst ? it -> it.seek(key) : SstFileReaderIterator::next)
                                || open.passDamage(key))
                        && open.at.isValid();
                key = hasRow ? open.at.key() : key;
                return hasRow;
            } catch (RocksDBException e) {
                report(e, file.onError);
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
        final Options options = new Options();
        final ReadOptions reading = new ReadOptions().setFillCache(false);
        final SstFileReader file = new SstFileReader(options);
        final Runnable onError;
        SstFileReaderIterator at;

        Reader(Path path, Runnable onError) throws RocksDBException {
            this.onError = onError;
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
                report(e, onError);
                at.close();
                at = file.newIterator(reading);
                return false;
            }
        }

        /** Only a seek gets past a damaged block. So it seeks ever further, and then back by halves. False if nothing is left. */
        boolean passDamage(byte[] before) {
            BigInteger start = new BigInteger(1, Arrays.copyOf(before, PLACE_BYTES));
            BigInteger bad = start;
            BigInteger good = start.add(BigInteger.ONE);
            while (!seeks(good)) {
                if (good.compareTo(LAST_PLACE) >= 0) {
                    return false;
                }
                bad = good;
                good = good.shiftLeft(1).subtract(start);
            }
            while (good.subtract(bad).compareTo(BigInteger.ONE) > 0) {
                BigInteger middle = good.add(bad).shiftRight(1);
                if (seeks(middle)) {
                    good = middle;
                } else {
                    bad = middle;
                }
            }
            return seeks(good);
        }

        private boolean seeks(BigInteger place) {
            return survives(it -> it.seek(keyAt(place)));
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
