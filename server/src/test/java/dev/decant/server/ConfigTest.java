package dev.decant.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigTest {
    static Config with(String fields) {
        String file = """
                {"name": "api-1", "site": "a", "sites": ["a", "b"], %s
                 "store": {"seeds": ["127.0.0.1:1"], "credentials": {"secrets": ["s"]}}}""";
        return Json.read(file.formatted(fields).getBytes(UTF_8), Config.class);
    }

    @Test
    void byDefaultItListensOnLoopbackAndKnowsNoToken() {
        Config config = with("");
        config.requireRunnable();
        assertThat(config.listenAddress().getAddress().isLoopbackAddress()).isTrue();
        assertThat(config.bootstrapTokenSha256()).isNull();
        assertThat(config.lease()).isEqualTo(Duration.ofSeconds(10));
    }

    @Test
    void beyondLoopbackItNeedsTlsOrTheFlag() {
        Config open = with("\"listen\": \"192.0.2.1:80\",");
        assertThatThrownBy(open::requireRunnable).hasMessageContaining("--allow-plaintext");
        open.withFlags(null, null, true).requireRunnable();
        with("\"listen\": \"192.0.2.1:443\", \"tls\": {\"certificate\": \"c\", \"key\": \"k\"},")
                .requireRunnable();
    }

    @Test
    void aFileForCassandraNamesTheUpgrade(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("config.json"), "{\"site\": \"a\", \"bulk\": true, \"storage\": {}}");
        assertThatThrownBy(() -> Config.read(file)).hasMessageContainingAll("decant upgrade", "0.6.0");
    }

    @Test
    void mistakesAreNamed() {
        assertThatThrownBy(() -> with("\"leese\": \"1s\",")).hasMessageStartingWith("remove \"leese\"");
        assertThatThrownBy(() -> with("\"lease\": 10,")).hasMessageContaining("\"lease\" must be a number with ms");
        assertThatThrownBy(() -> with("\"bootstrapTokenSha256\": \"hunter2\","))
                .hasMessageContaining("64 hex digits")
                .hasMessageNotContaining("hunter2");
    }
}
