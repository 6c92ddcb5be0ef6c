package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import java.util.Map;
import org.apache.cassandra.exceptions.AuthenticationException;
import org.junit.jupiter.api.Test;

class SecretAuthenticatorTest {
    @Test
    void theEmptyPasswordIsRefusedThoughItsDigestIsListed() {
        String digest = Hashing.sha256().hashBytes(new byte[0]).toString();
        SecretAuthenticator authenticator = new SecretAuthenticator(Map.of("sha256", digest));

        assertThatThrownBy(() -> authenticator.legacyAuthenticate(Map.of("password", "")))
                .isInstanceOf(AuthenticationException.class);
    }
}
