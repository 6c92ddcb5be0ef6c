package dev.decant.lab.faults;

import dev.decant.bucket.BucketConfig;
import dev.decant.cluster.ClusterException;
import dev.decant.lab.bucket.Seaweed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The bucket of a scenario's cluster: in its folder, or in a SeaweedFS of its own. */
public final class FaultBucket implements AutoCloseable {
    private final Path folder;
    private final @Nullable Seaweed seaweed;
    private boolean isAway;

    FaultBucket(Path cluster, boolean isS3) {
        this.folder = isS3 ? cluster.resolveSibling(cluster.getFileName() + "-seaweed") : cluster.resolve("bucket");
        try {
            this.seaweed = isS3 ? new Seaweed(folder) : null;
        } catch (IOException e) {
            throw new ClusterException("cannot start the bucket", e);
        }
    }

    public BucketConfig config() {
        return seaweed == null ? BucketConfig.inFolder(folder.toAbsolutePath().toString()) : seaweed.bucket();
    }

    /** A folder is then not there, so calls fail at once. SeaweedFS is frozen, so they hang. */
    public void setAway(boolean away) {
        if (away == isAway) {
            return;
        }
        isAway = away;
        Path elsewhere = folder.resolveSibling("bucket-away");
        try {
            if (seaweed != null) {
                seaweed.setFrozen(away);
            } else {
                Files.move(away ? folder : elsewhere, away ? elsewhere : folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        if (seaweed != null) {
            seaweed.close();
            DataFolderFaults.delete(folder);
        }
    }
}
