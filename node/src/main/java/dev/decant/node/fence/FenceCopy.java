package dev.decant.node.fence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The fenced sites once more, in {@code run.dir}, for when every disk that had their marker is lost. */
final class FenceCopy {
    private static final Logger LOG = LoggerFactory.getLogger(FenceCopy.class);

    private final Path file;
    private final Set<String> sites = new TreeSet<>();
    private boolean hasWarned;

    /** @param isDiskIntact then the disk knows best, and the file may be of an earlier ring */
    FenceCopy(Path runDir, boolean isDiskIntact, Set<String> ofPeers) throws IOException {
        file = runDir.resolve("fenced");
        if (isDiskIntact) {
            Files.deleteIfExists(file);
        } else if (Files.exists(file)) {
            sites.addAll(List.of(new String(Files.readAllBytes(file), UTF_8).split("\n", -1)));
            sites.retainAll(ofPeers);
        }
    }

    synchronized Set<String> sites() {
        return Set.copyOf(sites);
    }

    /** A failure holds up no fence, and the next call tries again. */
    synchronized void add(Set<String> more) {
        Set<String> all = new TreeSet<>(sites);
        if (all.addAll(more)) {
            try {
                Path draft = file.resolveSibling(file.getFileName() + ".new");
                Files.move(Files.write(draft, all), file, ATOMIC_MOVE);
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
