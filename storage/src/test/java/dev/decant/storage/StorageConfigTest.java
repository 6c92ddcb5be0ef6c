package dev.decant.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.catalog.StoreAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageConfigTest {
    private static final String LEAST = """
            "name": "n1", "site": "a", "ring": "hot", "address": "127.0.0.1:7000", "http": "127.0.0.1:7080",
            "data": "data", "credentials": {"secrets": ["open sesame"]}""";

    @TempDir
    Path folder;

    @Test
    void anIdWithItsHighestBitSetIsReadAndNoSecretIsShown() throws IOException {
        StorageConfig config = read("\"cluster\": \"fffffffffffffffe\"");
        assertThat(config.access()).isEqualTo(new StoreAccess("a", List.of(), -2, Duration.ofSeconds(10)));
        assertThat(config.toString()).doesNotContain("sesame");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "cluster": "none"   | hex digits
            "seeds": ["a-host"] | each seed as HOST:PORT
            "lease": "10ms"     | at least 1s
            "cacheMiB": 1       | at least 32
            "cache": 64         | remove "cache"
            """)
    void aMistakeIsNamedWithItsFile(String field, String advice) {
        assertThatThrownBy(() -> read(field)).hasMessageContainingAll("node.json", advice);
    }

    private StorageConfig read(String field) throws IOException {
        return StorageConfig.read(Files.writeString(folder.resolve("node.json"), "{" + LEAST + ", " + field + "}"));
    }
}
