package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.node.internals.CommitLogInternals;
import java.nio.file.Path;
import java.util.Map;
import org.apache.cassandra.config.Config;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.config.ParameterizedClass;
import org.apache.cassandra.exceptions.ConfigurationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of the commit log's writers that ignore a short write, only the direct one is patched. */
class CommitLogWriterTest {
    private final Config config = new Config();

    @BeforeEach
    void configure(@TempDir Path dir) {
        config.commitlog_directory = dir.toString();
        DatabaseDescriptor.setConfig(config);
    }

    @Test
    void aCompressedLogIsRefused() {
        config.commitlog_compression = new ParameterizedClass("LZ4Compressor", Map.of());

        assertThatThrownBy(CommitLogInternals::chooseWriter).isInstanceOf(ConfigurationException.class);
    }

    @Test
    void anEncryptedLogIsRefused() {
        config.transparent_data_encryption_options.enabled = true;

        assertThatThrownBy(CommitLogInternals::chooseWriter).isInstanceOf(ConfigurationException.class);
    }
}
