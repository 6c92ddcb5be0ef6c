package dev.decant.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * Reads a range of an object by a link that the SDK has signed once. Each request of an archive's clients makes such reads, and the SDK's
 * own path takes several times their CPU. A link names the access key, so no message may show it.
 */
final class SignedLinks {
    private static final int MOST_LINKS = 4096;
    private static final Duration USED_FOR = Duration.ofMinutes(10);

    private record Link(URI uri, long signedAt) {}

    private final S3Presigner signer;
    private final String bucket;
    private final Function<URI, HttpURLConnection> connector;
    private final Map<String, Link> links = new ConcurrentHashMap<>();

    SignedLinks(S3Presigner signer, String bucket, Function<URI, HttpURLConnection> connector) {
        this.signer = signer;
        this.bucket = bucket;
        this.connector = connector;
    }

    /** Empty at any answer but all of that range. The SDK then has to ask again, and to say what that means. */
    Optional<byte[]> get(String name, ByteRange range) {
        HttpURLConnection connection = connector.apply(linkTo(name));
        connection.setRequestProperty("Range", range.header());
        try {
            OptionalInt announced = range.bytesIn(
                    connection.getResponseCode(),
                    connection.getHeaderField("Content-Range"),
                    connection.getContentLengthLong());
            if (announced.isEmpty()) {
                connection.disconnect();
                return Optional.empty();
            }
            try (InputStream in = connection.getInputStream()) {
                byte[] bytes = new byte[announced.getAsInt()];
                return in.readNBytes(bytes, 0, bytes.length) == bytes.length ? Optional.of(bytes) : Optional.empty();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private URI linkTo(String name) {
        long now = System.nanoTime();
        Link link = links.get(name);
        if (link == null || now - link.signedAt > USED_FOR.toNanos()) {
            if (links.size() >= MOST_LINKS) {
                links.clear();
            }
            String signed = signer.presignGetObject(ask -> ask.signatureDuration(USED_FOR.multipliedBy(6))
                            .getObjectRequest(get -> get.bucket(bucket).key(name)))
                    .url()
                    .toString();
            link = new Link(URI.create(signed), now);
            links.put(name, link);
        }
        return link.uri;
    }
}
