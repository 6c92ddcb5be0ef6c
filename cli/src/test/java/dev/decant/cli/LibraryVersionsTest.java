package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.util.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** This module's class path is the one that ships, so it must have what the other modules were tested with. */
class LibraryVersionsTest {
    @Test
    void jacksonAndNettyAreThoseThatThePomNames() throws IOException {
        String pom = Files.readString(Path.of("../pom.xml"));

        assertThat(pom)
                .contains("<jackson.version>" + new JsonFactory().version() + "<")
                .contains("<jackson.version>" + new ObjectMapper().version() + "<");
        assertThat(Version.identify().values())
                .filteredOn(part -> !part.artifactId().contains("tcnative"))
                .isNotEmpty()
                .allSatisfy(part -> assertThat(pom).contains("<netty.version>" + part.artifactVersion() + "<"));
    }
}
