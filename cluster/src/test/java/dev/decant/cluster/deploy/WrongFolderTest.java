package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterCommand;
import dev.decant.cluster.layout.CredentialRotation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class WrongFolderTest {
    private static final String TOPOLOGY = "../deploy/topology/small.yaml";

    @TempDir
    Path dir;

    @Test
    void aRotationInAMistypedFolderFails() {
        assertThat(run(new DeployCommand(), "rotate", TOPOLOGY, "--out", dir + "/typo"))
                .isNotZero();
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aRotationThatWasCutShortIsFinishedAndSkipsNoStep() throws IOException {
        run(new DeployCommand(), "render", TOPOLOGY, "--out", dir.toString());
        CredentialRotation.advance(dir.resolve("secrets"));

        for (String steps : List.of("1", "2")) {
            assertThat(run(new DeployCommand(), "rotate", TOPOLOGY, "--out", dir.toString()))
                    .isZero();
            assertThat(dir.resolve("secrets/rotation-steps")).hasContent(steps);
        }
    }

    @Test
    void aRotationThatFinishesAnEarlierOneCannotFailOnceItsStepCountsAsRendered() throws IOException {
        Path topology = Files.copy(Path.of(TOPOLOGY), dir.resolve("topology.yaml"));
        Path out = dir.resolve("out");
        run(new DeployCommand(), "render", topology.toString(), "--out", out.toString());
        CredentialRotation.advance(out.resolve("secrets"));
        StringWriter said = new StringWriter() {
            @Override
            public void write(String text, int from, int length) {
                // The first words follow the first render. Any further one would fail.
                assertThat(topology.toFile().delete() || !Files.exists(topology))
                        .isTrue();
                super.write(text, from, length);
            }
        };

        int exit =
                run(new PrintWriter(said), new DeployCommand(), "rotate", topology.toString(), "--out", out.toString());

        assertThat(exit).isZero();
        assertThat(said.toString()).contains("step 1 of 3");
    }

    @Test
    void noVerbForLocalClustersPretendsToActOnRealHosts() {
        assertThat(run(new DeployCommand(), "render", TOPOLOGY, "--out", dir.toString()))
                .isZero();

        for (String verb : new String[] {"down", "heal", "status"}) {
            assertThat(run(new ClusterCommand(), verb, "--dir", dir.toString())).isNotZero();
        }
    }

    private static int run(Object command, String... words) {
        return run(new PrintWriter(Writer.nullWriter()), command, words);
    }

    private static int run(PrintWriter out, Object command, String... words) {
        return new CommandLine(command)
                .registerConverter(Duration.class, Duration::parse)
                .setOut(out)
                .setErr(new PrintWriter(Writer.nullWriter()))
                .execute(words);
    }
}
