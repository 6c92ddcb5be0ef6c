package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The reviews service of docs/modelling.md, and its backup. */
@ExtendWith(SharedCluster.class)
class ModellingIT {
    @Test
    void thePagesCommandsPrintWhatItSays(LocalCluster cluster, @TempDir Path folder)
            throws IOException, InterruptedException {
        assertThat(ManualPage.play("modelling.md", "modelled", cluster, folder)).isGreaterThan(5);
    }

    @Test
    void aRestoredTableKeepsItsOrderAndIsReportedToFeeds(LocalCluster cluster, @TempDir Path folder) {
        Run.on(cluster, "table create saved-in-order --placement hot --key-separator ::")
                .exits(ExitCode.OK);
        Stream.of("p::2", "q::1", "p::1")
                .forEach(key ->
                        Run.on(cluster, "doc put saved-in-order %s {}", key).exits(ExitCode.OK));
        Run.on(cluster, "backup %s --table saved-in-order", folder).exits(ExitCode.OK);
        Run.on(cluster, "feed create restored --table-prefix back-in-order").exits(ExitCode.OK);
        Run.on(cluster, "restore %s --table saved-in-order --as back-in-order", folder)
                .exits(ExitCode.OK);

        assertThat(Run.on(cluster, "doc list back-in-order p::")
                        .exits(ExitCode.OK)
                        .out())
                .hasLineCount(2)
                .containsSubsequence("p::1", "p::2")
                .isEqualTo(Run.on(cluster, "doc list saved-in-order p::").out());
        assertThat(Run.on(cluster, "feed read restored").exits(ExitCode.OK).out())
                .contains("p::1", "p::2", "q::1");
        assertThat(Run.on(cluster, "feed list").exits(ExitCode.OK).out()).contains("back-in-order*");
        Run.on(cluster, "feed delete restored --yes").exits(ExitCode.OK);
        Run.on(cluster, "feed read restored").exits(ExitCode.REFUSED);
    }
}
