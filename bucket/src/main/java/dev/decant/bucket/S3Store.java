package dev.decant.bucket;

import dev.decant.store.port.Bucket;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * A bucket at an S3-compatible endpoint. The SDK is told everything, so it looks up nothing: no profile, no proxy, no machine's metadata
 * and no endpoint of its own. Nor does it repeat a call, as every caller does that.
 */
final class S3Store implements ObjectStore {
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final String NO_OBJECT = "no-object";

    /** The id of a version that was put without versioning. */
    private static final String UNVERSIONED = "null";

    private record Version(String key, String id) {}

    /** @param markers they have no bytes, and stand for deletions */
    private record Versions(List<Version> old, List<Version> markers) {}

    static {
        // By default the JDK keeps five connections to a host, and an archive's other reads would each open a new one.
        System.getProperties().putIfAbsent("http.maxConnections", String.valueOf(Fetches.THREADS));
    }

    private final BucketConfig config;
    private final S3Client client;
    private final SignedLinks links;

    S3Store(BucketConfig config) {
        this.config = config;
        URI endpoint = URI.create(String.valueOf(config.endpoint()));
        StaticCredentialsProvider keys =
                StaticCredentialsProvider.create(AwsBasicCredentials.create(config.accessKey(), config.secretKey()));
        this.client = S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.of(config.region()))
                .credentialsProvider(keys)
                // The mode "auto", which the environment could choose, asks the machine's metadata service.
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .crossRegionAccessEnabled(false)
                .disableS3ExpressSessionAuth(true)
                // Several compatible stores know neither the newer checksums nor the chunks that carry them.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .overrideConfiguration(
                        all -> all.defaultProfileFile(ProfileFile.aggregator().build())
                                .retryStrategy(AwsRetryStrategy.doNotRetry())
                                .apiCallTimeout(config.timeout()))
                .httpClient(UrlConnectionHttpClient.create(this::connect))
                .build();
        // It only computes, and calls nobody.
        S3Presigner signer = S3Presigner.builder()
                .endpointOverride(endpoint)
                .region(Region.of(config.region()))
                .credentialsProvider(keys)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .disableS3ExpressSessionAuth(true)
                .serviceConfiguration(S3Configuration.builder()
                        .pathStyleAccessEnabled(true)
                        .profileFile(ProfileFile.aggregator().build())
                        .build())
                .build();
        this.links = new SignedLinks(signer, String.valueOf(config.bucket()), this::connect);
    }

    private HttpURLConnection connect(URI uri) {
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout((int) config.timeout().toMillis());
            connection.setReadTimeout((int) config.timeout().toMillis());
            connection.setInstanceFollowRedirects(false);
            return connection;
        } catch (IOException e) {
            throw SdkException.create("no connection", e);
        }
    }

    /** Some stores keep a body that does not match its signature, but all check its MD5. */
    @Override
    public void put(String name, byte[] bytes) throws IOException {
        call(() -> client.putObject(
                put -> put.bucket(config.bucket()).key(name).contentMD5(md5Of(bytes)),
                RequestBody.fromContentProvider(
                        () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream")));
    }

    private static String md5Of(byte[] bytes) {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("MD5").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has MD5", e);
        }
    }

    @Override
    public Optional<byte[]> get(String name, long offset, int length) throws IOException {
        return call(() -> {
            try {
                return Optional.of(client.getObjectAsBytes(get -> get.bucket(config.bucket())
                                .key(name)
                                .range("bytes=" + offset + "-" + (offset + length - 1)))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException absent) {
                return Optional.empty();
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return Optional.of(new byte[0]);
                }
                throw e;
            }
        });
    }

    @Override
    public Optional<byte[]> fetch(String name, long offset, int length) throws IOException {
        Optional<byte[]> whole = call(() -> links.get(name, offset, length));
        return whole.isPresent() ? whole : get(name, offset, length);
    }

    @Override
    public List<Bucket.Entry> list(String folder) throws IOException {
        return call(() -> {
            List<Bucket.Entry> entries = new ArrayList<>();
            for (ListObjectsV2Response page : client.listObjectsV2Paginator(
                    list -> list.bucket(config.bucket()).prefix(folder).delimiter("/"))) {
                page.contents()
                        .forEach(it -> entries.add(new Bucket.Entry(it.key().substring(folder.length()), it.size())));
                page.commonPrefixes()
                        .forEach(it -> entries.add(new Bucket.Entry(it.prefix().substring(folder.length()), 0)));
            }
            // Some stores keep an object that stands for the folder itself.
            entries.removeIf(it -> it.name().isEmpty());
            return entries;
        });
    }

    @Override
    public void delete(String name) throws IOException {
        call(() -> client.deleteObject(delete -> delete.bucket(config.bucket()).key(name)));
    }

    @Override
    public boolean hasOldVersions(String folder) throws IOException {
        Optional<Boolean> listed = call(() -> {
            try {
                return Optional.of(!versionsIn(folder).old.isEmpty());
            } catch (S3Exception e) {
                if (e.statusCode() < HttpURLConnection.HTTP_INTERNAL_ERROR
                        || e.statusCode() == HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
                    return Optional.empty();
                }
                throw e;
            }
        });
        if (listed.isEmpty() && hasEverKeptVersions(folder)) {
            throw new IOException("it has versioning, and refuses to list the old versions that it keeps");
        }
        return listed.orElse(false);
    }

    /**
     * For keys without the right to list versions, and stores without that call. Once a bucket has had versioning, it answers every
     * deletion with a marker, also if there is no such object.
     */
    private boolean hasEverKeptVersions(String folder) throws IOException {
        DeleteObjectResponse answer = call(() ->
                client.deleteObject(delete -> delete.bucket(config.bucket()).key(folder + NO_OBJECT)));
        return Boolean.TRUE.equals(answer.deleteMarker()) || answer.versionId() != null;
    }

    /** The markers go last, or the versions that they hide would be objects again. */
    @Override
    public void deleteOldVersions(String folder) throws IOException {
        Versions versions = call(() -> versionsIn(folder));
        for (List<Version> some : List.of(versions.old, versions.markers)) {
            for (Version version : some) {
                call(() -> client.deleteObject(delete ->
                        delete.bucket(config.bucket()).key(version.key).versionId(version.id)));
            }
        }
    }

    /** SeaweedFS calls what was put before versioning began the latest version, also beside a later one. */
    private Versions versionsIn(String folder) {
        List<ObjectVersion> stored = new ArrayList<>();
        List<Version> markers = new ArrayList<>();
        Set<String> replaced = new HashSet<>();
        for (ListObjectVersionsResponse page : client.listObjectVersionsPaginator(
                list -> list.bucket(config.bucket()).prefix(folder))) {
            stored.addAll(page.versions());
            page.versions().stream()
                    .filter(it -> Boolean.TRUE.equals(it.isLatest()) && !UNVERSIONED.equals(it.versionId()))
                    .forEach(it -> replaced.add(it.key()));
            page.deleteMarkers().stream()
                    .filter(it -> Boolean.TRUE.equals(it.isLatest()))
                    .forEach(it -> replaced.add(it.key()));
            page.deleteMarkers().forEach(it -> markers.add(new Version(it.key(), it.versionId())));
        }
        return new Versions(
                stored.stream()
                        .filter(it -> Boolean.FALSE.equals(it.isLatest())
                                || (UNVERSIONED.equals(it.versionId()) && replaced.contains(it.key())))
                        .map(it -> new Version(it.key(), it.versionId()))
                        .toList(),
                markers);
    }

    /** A store's own words may repeat the request's key, so only its code is passed on. */
    private static <T> T call(Supplier<T> call) throws IOException {
        try {
            return call.get();
        } catch (S3Exception refusal) {
            String code = refusal.awsErrorDetails() == null
                    ? null
                    : refusal.awsErrorDetails().errorCode();
            throw new IOException("it answers " + refusal.statusCode()
                    + (code != null && code.matches("([A-Z][a-z]+){1,8}") ? " " + code : ""));
        } catch (RuntimeException failure) {
            Throwable root = failure;
            while (root.getCause() != null) {
                root = root.getCause();
            }
            throw new IOException("no answer: " + root.getClass().getSimpleName());
        }
    }
}
