package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionCheckTest {
    @TempDir
    private Path disk;

    @Test
    void aNodeStartsOnTheCassandraThatItIsBuiltWithAndOnItsOwnDisk() throws IOException {
        for (int start = 0; start < 2; start++) {
            VersionCheck.require(VersionCheck.cassandraVersion(), disk);
            VersionCheck.mark(disk);
        }
        assertThat(disk.resolve("decant-format-2")).exists();
    }

    @Test
    void itRefusesAnyOtherCassandra() {
        assertThatThrownBy(() -> VersionCheck.require("5.0.99", disk))
                .hasMessageContaining("not tested with the internals of Cassandra 5.0.99");
    }

    @Test
    void itRefusesTheDiskOfALaterRelease() throws IOException {
        VersionCheck.mark(disk);
        Files.createFile(disk.resolve("decant-format-3"));

        assertThatThrownBy(() -> VersionCheck.require(VersionCheck.cassandraVersion(), disk))
                .hasMessageContaining("is marked decant-format-3");
    }
}
