package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Product reviews of about 1 KB. A review is a pure function of its table, its key and its write's id, and carries
 * that id, so any reader on any machine can check every byte of it without having seen it written.
 */
public final class ReviewDocuments {

    private static final String OPENING = "{\"write\":\"";
    private static final String[] COMMON = ("the and I it a to is this for of was in my but with very not that so great"
                    + " have on as good product love would use one they like just these well quality really time"
                    + " bought works price after easy little recommend size when than more only because perfect"
                    + " ordered fit nice back still again better day first used color small months arrived broke"
                    + " returned comfortable battery cheap sturdy expected disappointed shipping worth café")
            .split(" ");
    private static final String[] SYLLABLES = ("ter con ing er ly re al ex pro de com tion ment an es en par ti ble"
                    + " ver ac ad ful ness or is per sur ma ri lo ca ty vi ous st ch ed un pre")
            .split(" ");
    private static final String[] LOCALES = {"en_US", "en_US", "en_US", "en_GB", "de_DE", "fr_FR", "en_IN"};

    /** Words as often as a language uses them: a few dozen all the time, and a long tail. */
    private static final String[] WORDS = words();

    /** The same in UTF-8, each in a slot that ends with its bytes' and its characters' counts. Every answer is spelt again from this. */
    private static final int SLOT = 16;

    private static final byte[] SLOTS = slots();
    private static final int MOST_PROSE_BYTES = 1_400;

    private ReviewDocuments() {}

    /** Some keys need escaping in a path. */
    public static String key(int key) {
        return (key % 16 == 3 ? "avis é/?+%-" : "review-") + key;
    }

    /** The number of this key, or -1 if it is not one of ours. */
    static int number(String key) {
        try {
            int number = Integer.parseInt(key.substring(key.lastIndexOf('-') + 1));
            return key(number).equals(key) ? number : -1;
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    /** An odd write has spacing and escapes that a server would lose if it parsed the document and printed it again. */
    public static byte[] document(String table, int key, long write) {
        if (MixedSizes.appliesTo(table)) {
            return MixedSizes.document(
                    (OPENING + HexFormat.of().toHexDigits(write) + "\",\"\":\"").getBytes(US_ASCII), key, write);
        }
        SplittableRandom random = new SplittableRandom(write * 31 + key);
        StringBuilder json =
                new StringBuilder(1400).append(OPENING).append(HexFormat.of().toHexDigits(write));
        json.append("\",\"table\":\"").append(table).append("\",\"review\":").append(key);
        json.append((write & 1) == 1 ? " , \"price\" : 19.50,\"mark\":\"\\u00e9\\/\"" : "");
        json.append(",\"product\":\"B0").append(Integer.toString(random.nextInt(1 << 30), 36));
        json.append("\",\"author\":{\"id\":\"").append(HexFormat.of().toHexDigits(random.nextLong()));
        json.append("\",\"nickname\":\"").append(word(random)).append(random.nextInt(1000));
        json.append("\",\"verified\":").append(random.nextInt(4) > 0);
        json.append("},\"locale\":\"").append(LOCALES[random.nextInt(LOCALES.length)]);
        json.append("\",\"rating\":").append(1 + random.nextInt(5));
        json.append(",\"submitted\":").append(1_600_000_000_000L + random.nextLong(200_000_000_000L));
        json.append(",\"votes\":{\"helpful\":").append(random.nextInt(40));
        json.append(",\"unhelpful\":").append(random.nextInt(6));
        byte[] head = json.append("},\"title\":\"").toString().getBytes(UTF_8);
        ByteBuffer out = ByteBuffer.allocate(head.length + MOST_PROSE_BYTES).put(head);
        prose(out, random, 20 + random.nextInt(30));
        prose(out.put("\",\"text\":\"".getBytes(US_ASCII)), random, 350 + random.nextInt(650));
        return Arrays.copyOf(out.array(), out.put((byte) '"').put((byte) '}').position());
    }

    /** The id of the write that these exact bytes belong to, or 0 if they are no review of this key. */
    static long identify(String table, int key, byte[] document) {
        if (document.length < OPENING.length() + 16) {
            return MixedSizes.startsEmpty(table, key) && Arrays.equals(document, MixedSizes.EMPTY)
                    ? MixedSizes.EMPTY_WRITE
                    : 0;
        }
        long write = parse(new String(document, OPENING.length(), 16, US_ASCII));
        return Arrays.equals(document, document(table, key, write)) ? write : 0;
    }

    /** The same inside a batch or a scan, where equal JSON is enough. */
    public static long identifyJson(String table, int key, byte[] document) {
        long exact = identify(table, key, document);
        if (exact != 0) {
            return exact;
        }
        try {
            var tree = HttpAnswer.JSON.readTree(document);
            long write = parse(tree.path("write").asText());
            return tree.equals(HttpAnswer.JSON.readTree(document(table, key, write))) ? write : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    private static long parse(String write) {
        try {
            return HexFormat.fromHexDigitsToLong(write);
        } catch (IllegalArgumentException e) {
            return 0;
        }
    }

    private static void prose(ByteBuffer out, SplittableRandom random, int characters) {
        int at = out.arrayOffset() + out.position();
        byte[] bytes = out.array();
        for (int left = characters; left > 0; left--) {
            int slot = random.nextInt(WORDS.length) * SLOT;
            System.arraycopy(SLOTS, slot, bytes, at, SLOT);
            at += SLOTS[slot + SLOT - 2];
            left -= SLOTS[slot + SLOT - 1];
            if (random.nextInt(12) == 0) {
                bytes[at++] = '.';
                left--;
            }
            bytes[at++] = ' ';
        }
        out.position(at - out.arrayOffset());
    }

    private static byte[] slots() {
        ByteBuffer slots = ByteBuffer.allocate(WORDS.length * SLOT);
        for (String word : WORDS) {
            byte[] bytes = word.getBytes(UTF_8);
            slots.put(Arrays.copyOf(bytes, SLOT - 2)).put((byte) bytes.length).put((byte) word.length());
        }
        return slots.array();
    }

    private static String word(SplittableRandom random) {
        return WORDS[random.nextInt(WORDS.length)];
    }

    private static String[] words() {
        SplittableRandom random = new SplittableRandom(0);
        return IntStream.range(0, 1 << 15)
                .mapToObj(i -> spell(Zipf.next(random, 20_000)).intern())
                .toArray(String[]::new);
    }

    private static String spell(int rank) {
        if (rank < COMMON.length) {
            return COMMON[rank];
        }
        StringBuilder word = new StringBuilder();
        for (int rest = rank; rest > 0; rest /= SYLLABLES.length) {
            word.append(SYLLABLES[rest % SYLLABLES.length]);
        }
        return word.toString();
    }
}
