package dev.decant.protocol.row;

import java.util.Collections;
import java.util.HexFormat;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The version that clients see: the root, the turn, and each site's last patch, in words of 16 digits. Zero words at the end
 * are left out, so a plain write shows just its root, and the strings compare as the versions do.
 *
 * @param seen a {@link PatchStamp} for each site that has patched, by its permanent number
 */
public record DocumentVersion(Version root, Version turn, SortedMap<Integer, Long> seen) {
    private static final int DIGITS = 16;
    private static final int FIRST_SEEN = 4;
    private static final int MOST_SITES = 256;

    public static DocumentVersion of(Version root) {
        return new DocumentVersion(root, Amendments.NO_TURN, Collections.emptySortedMap());
    }

    /** Empty unless the text is just as a server would print it. */
    public static Optional<DocumentVersion> parse(String text) {
        int count = text.length() / DIGITS;
        if (count > FIRST_SEEN + MOST_SITES || !text.chars().allMatch(HexFormat::isHexDigit)) {
            return Optional.empty();
        }
        long[] words = new long[Math.max(FIRST_SEEN, count)];
        SortedMap<Integer, Long> seen = new TreeMap<>();
        for (int i = 0; i < count; i++) {
            words[i] = HexFormat.fromHexDigitsToLong(text, i * DIGITS, (i + 1) * DIGITS);
            boolean isTag = i == 1 || i == 3;
            long micros = i < FIRST_SEEN ? words[i] : PatchStamp.micros(words[i]);
            if (!isTag && Long.compareUnsigned(micros, Version.GREATEST_MICROS) > 0) {
                return Optional.empty();
            }
            if (i >= FIRST_SEEN && words[i] != 0) {
                seen.put(i - FIRST_SEEN, words[i]);
            }
        }
        return Optional.of(new DocumentVersion(new Version(words[0], words[1]), new Version(words[2], words[3]), seen))
                .filter(it -> it.root.micros() > 0 && it.toString().equals(text));
    }

    /** Whether this has the other's write, or overrules it. Another site's patch can be greater, and do neither. */
    public boolean covers(DocumentVersion other) {
        int order = root.equals(other.root) ? turn.compareTo(other.turn) : root.compareTo(other.root);
        return order >= 0
                && other.seen.entrySet().stream()
                        .allMatch(it -> seen.getOrDefault(it.getKey(), 0L) >= it.getValue()
                                || (order > 0 && !PatchStamp.outlives(it.getValue(), root)));
    }

    /** The greatest timestamp that a conditional write or a patch has left, or 0. */
    public long amendedMicros() {
        return seen.values().stream().map(PatchStamp::micros).reduce(turn.micros(), Math::max);
    }

    /** The greatest timestamp of its lasting patches, or 0. */
    public long lastingMicros() {
        return seen.values().stream()
                .filter(PatchStamp::isLasting)
                .map(PatchStamp::micros)
                .reduce(0L, Math::max);
    }

    @Override
    public String toString() {
        if (seen.isEmpty() && turn.tag() == 0) {
            return turn.micros() == 0 ? root.toString() : root + HexFormat.of().toHexDigits(turn.micros());
        }
        StringBuilder text = new StringBuilder().append(root).append(turn);
        for (int site = 0; !seen.isEmpty() && site <= seen.lastKey(); site++) {
            text.append(HexFormat.of().toHexDigits(seen.getOrDefault(site, 0L)));
        }
        return text.toString();
    }
}
