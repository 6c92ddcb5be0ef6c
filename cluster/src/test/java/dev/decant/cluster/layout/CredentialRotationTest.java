package dev.decant.cluster.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
            assertThat(after.storageSecrets()).contains(before.storageSecret());
            assertThat(before.storageSecrets()).contains(after.storageSecret());
            assertThat(Files.readString(folder.resolve(CertificateAuthority.TRUSTED))
                            .contains(firstAuthority))
                    .isEqualTo(step < 3);
            before = after;
        }

        assertThat(before.storageSecrets()).hasSize(1).doesNotContain(first.storageSecret());
        assertThat(before.token()).isEqualTo(first.token());
    }
}
