package dev.decant.cluster;

import dev.decant.bucket.BucketConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whether a local cluster has the bucket {@code main}, and where. */
public final class BucketOptions {
    public static final String NAME = "main";

    /** The placement on it, which shares the ring of {@code cold}. */
    public static final String ARCHIVE = "archive";

    /** Off, since a cluster needs no bucket until it is backed up, or archives a table. It costs the replicas of one more placement. Journal 4320. */
    @Option(
            names = "--bucket",
            description = "A bucket named main, in the folder DIR/bucket, and a placement archive on it.")
    private boolean isWanted;

    @Option(
            names = "--bucket-folder",
            paramLabel = "FOLDER",
            description = "The same in that folder, which another cluster may have written.")
    private @Nullable Path folder;

    @Option(
            names = "--bucket-endpoint",
            paramLabel = "URL",
            description =
                    "The same in the S3 bucket decant there, with keys from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
    private @Nullable String endpoint;

    private @Nullable BucketConfig given;

    private Optional<String> archive = Optional.of(ARCHIVE);

    /** Without an archive, unless {@link #archiveIn} follows. */
    void inOwnFolder() {
        isWanted = true;
        archive = Optional.empty();
    }

    /** For a cluster that this process starts. It may be {@code cold}. */
    public void archiveIn(String placement) {
        archive = Optional.of(placement);
    }

    /** The placement that is an archive, if the cluster has a bucket. */
    Optional<String> archive() {
        return archive;
    }

    /** For a cluster that this process starts. */
    public BucketOptions use(BucketConfig bucket) {
        given = bucket;
        return this;
    }

    List<String> toArguments() {
        if (folder != null) {
            return List.of("--bucket-folder=" + folder);
        } else if (endpoint != null) {
            return List.of("--bucket-endpoint=" + endpoint);
        }
        return isWanted ? List.of("--bucket") : List.of();
    }

    void check() {
        if (endpoint != null && folder != null) {
            throw new ClusterException("give --bucket-folder or --bucket-endpoint, and not both");
        } else if (endpoint != null) {
            at(endpoint);
        }
    }

    /** Makes the folder. What is in it stays, also when a new cluster takes the place of an earlier one. */
    Map<String, BucketConfig> prepare(Path cluster) throws IOException {
        if (given != null) {
            return Map.of(NAME, given);
        } else if (endpoint != null) {
            return Map.of(NAME, at(endpoint));
        } else if (folder == null && !isWanted) {
            return Map.of();
        }
        Path chosen = (folder == null ? cluster.resolve("bucket") : folder).toAbsolutePath();
        if (!Files.isDirectory(chosen)) {
            Files.createDirectories(chosen);
        }
        return Map.of(NAME, BucketConfig.inFolder(chosen.toString()));
    }

    private static BucketConfig at(String endpoint) {
        try {
            return BucketConfig.at(endpoint, "decant", key("AWS_ACCESS_KEY_ID"), key("AWS_SECRET_ACCESS_KEY"));
        } catch (IllegalArgumentException e) {
            throw new ClusterException("--bucket-endpoint", e);
        }
    }

    private static String key(String variable) {
        String key = System.getenv(variable);
        if (key == null || key.isEmpty()) {
            throw new ClusterException("--bucket-endpoint needs the variable " + variable);
        }
        return key;
    }
}
