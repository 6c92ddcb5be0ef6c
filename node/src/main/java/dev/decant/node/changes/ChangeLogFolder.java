package dev.decant.node.changes;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.decant.protocol.port.Unavailable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The change log, and what a start needs in order to continue it.
 *
 * <p>A kill loses the entries that were still in memory. Their rows are either in the commit log, whose replay logs them
 * again, or in an SSTable. So the file {@code covered} names the SSTables whose rows had all been logged, each group
 * after the position that the log had then reached. A start logs each row of every SSTable that it does not name.
 *
 * <p>Only an untouched disk continues its log, since moves and the repair take an unbroken log to mean that no row was
 * lost. Behind a reboot the disk may be an older one, however well the node had stopped.
 *
 * <p>The file {@code disk-id} has a random number, which only an untouched disk keeps. The log's own id cannot serve: it
 * also changes when the log cannot be written.
 */
public final class ChangeLogFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeLogFolder.class);
    private static final Pattern POSITION = Pattern.compile("-?[0-9]+");

    /** What became of the disk since the node last ran. */
    public enum History {
        FOUNDING,
        UNTOUCHED,
        /** Or it may have been, as behind a reboot. */
        ALTERED
    }

    private final Path folder;
    private final Path covered;
    private final long diskId;
    private NodeChangeLog log;
    private Optional<Set<String>> coveredAtStart = Optional.empty();

    public ChangeLogFolder(Path folder, long maxBytes, History history) throws IOException {
        this.folder = Files.createDirectories(folder);
        this.covered = folder.resolve("covered");
        this.diskId = diskId(folder.resolve("disk-id"), history);
        if (history == History.UNTOUCHED) {
            resume(maxBytes);
        }
        if (log == null) {
            Files.deleteIfExists(covered);
            log = NodeChangeLog.create(folder, maxBytes, history == History.FOUNDING);
        }
    }

    /** It need not be synced, since no disk counts as untouched after a loss of power. */
    private static long diskId(Path file, History history) throws IOException {
        if (history == History.UNTOUCHED && Files.exists(file) && Files.size(file) == Long.BYTES) {
            return Longs.fromByteArray(Files.readAllBytes(file));
        }
        long id = new SecureRandom().nextLong();
        Files.deleteIfExists(file);
        try {
            Files.write(file, Longs.toByteArray(id));
        } catch (IOException e) {
            LOG.warn("The next start will take this disk for another: {}", e.toString());
        }
        return id;
    }

    /** See {@link dev.decant.protocol.port.ChangeLog#diskId}. */
    public long diskId() {
        return diskId;
    }

    private void resume(long maxBytes) {
        try {
            Map<Boolean, List<String>> byIsPosition = Files.readAllLines(covered).stream()
                    .collect(Collectors.partitioningBy(POSITION.asMatchPredicate()));
            long position = Long.parseLong(Iterables.getLast(requireNonNull(byIsPosition.get(true)), ""));
            NodeChangeLog.resume(folder, maxBytes, position).ifPresent(resumed -> {
                log = resumed;
                coveredAtStart = Optional.of(Set.copyOf(requireNonNull(byIsPosition.get(false))));
            });
        } catch (IOException | NumberFormatException e) {
            LOG.warn("The change log cannot be continued: {}", e.toString());
        }
    }

    public NodeChangeLog log() {
        return log;
    }

    /** Empty if the log is new. It then owes nothing for what is on the disk, since no mark is older. */
    public Optional<Set<String>> coveredAtStart() {
        return coveredAtStart;
    }

    /** Replaces the list. Call it once every row of these SSTables has been appended to the log. */
    public synchronized void cover(Collection<String> sstables) {
        try {
            Files.move(Files.write(folder.resolve("covered.new"), lines(sstables)), covered, ATOMIC_MOVE);
        } catch (IOException | Unavailable e) {
            // The list that stays may name an SSTable that is gone, and Cassandra may use that name again.
            log.discard(e);
        }
    }

    /** The same, but adds to the list. */
    public synchronized void coverMore(Collection<String> sstables) {
        try {
            Files.write(covered, lines(sstables), CREATE, APPEND);
        } catch (IOException | Unavailable e) {
            log.discard(e);
        }
    }

    private List<String> lines(Collection<String> sstables) {
        return Stream.concat(Stream.of(Long.toString(log.mark().position())), sstables.stream())
                .toList();
    }
}
