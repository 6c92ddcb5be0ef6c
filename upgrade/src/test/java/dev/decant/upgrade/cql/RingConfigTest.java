package dev.decant.upgrade.cql;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class RingConfigTest {
    @Test
    void aTlsSettingThatLacksAFileIsRefusedByName() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new RingConfig.Tls("ca.pem", "server.pem", null))
                .withMessageContaining("both a certificate and a key");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new RingConfig.Tls(null, null, null))
                .withMessageContaining("needs trustedCertificates");
    }
}
