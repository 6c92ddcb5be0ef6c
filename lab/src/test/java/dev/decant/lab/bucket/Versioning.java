package dev.decant.lab.bucket;

import dev.decant.bucket.BucketConfig;
import java.net.URI;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** What the owner of an S3 bucket can do with its versioning, and see of it. */
final class Versioning implements AutoCloseable {
    private final String bucket;
    private final S3Client client;

    Versioning(BucketConfig config) {
        bucket = config.bucket();
        client = S3Client.builder()
                .endpointOverride(URI.create(config.endpoint()))
                .region(Region.of(config.region()))
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(config.accessKey(), config.secretKey())))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .proxyConfiguration(
                                proxy -> proxy.useSystemPropertyValues(false).useEnvironmentVariablesValues(false)))
                .build();
    }

    void set(BucketVersioningStatus status) {
        client.putBucketVersioning(put -> put.bucket(bucket).versioningConfiguration(it -> it.status(status)));
    }

    /** The name of each version that has bytes, old or not. */
    List<String> storedUnder(String folder) {
        return client.listObjectVersionsPaginator(list -> list.bucket(bucket).prefix(folder)).versions().stream()
                .map(it -> it.key().substring(folder.length()))
                .toList();
    }

    @Override
    public void close() {
        client.close();
    }
}
