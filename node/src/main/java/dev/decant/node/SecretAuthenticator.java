package dev.decant.node;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.cassandra.auth.AuthenticatedUser;
import org.apache.cassandra.auth.IAuthenticator;
import org.apache.cassandra.auth.IResource;
import org.apache.cassandra.exceptions.AuthenticationException;
import org.jspecify.annotations.Nullable;

/**
 * Admits whoever gives the deployment's random secret as the password. Cassandra's own authenticator keeps passwords in
 * a table, so it starts with a default one, and cannot admit anyone while that table's replicas are cut off or empty.
 */
public final class SecretAuthenticator implements IAuthenticator {
    private final List<byte[]> digests;

    /** Takes digests, because Cassandra logs its configuration. There are two while the secret is being changed. */
    public SecretAuthenticator(Map<String, String> parameters) {
        digests = Stream.of(requireNonNull(parameters.get("sha256")).split(",", -1))
                .map(HexFormat.of()::parseHex)
                .toList();
    }

    @Override
    public SaslNegotiator newSaslNegotiator(InetAddress client) {
        return new PlainNegotiator();
    }

    @Override
    public AuthenticatedUser legacyAuthenticate(Map<String, String> credentials) {
        return admit(credentials.getOrDefault("password", ""));
    }

    /** The anonymous user is the only one that Cassandra does not look up among its roles. */
    private AuthenticatedUser admit(String password) {
        byte[] given =
                Hashing.sha256().hashString(password, StandardCharsets.UTF_8).asBytes();
        // An earlier release could render the digest of an empty file.
        if (password.isEmpty() || digests.stream().noneMatch(digest -> MessageDigest.isEqual(given, digest))) {
            throw new AuthenticationException("the password is not this ring's secret");
        }
        return AuthenticatedUser.ANONYMOUS_USER;
    }

    @Override
    public boolean requireAuthentication() {
        return true;
    }

    @Override
    public Set<? extends IResource> protectedResources() {
        return Set.of();
    }

    @Override
    public void validateConfiguration() {}

    @Override
    public void setup() {}

    /** SASL PLAIN is one message, whose last field is the password. */
    private final class PlainNegotiator implements SaslNegotiator {
        private @Nullable String password;

        @Override
        public byte @Nullable [] evaluateResponse(byte[] response) {
            String fields = new String(response, StandardCharsets.UTF_8);
            password = fields.substring(fields.lastIndexOf('\0') + 1);
            return null;
        }

        @Override
        public boolean isComplete() {
            return password != null;
        }

        @Override
        public AuthenticatedUser getAuthenticatedUser() {
            return admit(requireNonNull(password));
        }
    }
}
