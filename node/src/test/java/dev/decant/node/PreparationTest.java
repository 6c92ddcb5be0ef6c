package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreparationTest {
    @TempDir
    private Path disk;

    @Test
    void onlyAFileThatCassandraCannotOpenIsSetAside() throws IOException {
        Path table = Files.createDirectories(disk.resolve("data/hot/rows"));
        for (String name : List.of("da-1-bti-Data.db", "da-1-bti-Statistics.db", "da-2-bti-Data.db")) {
            Files.writeString(table.resolve(name), name);
        }

        Preparation.setAsideUnfinishedFiles(disk);

        assertThat(table.toFile().list()).containsExactlyInAnyOrder("da-1-bti-Data.db", "da-1-bti-Statistics.db");
        assertThat(disk.resolve("unreadable/hot/rows/da-2-bti-Data.db")).hasContent("da-2-bti-Data.db");
    }
}
