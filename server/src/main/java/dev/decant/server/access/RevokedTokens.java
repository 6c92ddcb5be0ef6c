package dev.decant.server.access;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.server.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A line that keeps many revocations for ever, each as the start of its token's digest. Its key sorts after every
 * token's, so a read in pages that meets a token which has come back meets its revocation too.
 */
record RevokedTokens(String digests) {
    static final int PER_LINE = 2048;

    private static final String KEY = "revoked-";
    private static final int DIGITS = 16;

    static RevokedTokens of(List<String> digests) {
        StringBuilder starts = new StringBuilder();
        digests.forEach(digest -> starts.append(digest, 0, DIGITS));
        return new RevokedTokens(starts.toString());
    }

    MetadataRow line(long stamp) {
        return new MetadataRow(KEY + Tokens.digestOf(digests), stamp, Json.writeStored(this));
    }

    static boolean isOne(MetadataRow line) {
        return line.key().startsWith(KEY);
    }

    /** Those of the digests that one of the lines revokes. */
    static List<String> among(Set<String> digests, List<MetadataRow> lines) {
        Map<String, String> byStart = new HashMap<>();
        digests.forEach(digest -> byStart.put(digest.substring(0, Math.min(DIGITS, digest.length())), digest));
        List<String> revoked = new ArrayList<>();
        lines.stream()
                .filter(RevokedTokens::isOne)
                .flatMap(line -> Json.readStored(line.value(), RevokedTokens.class).stream())
                .map(RevokedTokens::digests)
                .forEach(all -> {
                    for (int at = 0; at + DIGITS <= all.length(); at += DIGITS) {
                        String digest = byStart.get(all.substring(at, at + DIGITS));
                        if (digest != null) {
                            revoked.add(digest);
                        }
                    }
                });
        return revoked;
    }
}
