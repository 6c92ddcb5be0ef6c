package dev.decant.node.fence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The fenced sites once more, in {@code run.dir}, for when every disk that had their marker is lost. A fence
 * cannot be undone, so the first line ties the file to its node and its cluster.
 */
public final class FenceCopy {
    private static final Logger LOG = LoggerFactory.getLogger(FenceCopy.class);

    private final Path file;
    private final Set<String> sites = new TreeSet<>();
    private final String owner;
    private boolean isWritten;
    private boolean hasWarned;

    public FenceCopy(Path runDir, String node, List<String> secrets, Set<String> ofPeers) throws IOException {
        file = runDir.resolve("fenced");
        List<String> owners = (secrets.isEmpty() ? List.of("") : secrets)
                .stream()
                        .map(secret -> UUID.nameUUIDFromBytes((node + " " + secret).getBytes(UTF_8))
                                .toString()
                                .substring(0, 8))
                        .toList();
        owner = owners.get(0);
        List<String> lines = Files.exists(file)
                ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
                : List.of();
        if (!lines.isEmpty() && owners.contains(lines.get(0))) {
            lines.stream().skip(1).filter(ofPeers::contains).forEach(sites::add);
        }
    }

    /** For a ring that is founded: the file may be of an earlier one, and this one has no fence yet. */
    public synchronized void clear() throws IOException {
        Files.deleteIfExists(file);
        sites.clear();
        add(Set.of());
    }

    synchronized Set<String> sites() {
        return Set.copyOf(sites);
    }

    /** A failure holds up no fence, and the next call tries again. */
    synchronized void add(Set<String> more) {
        Set<String> all = new TreeSet<>(sites);
        if (all.addAll(more) || !isWritten) {
            try {
                Path draft = file.resolveSibling(file.getFileName() + ".new");
                Files.move(
                        Files.write(
                                draft,
                                Stream.concat(Stream.of(owner), all.stream()).toList()),
                        file,
                        ATOMIC_MOVE);
                isWritten = true;
                sites.addAll(more);
            } catch (IOException e) {
                if (!hasWarned) {
                    hasWarned = true;
                    LOG.warn("Cannot note the retired sites in {}: {}", file, e.toString());
                }
            }
        }
    }
}
