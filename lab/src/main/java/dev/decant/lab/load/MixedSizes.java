package dev.decant.lab.load;

import dev.decant.protocol.row.Key;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The documents of a table whose sizes run from 2 bytes to 1 MiB. In the order of a scan the smallest come first and the
 * largest last, so no page says anything about the next. A key among the large ones is often overwritten with a small
 * document, which then hides a large one.
 */
public final class MixedSizes {
    /** A table whose name begins so has such documents. */
    public static final String PREFIX = "mixed-";

    static final byte[] EMPTY = {'{', '}'};

    /** The one write of a key that may store {@link #EMPTY}, which has no room for an id. */
    static final long EMPTY_WRITE = 1;

    private static final int SMALLEST = 40;
    private static final int LARGEST = 1 << 20;
    private static final int RUNS = 16;
    private static final int FIRST_MEDIUM_RUN = 12;

    private MixedSizes() {}

    static boolean appliesTo(String table) {
        return table.startsWith(PREFIX);
    }

    static boolean startsEmpty(String table, int key) {
        return appliesTo(table) && run(key) < FIRST_MEDIUM_RUN;
    }

    /** The opening, which is the start of an object, and then a text that only this write of this key has. */
    static byte[] document(byte[] opening, int key, long write) {
        if (write == EMPTY_WRITE) {
            return EMPTY;
        }
        SplittableRandom random = new SplittableRandom(write * 31 + key);
        byte[] document = Arrays.copyOf(opening, size(key, random));
        // One letter for each range, so that the documents fill memory but not the disks.
        for (int from = opening.length; from < document.length; ) {
            int to = Math.min(document.length, from + 1 + (from - opening.length) / 8);
            Arrays.fill(document, from, to, (byte) random.nextInt('a', 'z' + 1));
            from = to;
        }
        document[document.length - 2] = '"';
        document[document.length - 1] = '}';
        return document;
    }

    private static int size(int key, SplittableRandom random) {
        if (run(key) < FIRST_MEDIUM_RUN) {
            return SMALLEST;
        } else if (run(key) < RUNS - 1) {
            return upTo(64 << 10, random);
        }
        return random.nextBoolean() ? LARGEST : upTo(LARGEST, random);
    }

    /** Each power of two is as likely as the next. */
    private static int upTo(int most, SplittableRandom random) {
        return (int) (SMALLEST * Math.pow((double) most / SMALLEST, random.nextDouble()));
    }

    private static int run(int key) {
        return (int) (Key.of(ReviewDocuments.key(key)).hash() / ((1L << Key.HASH_BITS) / RUNS));
    }
}
