package dev.decant.protocol.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** A document's key with its hash. Keys sort by hash, then by their UTF-8 bytes, whatever the shard count. */
public record Key(long hash, String text) implements Comparable<Key> {
    /** Two bits short of a long, so that hashes and the end of their range are positive everywhere. */
    public static final int HASH_BITS = 62;

    /** The hash is the top of SHA-256: it is a stored format, and no client can aim many keys at one value. */
    public static Key of(String text) {
        return new Key(digest(text.getBytes(UTF_8)) >>> (Long.SIZE - HASH_BITS), text);
    }

    /** In a table with this separator, or with none if it is empty, only the text before the first separator is hashed. */
    public static Key of(String text, String separator) {
        int end = separator.isEmpty() ? -1 : text.indexOf(separator);
        return end < 0 ? of(text) : new Key(of(text.substring(0, end)).hash, text);
    }

    /** Sorts before every key that has this hash. */
    public static Key first(long hash) {
        return new Key(hash, "");
    }

    public boolean isFirst() {
        return text.isEmpty();
    }

    public static long digest(byte[] bytes) {
        return digest(ByteBuffer.wrap(bytes));
    }

    /** Takes all that remains of it. */
    static long digest(ByteBuffer bytes) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update(bytes);
            return ByteBuffer.wrap(sha.digest()).getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    public byte[] bytes() {
        return text.getBytes(UTF_8);
    }

    @Override
    public int compareTo(Key other) {
        if (hash != other.hash) {
            return Long.compare(hash, other.hash);
        }
        return text.equals(other.text) ? 0 : compareAsUtf8(text, other.text);
    }

    /** UTF-8 sorts as code points do. Ordered keys share their hashes, so this must not encode them. */
    private static int compareAsUtf8(String one, String other) {
        for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return Integer.compare(one.codePointAt(i), other.codePointAt(i));
            }
        }
        return Integer.compare(one.length(), other.length());
    }
}
