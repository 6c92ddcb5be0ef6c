package dev.decant.store.port;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;

/** Each object's name ends in the SHA-256 of its bytes. So a put may be repeated or land late, and a name is enough to check an object. */
public final class Digests {
    private Digests() {}

    public static String of(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** @throws DamagedObject unless the bucket has given all of the object as it was put */
    public static byte[] check(String name, Optional<byte[]> got) {
        byte[] bytes = got.orElseThrow(() -> DamagedObject.missing(name));
        if (!name.endsWith(of(bytes))) {
            throw DamagedObject.changed(name);
        }
        return bytes;
    }
}
