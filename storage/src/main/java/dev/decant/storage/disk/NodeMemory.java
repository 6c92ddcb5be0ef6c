package dev.decant.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A few bytes that outlast a node's process, but not a reboot, and that are on no disk. Its page is taken at the first use. */
final class NodeMemory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger("disk");

    private final Proofs proofs;
    private final Path dataFolder;
    private @Nullable Proof page;
    private boolean isClosed;

    NodeMemory(Proofs proofs, Path dataFolder) {
        this.proofs = proofs;
        this.dataFolder = dataFolder;
    }

    synchronized Optional<byte[]> read() {
        return page().flatMap(Proof::note);
    }

    synchronized void keep(byte[] bytes) {
        page().ifPresent(it -> it.keep(bytes));
    }

    private Optional<Proof> page() {
        try {
            if (page == null && !isClosed) {
                page = proofs.takeOfNode(dataFolder);
            }
        } catch (IOException e) {
            LOG.warn("cannot use /dev/shm, so a restart loses this node's claims of buckets: {}", e.toString());
        }
        return Optional.ofNullable(page);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (page != null) {
            page.close();
            page = null;
        }
    }
}
