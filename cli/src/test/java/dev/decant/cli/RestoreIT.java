package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.FAILED;
import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.REFUSED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.client.DecantClient;
import dev.decant.client.Document;
import dev.decant.client.Op;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores that are stopped, repeated, or short of room. */
@ExtendWith(SharedCluster.class)
@Timeout(300)
class RestoreIT {
    private static final int PAGE_BYTES = 4096;
    private static final String RESTORE = "restore %s --table r:saved --as r:restored --placement cold";

    private final LocalCluster cluster;
    private final DecantClient client;

    @TempDir
    private Path folder;

    RestoreIT(LocalCluster cluster) {
        this.cluster = cluster;
        this.client = cluster.client("us-east");
    }

    @BeforeEach
    void createATable() {
        decant("table create r:saved --placement hot --shards 1").exits(OK);
        client.documents("r:saved").put("k", "{}").execute();
    }

    @AfterEach
    void deleteTheTables() {
        client.tables()
                .list("r:")
                .forEach(it -> client.tables().delete(it, Duration.ofHours(1)).execute());
    }

    @Test
    void aWriteGoesAboveTheBackupOfAClockThatWasAheadEvenAfterAMove() {
        String saved = giveTheKey("01" + "0".repeat(30));
        backUpAndRestore();
        moveUntilTheCreationIsPruned();

        assertThat(client.documents("r:restored").put("other", "{}").execute()).isGreaterThan(saved);
    }

    @Test
    void aVersionAboveTheGreatestThatAnOperatorMayGiveIsRestored() {
        giveTheKey("0" + "f".repeat(31));
        String saved = client.documents("r:saved").put("k", "{}").execute();
        backUpAndRestore();

        assertThat(documentsOf("r:restored")).extracting(Document::version).containsExactly(saved);
        assertThat(client.documents("r:restored").put("other", "{}").execute()).isGreaterThan(saved);
    }

    @Test
    void aRepeatAfterTheEndSucceedsOnlyIfTheTableIsAsInTheBackup() {
        backUpAndRestore();
        assertThat(decant(RESTORE, folder).exits(OK).out()).contains("copied 0 documents");

        client.documents("r:restored").put("other", "{}").execute();
        assertThat(decant(RESTORE, folder).exits(REFUSED).err()).contains("differs from the backup");
    }

    @Test
    void aRestoreThatStoppedAsItSentItsCreationGoesOnThoughTheTableHasMoved() throws IOException {
        // So great a version is taken only while the floor is known.
        giveTheKey("0" + "f".repeat(31));
        client.documents("r:saved").put("k", "{}").execute();
        backUpAndRestore();
        moveUntilTheCreationIsPruned();
        keepProgressLines(1);

        assertThat(decant(RESTORE, folder).exits(OK).out()).contains("copied 1 document");
    }

    @Test
    void aReadersBackupKeepsADocumentsExpiry() {
        String reader = client.tokens()
                .create("archivist", "reader", "", null)
                .execute()
                .token();
        List<ClusterProcess> movers = cluster.processes(ClusterProcess.Role.MOVER);
        // Movers delete what is due, so the backup has the document however long it takes.
        movers.forEach(it -> cluster.pause(it.name()));
        try {
            decant("doc put r:saved brief {} --ttl 1s").exits(OK);
            decant("backup %s --table r:saved --token " + reader, folder).exits(OK);
        } finally {
            movers.forEach(it -> cluster.resume(it.name()));
        }

        assertThat(decant(RESTORE, folder).exits(OK).out()).contains("copied 2 documents");
        await().atMost(Duration.ofMinutes(3))
                .untilAsserted(() -> assertThat(documentsOf("r:restored"))
                        .extracting(Document::key)
                        .containsExactly("k"));
    }

    @Test
    void aCreationIsSentOnlyOnceItIsNoted() {
        decant("backup %s --table r:saved", folder).exits(OK);

        Run run = decant(RESTORE + " --progress %s/missing/progress", folder);

        assertThat(run.exit()).isNotZero();
        assertThat(client.tables().list("r:restored")).isEmpty();
    }

    @Test
    void inAnotherSiteEveryPartIsSentAgain() throws IOException {
        backUpAndRestore();
        // As if it had stopped after its last part, which another site may lack.
        keepProgressLines(2);
        assertThat(decant(RESTORE, folder).exits(OK).out()).contains("copied 0 documents");
        keepProgressLines(2);

        assertThat(decant(RESTORE + " --site us-west", folder).exits(OK).out()).contains("copied 1 document");
    }

