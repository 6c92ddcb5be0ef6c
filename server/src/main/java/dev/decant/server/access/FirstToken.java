package dev.decant.server.access;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import dev.decant.protocol.support.MetadataReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a first token revoked once it has been taken out of a process's configuration, whatever files come later. At its
 * start each process notes in the catalog which one it admits, and revokes any other that it has admitted before.
 */
public final class FirstToken {
    /** A line {@code DIGEST/PROCESS} says that the process has admitted it, and a line {@code DIGEST} that it is revoked. */
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("first-tokens");

    private static final Logger LOG = LoggerFactory.getLogger("process");
    private static final Duration RETRY_AFTER = Duration.ofMillis(200);
    private static final int PAGE_LINES = 4096;
    private static final int DIGITS = 64;

    private final ProtocolLoop loop;
    private final MetadataStore metadata;
    private final String suffix;
    private final @Nullable String digest;
    private final List<String> revoked;
    private boolean isChecked;
    private boolean isRevoked;

    /**
     * @param digest null if the configuration has none
     * @param revoked the digests that the configuration revokes, whichever process has admitted them
     */
    public FirstToken(
            ProtocolLoop loop, MetadataStore metadata, String process, @Nullable String digest, List<String> revoked) {
        this.loop = loop;
        this.metadata = metadata;
        this.suffix = "/" + process;
        this.digest = digest == null ? null : digest.toLowerCase(Locale.ROOT);
        this.revoked = revoked.stream().map(it -> it.toLowerCase(Locale.ROOT)).toList();
    }

    /** Tries until the catalog has answered. From then on the token needs no catalog. */
    public void start() {
        Async.whenEnded(
                MetadataReads.all((from, limit) -> metadata.read(PARTITION, from, limit), PAGE_LINES)
                        .thenCompose(lines ->
                                compareWith(lines.stream().map(MetadataRow::key).collect(Collectors.toSet()))),
                (noted, failure) -> {
                    isChecked = failure == null;
                    if (!isChecked) {
                        Bugs.reportIfBug(failure);
                        loop.after(RETRY_AFTER, this::start);
                    } else if (isRevoked) {
                        LOG.warn(
                                "the first token of this configuration is refused: it was once taken out. Make another");
                    }
                });
    }

    private CompletableFuture<Void> compareWith(Set<String> keys) {
        isRevoked = digest != null && (keys.contains(digest) || revoked.contains(digest));
        List<String> news = new ArrayList<>(keys.stream()
                .filter(key -> key.startsWith(suffix, DIGITS) && key.length() == DIGITS + suffix.length())
                .map(key -> key.substring(0, DIGITS))
                .filter(earlier -> !earlier.equals(digest))
                .sorted()
                .toList());
        news.addAll(revoked);
        if (digest != null) {
            news.add(digest + suffix);
        }
        List<MetadataRow> lines = news.stream()
                .distinct()
                .filter(key -> !keys.contains(key))
                .map(key -> new MetadataRow(key, 1, new byte[1]))
                .toList();
        return lines.isEmpty() ? CompletableFuture.completedFuture(null) : metadata.write(PARTITION, lines);
    }

    /** A process is not ready before, so that a restart that is over has revoked what it was meant to. */
    public boolean isChecked() {
        return isChecked;
    }

    /** @throws Unavailable until the catalog has answered once */
    public boolean stands() {
        if (!isChecked) {
            throw new Unavailable("the catalog has not yet said whether the first token was revoked");
        }
        return !isRevoked;
    }
}
