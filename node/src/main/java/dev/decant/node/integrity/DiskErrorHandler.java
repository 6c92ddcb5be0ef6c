package dev.decant.node.integrity;

import com.google.common.base.Throwables;
import dev.decant.node.catchup.DiskContinuityMarker;
import dev.decant.node.catchup.DiskState;
import dev.decant.os.ProcessRestart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.cassandra.io.FSError;
import org.apache.cassandra.io.FSErrorHandler;
import org.apache.cassandra.io.FSReadError;
import org.apache.cassandra.io.compress.CorruptBlockException;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.schema.SchemaKeyspace;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.JVMStabilityInspector;
import org.apache.cassandra.utils.NoSpamLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a running node does when its disk fails it. The request that met the damage has failed, so nothing wrong was
 * answered. The node then starts again without that file, which closes every port and leads into a catch-up.
 */
public final class DiskErrorHandler implements FSErrorHandler {
    private static final Logger LOG = LoggerFactory.getLogger(DiskErrorHandler.class);
    private static final NoSpamLogger NOW_AND_THEN = NoSpamLogger.getLogger(LOG, 1, TimeUnit.MINUTES);

    private final DiskContinuityMarker marker;
    private final Quarantine quarantine;
    private final boolean hasPeers;
    private final ProcessRestart restart;

    /** @param hasPeers whether the ring has any other node, from which to get what a damaged file held */
    public DiskErrorHandler(
            DiskContinuityMarker marker, Quarantine quarantine, ProcessRestart restart, boolean hasPeers) {
        this.restart = restart;
        this.marker = marker;
        this.quarantine = quarantine;
        this.hasPeers = hasPeers;
    }

    /**
     * Cassandra also calls a file corrupt that it merely fails to understand. Every replica might, so such a file is kept,
     * unless this is the start, at which Cassandra would go on without it.
     */
    @Override
    public void handleCorruptSSTable(CorruptSSTableException e) {
        if (isStarting() || Throwables.getCausalChain(e).stream().anyMatch(CorruptBlockException.class::isInstance)) {
            SSTableFiles.of(e.path.toPath()).ifPresent(sstable -> handleDamaged(sstable, String.valueOf(e.getCause())));
        }
    }

    @Override
    public void handleFSError(FSError e) {
        if (e instanceof FSReadError && e.path.endsWith(".hints")) {
            // Cassandra sends no more of this file, and a repair carries the same writes.
            recordOrLog(() -> quarantine.take(Path.of(e.path), String.valueOf(e.getCause())));
        } else if (e instanceof FSReadError
                && hasPeers
                && SSTableFiles.of(Path.of(e.path)).isPresent()) {
            // The next start reads every file, and so finds out whether this one is to blame.
            restartDamaged(e + ": " + e.getCause());
        } else {
            // A node that cannot write ends, so that the others pass it over at once. But not one that is about to
            // start again, whose files may have just been moved.
            synchronized (marker) {
                JVMStabilityInspector.killCurrentJVM(e, false);
            }
        }
    }

    void handleDamaged(SSTableFiles sstable, String why) {
        if (hasPeers) {
            restart(sstable + " is damaged", () -> quarantine.takeDamaged(sstable, why));
        } else if (isStarting()) {
            JVMStabilityInspector.killCurrentJVM(new IOException(sstable + " is damaged, and the only copy"), false);
        } else {
            NOW_AND_THEN.error("{} is damaged, and no other node has a copy: {}", sstable, why);
        }
    }

    /**
     * Does not return. The failure may pass, and the file may hold the last copy of a row, so it is set aside only if it
     * also fails at a start that has read it through.
     */
    public void handleUnopened(Path file, DiskState disk) {
        if (!hasPeers) {
            throw new IllegalStateException(file + " cannot be opened, and no other node has a copy");
        }
        if (disk == DiskState.DAMAGED) {
            SSTableFiles.of(file).ifPresent(sstable -> handleDamaged(sstable, "it cannot be opened"));
        }
        restartDamaged(file + " cannot be opened");
    }

    /** Does not return if the start failed on a schema of which a part is missing, and other nodes have the whole. */
    public void handleFailedStart(RuntimeException failure, Path dataDir) {
        boolean wasReadingSchema = Stream.of(Throwables.getRootCause(failure).getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(SchemaKeyspace.class.getName())
                        && frame.getMethodName().equals("fetchKeyspace"));
        if (wasReadingSchema && hasPeers) {
            String why = Throwables.getRootCause(failure).toString();
            restart("the schema is damaged", () -> quarantine.take(dataDir.resolve("data/system_schema"), why));
        }
    }

    /** Does not return. The next start takes the disk for a damaged one. */
    public void restartDamaged(String why) {
        restart(why, () -> {});
    }

    /** Does not return. The next start deletes what was not committed, as after a kill. */
    public void restartIntact(String why) {
        synchronized (marker) {
            LOG.error("Starting again: {}", why);
            restart.now();
        }
    }

    private void restart(String why, DiskAction setAside) {
        // Held to the end, or a catch-up that finishes just now would vouch for the disk again.
        synchronized (marker) {
            LOG.error("Starting again, to catch up from the other nodes: {}", why);
            recordOrLog(() -> {
                marker.markDamaged();
                setAside.run();
            });
            restart.now();
        }
    }

    private static void recordOrLog(DiskAction action) {
        try {
            action.run();
        } catch (IOException e) {
            LOG.error("Could not set the damage aside", e);
        }
    }

    private static boolean isStarting() {
        return !StorageService.instance.isDaemonSetupCompleted();
    }
}
