package dev.decant.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * How the two ends of a connection know each other.
 *
 * @param secrets a node accepts each, and a caller shows the first, so that they can be replaced one process at a time
 * @param tls null for plaintext
 */
public record WireCredentials(
        List<String> secrets, @Nullable Tls tls) {
    static final String PROTOCOL = "TLSv1.3";
    static final String HOST_CHECK = "HTTPS";

    /** The JDK would keep 20,480 for a day, whoever made them. */
    private static final int MOST_TLS_SESSIONS = 128;

    /** Paths of PEM files. Both ends show a certificate, and a node's must name the host at which it is called. */
    public record Tls(String trustedCertificates, String certificate, String key) {
        public Tls {
            if (trustedCertificates == null || certificate == null || key == null) {
                throw new IllegalArgumentException("tls needs trustedCertificates, a certificate and a key");
            }
        }

        private SslContextBuilder asCaller() {
            return SslContextBuilder.forClient()
                    .keyManager(new File(certificate), new File(key))
                    .endpointIdentificationAlgorithm(HOST_CHECK);
        }

        private SslContext complete(SslContextBuilder builder) {
            try {
                return builder.trustManager(new File(trustedCertificates))
                        .protocols(PROTOCOL)
                        .sessionCacheSize(MOST_TLS_SESSIONS)
                        .build();
            } catch (SSLException e) {
                throw new IllegalArgumentException("cannot use " + this + ": " + e.getMessage(), e);
            }
        }
    }

    public WireCredentials {
        if (secrets == null || secrets.isEmpty() || secrets.stream().anyMatch(it -> it == null || it.isBlank())) {
            throw new IllegalArgumentException("give secrets: at least one, and none that is empty");
        }
    }

    /** What is sent and compared. All have one length, so a comparison's time tells nothing. */
    List<byte[]> proofs() {
        return secrets.stream().map(WireCredentials::sha256).toList();
    }

    Optional<SslContext> forCaller() {
        return Optional.ofNullable(tls).map(it -> it.complete(it.asCaller()));
    }

    /** Its sockets must each be given {@link #PROTOCOL} and {@link #HOST_CHECK}. */
    Optional<SSLContext> forBlockingCaller() {
        return Optional.ofNullable(tls)
                .map(it -> ((JdkSslContext) it.complete(it.asCaller().sslProvider(SslProvider.JDK))).context());
    }

    Optional<SslContext> forListener() {
        return Optional.ofNullable(tls)
                .map(it -> it.complete(SslContextBuilder.forServer(new File(it.certificate), new File(it.key))
                        .clientAuth(ClientAuth.REQUIRE)));
    }

    /** For a port that asks nobody for a certificate. */
    public Optional<SslContext> forAnyCaller() {
        return Optional.ofNullable(tls)
                .map(it -> it.complete(SslContextBuilder.forServer(new File(it.certificate), new File(it.key))));
    }

    private static byte[] sha256(String secret) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(("decant wire " + secret).getBytes(UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Leaves the secrets out, so that they reach no log. */
    @Override
    public String toString() {
        return tls == null ? "plaintext" : tls.toString();
    }
}