    /** The disk grows a page at a time, so every write of the commands finds it full once. */
    @Test
    void onAFullDiskBackupsAndExportsFailUntilThereIsRoomAndThenLackNothing() throws Exception {
        decant("table create r:saved2 --placement hot --shards 1").exits(OK);
        byte[] noise = new byte[PAGE_BYTES];
        for (String table : List.of("r:saved", "r:saved2")) {
            new Random(table.hashCode()).nextBytes(noise);
            client.documents(table)
                    .put("noise", "{\"n\":\"" + HexFormat.of().formatHex(noise) + "\"}")
                    .execute();
        }
        assumeTrue(succeeds("mount -t tmpfs -o nr_blocks=1 tmpfs " + folder), "mounting needs root");
        try {
            Files.write(folder.resolve("filler"), noise);
            Path backup = folder.resolve("backup");
            Path export = folder.resolve("export");
            growUntilItSucceeds(
                    "backup %s --prefix r:",
                    backup, () -> decant("restore %s --check", backup).exits(REFUSED));
            growUntilItSucceeds(
                    "doc export r:saved %s", export, () -> assertThat(export).doesNotExist());
            growUntilItSucceeds("restore %s --table r:saved2 --as r:restored2", backup, () -> {});
            growUntilItSucceeds(RESTORE, backup, () -> {});

            assertThat(documentsOf("r:restored")).isEqualTo(documentsOf("r:saved"));
            assertThat(documentsOf("r:restored2")).isEqualTo(documentsOf("r:saved2"));
            assertThat(Files.readString(export))
                    .hasLineCount(2)
                    .isEqualTo(decant("doc export r:saved").out());
            assertThat(folder).isDirectoryNotContaining("glob:**.partial");
            assertThat(backup).isDirectoryNotContaining("glob:**.partial");
        } finally {
            assertThat(succeeds("umount " + folder)).isTrue();
        }
    }

    @Test
    void anExportToAFullStandardOutputFails() throws Exception {
        ProcessBuilder command = new ProcessBuilder(
                        "../decant",
                        "doc",
                        "export",
                        "r:saved",
                        "--dir",
                        cluster.dir().toString())
                .redirectOutput(new File("/dev/full"));
        // Or the script would start a second build, under the one that runs this test.
        command.environment().put("DECANT_BUILT", "1");
        Process export = command.start();

        assertThat(export.getErrorStream()).asString(UTF_8).contains("cannot write");
        assertThat(export.waitFor()).isEqualTo(FAILED.code());
    }

    private void growUntilItSucceeds(String command, Path path, Runnable afterEachFailure) throws Exception {
        for (Run run = decant(command, path); run.exit() != OK.code(); run = decant(command, path)) {
            assertThat(run.exits(FAILED).err()).contains("No space left");
            afterEachFailure.run();
            long pages = Files.getFileStore(folder).getTotalSpace() / PAGE_BYTES;
            assertThat(succeeds("mount -o remount,nr_blocks=" + (pages + 1) + " " + folder))
                    .isTrue();
        }
    }

    private static boolean succeeds(String command) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", command).start().waitFor() == 0;
    }

    private String giveTheKey(String version) {
        assertThat(client.batch(List.of(Op.restore("r:saved", new Document("k", version, "\"{}\""))))
                        .execute())
                .allMatch(Op.Result::succeeded);
        return version;
    }

    private void backUpAndRestore() {
        decant("backup %s --table r:saved", folder).exits(OK);
        decant(RESTORE, folder).exits(OK);
        assertThat(client.tables().get("r:restored").execute().primary().placement())
                .isEqualTo("cold");
    }

    private void moveUntilTheCreationIsPruned() {
        decant("move start r:restored --shards 2 --retain 0s").exits(OK);
        decant("move watch r:restored --until purged").exits(OK);
    }

    private void keepProgressLines(int lines) throws IOException {
        Path progress = folder.resolve("restores");
        Files.write(progress, Files.readAllLines(progress).subList(0, lines));
    }

    private List<Document> documentsOf(String table) {
        return client.documents(table).scanExact(0, 1).stream().toList();
    }

    private Run decant(String command, Object... value) {
        return Run.on(cluster, command, value);
    }
}
