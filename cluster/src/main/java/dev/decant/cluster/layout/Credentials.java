package dev.decant.cluster.layout;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;

/**
 * A deployment's secrets. They are made once and kept in a folder, so that rendering again changes none of them.
 *
 * @param token the first operator's
 * @param storageSecret what servers and movers show to storage nodes
 * @param authority present where everything is to use TLS
 */
public record Credentials(String token, String storageSecret, Optional<Authority> authority) {
    private static final int SECRET_BYTES = 24;

    public static Credentials keptIn(Path folder, boolean secure) throws IOException {
        ProcessFiles.createPrivate(folder);
        return new Credentials(
                secretIn(folder.resolve("token")),
                secretIn(folder.resolve("storage-secret")),
                secure ? Optional.of(Authority.keptIn(folder)) : Optional.empty());
    }

    public boolean secure() {
        return authority.isPresent();
    }

    private static String secretIn(Path file) throws IOException {
        if (!Files.exists(file)) {
            byte[] secret = new byte[SECRET_BYTES];
            new SecureRandom().nextBytes(secret);
            Files.writeString(file, HexFormat.of().formatHex(secret) + "\n");
        }
        return Files.readString(file).strip();
    }

    static String sha256(String secret) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public String toString() {
        return "Credentials";
    }
}
