package dev.decant.cluster.layout;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * A deployment's secrets. They are made once and kept in a folder, so that rendering again changes none of them.
 *
 * @param token the first operator's
 * @param storageSecrets storage nodes accept each, and every process shows the first: see {@link CredentialRotation}
 * @param authority present where everything is to use TLS
 */
public record Credentials(String token, List<String> storageSecrets, Optional<CertificateAuthority> authority) {
    private static final int SECRET_BYTES = 24;

    public static Credentials keptIn(Path folder, boolean secure) throws IOException {
        return keptIn(folder, secure, /* replacesToken= */ false);
    }

    /** The token is replaced last, and so stays if another secret is damaged. */
    public static Credentials keptIn(Path folder, boolean secure, boolean replacesToken) throws IOException {
        ProcessFiles.createPrivate(folder);
        List<Path> generations = new ArrayList<>();
        List<String> secrets = new ArrayList<>();
        for (int number : CredentialRotation.keptIn(folder).generations()) {
            Path generation = Files.createDirectories(folder.resolve("generation-" + number));
            generations.add(generation);
            secrets.add(secretIn(generation.resolve("storage-secret")));
        }
        Optional<CertificateAuthority> authority =
                secure ? Optional.of(CertificateAuthority.keptIn(folder, generations)) : Optional.empty();
        if (replacesToken) {
            Files.deleteIfExists(folder.resolve("token"));
        }
        return new Credentials(secretIn(folder.resolve("token")), secrets, authority);
    }

    public boolean secure() {
        return authority.isPresent();
    }

    private static String secretIn(Path file) throws IOException {
        if (!Files.exists(file)) {
            byte[] secret = new byte[SECRET_BYTES];
            new SecureRandom().nextBytes(secret);
            WholeFile.write(file, HexFormat.of().formatHex(secret) + "\n");
        }
        return read(file, "\\s*\\p{Graph}{16,}\\s*").strip();
    }

    /** An earlier release could leave a file empty, and nodes would then admit the empty password. */
    static String read(Path file, String pattern) throws IOException {
        String text = Files.readString(file);
        if (!text.matches(pattern)) {
            throw new IOException(
                    file + " is empty or cut short. Restore it; or, if no process uses it yet, delete it");
        }
        return text;
    }

    public static String sha256(String secret) {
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
