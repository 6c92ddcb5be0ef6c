package dev.decant.protocol.row;

import java.util.Comparator;

/**
 * The keys from {@code from} up to, and without, {@code to}, and the direction in which they are read. One hash may have any number
 * of keys, so whatever is bounded in bytes must be able to end between two of them.
 *
 * <p>A <em>cut</em> is a key that stands for the gap just below it. A read has got to a cut, in either direction.
 */
public record KeySpan(Key from, Key to, boolean descending) {
    public static final KeySpan ALL = of(HashRange.ALL);

    public KeySpan(Key from, Key to) {
        this(from, to, false);
    }

    public static KeySpan of(HashRange range) {
        return new KeySpan(Key.first(range.from()), Key.first(range.to()));
    }

    /** The keys of that one's hash whose text begins with its text. */
    public static KeySpan startingWith(Key prefix, boolean descending) {
        int[] points = prefix.text().codePoints().toArray();
        int length = points.length;
        while (length > 0 && points[length - 1] == Character.MAX_CODE_POINT) {
            length--;
        }
        if (length == 0) {
            return new KeySpan(prefix, Key.first(prefix.hash() + 1), descending);
        }
        // UTF-8 sorts as code points do, and has no surrogates.
        int next = points[length - 1] + 1;
        points[length - 1] = next == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : next;
        return new KeySpan(prefix, new Key(prefix.hash(), new String(points, 0, length)), descending);
    }

    public boolean isEmpty() {
        return from.compareTo(to) >= 0;
    }

    public boolean contains(Key key) {
        return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    }

    /** In which its keys, and its cuts, are met. */
    public Comparator<Key> order() {
        return descending ? Comparator.reverseOrder() : Comparator.naturalOrder();
    }

    /** The cut that a whole read gets to. */
    public Key end() {
        return descending ? from : to;
    }

    public KeySpan before(Key cut) {
        return descending ? atLeast(cut) : below(cut);
    }

    public KeySpan beyond(Key cut) {
        return descending ? below(cut) : atLeast(cut);
    }

    /** The cut that a read has got to once it has passed this key. */
    public Key cutAfter(Key key) {
        return descending ? key : new Key(key.hash(), key.text() + '\0');
    }

    public KeySpan within(HashRange range) {
        return atLeast(Key.first(range.from())).below(Key.first(range.to()));
    }

    /** Those of which it may have a key. */
    public HashRange hashes() {
        return new HashRange(from.hash(), isEmpty() ? from.hash() : to.hash() + (to.isFirst() ? 0 : 1));
    }

    private KeySpan atLeast(Key key) {
        return key.compareTo(from) > 0 ? new KeySpan(key, to, descending) : this;
    }

    private KeySpan below(Key key) {
        return key.compareTo(to) < 0 ? new KeySpan(from, key, descending) : this;
    }
}
