package dev.decant.cluster.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialRotationTest {
    @Test
    void processesOneStepApartAcceptEachOtherAndThreeStepsRetireAllButTheToken(@TempDir Path folder)
            throws IOException {
        Credentials first = Credentials.keptIn(folder, true);
        String firstAuthority = Files.readString(folder.resolve(CertificateAuthority.TRUSTED));

        Credentials before = first;
        for (int step = 1; step <= 3; step++) {
            assertThat(CredentialRotation.advance(folder).toString()).startsWith("step " + step);
            Credentials after = Credentials.keptIn(folder, true);
            assertThat(after.storageSecrets()).contains(before.storageSecrets().get(0));
            assertThat(before.storageSecrets()).contains(after.storageSecrets().get(0));
            assertThat(Files.readString(folder.resolve(CertificateAuthority.TRUSTED))
                            .contains(firstAuthority))
                    .isEqualTo(step < 3);
            before = after;
        }

        assertThat(before.storageSecrets())
                .hasSize(1)
                .doesNotContain(first.storageSecrets().get(0));
        assertThat(before.token()).isEqualTo(first.token());
    }

    /** As an earlier release left it on a full disk, or at a loss of power. */
    @ParameterizedTest
    @ValueSource(strings = {"token", "generation-0/storage-secret", "generation-0/ca.key", "generation-0/ca.crt"})
    void aSecretThatWasNeverWrittenIsRefused(String name, @TempDir Path folder) throws IOException {
        Credentials.keptIn(folder, true);
        for (int zeros : new int[] {0, 49}) {
            Files.write(folder.resolve(name), new byte[zeros]);
            assertThatThrownBy(() -> Credentials.keptIn(folder, true)).hasMessageContaining(name);
        }
    }
}
