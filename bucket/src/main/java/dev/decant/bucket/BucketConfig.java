package dev.decant.bucket;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where one bucket is: in a folder, or at an S3-compatible endpoint. docs/backups.md describes each field. Nothing is looked up
 * anywhere else.
 *
 * @param bucket its name at the endpoint
 * @param timeout for one call, with its bytes
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BucketConfig(
        @Nullable String folder,
        @Nullable String endpoint,
        @Nullable String bucket,
        String region,
        @Nullable String accessKey,
        @Nullable String secretKey,
        Duration timeout) {
    private static final String USUAL_REGION = "us-east-1";
    private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(30);

    public BucketConfig {
        region = requireNonNullElse(region, USUAL_REGION);
        timeout = requireNonNullElse(timeout, USUAL_TIMEOUT);
        require((folder == null) != (endpoint == null), "give a bucket either a folder or an endpoint");
        require(folder == null || folder.startsWith("/"), "a bucket's folder must be an absolute path");
        require(endpoint == null || isEndpoint(endpoint), "a bucket's endpoint must be http(s)://HOST[:PORT]");
        require(endpoint == null || bucket != null, "give bucket, the name that it has at the endpoint");
        // Stores differ in the names that they allow. These are safe in a path.
        require(
                bucket == null || bucket.matches("\\w[\\w.-]{0,254}"),
                "a bucket's name may have only letters, digits, dots, hyphens and underscores");
        require(
                endpoint == null || (isKey(accessKey) && isKey(secretKey)),
                "give the bucket's accessKey and secretKey");
        require(region.matches("[\\w-]{1,63}"), "a bucket's region must be a name such as " + USUAL_REGION);
        require(timeout.compareTo(Duration.ofSeconds(1)) >= 0, "a bucket's timeout must be at least 1s");
    }

    public static BucketConfig inFolder(String folder) {
        return new BucketConfig(folder, null, null, USUAL_REGION, null, null, USUAL_TIMEOUT);
    }

    public static BucketConfig at(String endpoint, String bucket, String accessKey, String secretKey) {
        return new BucketConfig(null, endpoint, bucket, USUAL_REGION, accessKey, secretKey, USUAL_TIMEOUT);
    }

    private static boolean isKey(@Nullable String key) {
        return key != null && key.matches("[!-~]+");
    }

    /** Without a user and a password, since messages show the endpoint. */
    private static boolean isEndpoint(String endpoint) {
        try {
            return endpoint.matches("https?://[^/@?#]+/?") && new URI(endpoint).getHost() != null;
        } catch (URISyntaxException e) {
            return false;
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    /** Without the keys. */
    @Override
    public String toString() {
        return folder != null ? folder : bucket + " at " + endpoint;
    }
}
