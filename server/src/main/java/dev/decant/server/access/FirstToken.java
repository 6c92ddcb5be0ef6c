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
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a first token revoked once it has been taken out of a process's configuration, whatever files come later. At its
 * start each process notes in the catalog which one it admits, and revokes any other that it has admitted before.
 *
 * <p>While it runs it keeps reading, so that it hears of a later revocation. It also writes again each revocation that it
 * knows of and the catalog lacks. Otherwise a catalog that is put back in every site would revive the token for old files.
 */
public final class FirstToken {
    /** A line {@code DIGEST/PROCESS} says that the process has admitted it, and a line {@code DIGEST} that it is revoked. */
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("first-tokens");

    private static final Logger LOG = LoggerFactory.getLogger("process");
    private static final Duration RETRY_AFTER = Duration.ofMillis(200);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(5);
    private static final int PAGE_LINES = 4096;
    private static final int DIGITS = 64;

    private final ProtocolLoop loop;
    private final MetadataStore metadata;
    private final String suffix;
    private final @Nullable String digest;
    private final Set<String> revoked = new TreeSet<>();
    private boolean isChecked;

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
        revoked.forEach(it -> this.revoked.add(it.toLowerCase(Locale.ROOT)));
    }

    /** Tries until the catalog has answered. From then on the token works without the catalog. */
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
                    } else {
                        warnIfRevoked();
                        loop.within(LOOK_EVERY, this::look);
                    }
                });
    }

    private CompletableFuture<Void> compareWith(Set<String> keys) {
        for (String key : keys) {
            boolean wasAdmittedHere = key.length() == DIGITS + suffix.length() && key.endsWith(suffix);
            if (key.length() == DIGITS || (wasAdmittedHere && !key.equals(digest + suffix))) {
                revoked.add(key.substring(0, DIGITS));
            }
        }
        List<String> wanted = new ArrayList<>(revoked);
        if (digest != null) {
            wanted.add(digest + suffix);
        }
        wanted.removeIf(keys::contains);
        return write(wanted);
    }

    /** It reads single lines, since the whole partition has one for each process of the cluster. */
    private void look() {
        Set<String> watched = new TreeSet<>(revoked);
        if (digest != null) {
            watched.add(digest);
        }
        Async.whenEnded(Async.forEach(List.copyOf(watched), 1, this::lookAt), (looked, failure) -> {
            if (failure != null) {
                Bugs.reportIfBug(failure);
            }
            loop.within(LOOK_EVERY, this::look);
        });
    }

    private CompletableFuture<Void> lookAt(String token) {
        return metadata.read(PARTITION, token, 1).thenCompose(lines -> {
            if (lines.isEmpty() || !lines.get(0).key().equals(token)) {
                return write(revoked.contains(token) ? List.of(token) : List.of());
            }
            if (revoked.add(token)) {
                warnIfRevoked();
            }
            return Async.done();
        });
    }

    private CompletableFuture<Void> write(List<String> keys) {
        return keys.isEmpty()
                ? Async.done()
                : metadata.write(
                        PARTITION,
                        keys.stream()
                                .map(key -> new MetadataRow(key, 1, new byte[1]))
                                .toList());
    }

    private void warnIfRevoked() {
        if (!stands()) {
            LOG.warn("the first token of this configuration is refused: it was once taken out. Make another");
        }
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
        return digest == null || !revoked.contains(digest);
    }
}
