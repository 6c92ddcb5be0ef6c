package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.FAILED;
import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.decant.client.DecantClient;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.Op;
import dev.decant.client.WriteOptions;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The way in of docs/migrating.md. */
@ExtendWith(SharedCluster.class)
class MigrationIT {
    private static final String EAST = "us-east";
    private static final String WEST = "us-west";
    private static final int KEYS = 6_000;
    private static final int WRITERS = 4;

    @TempDir
    private Path folder;

    /** What the old store has, which the application keeps current. */
    private final Map<String, String> truth = new ConcurrentHashMap<>();

    @Test
    void thePagesCommandsPrintWhatItSays(LocalCluster cluster) throws IOException, InterruptedException {
        assertThat(ManualPage.play("migrating.md", "paged", cluster, folder)).isEqualTo(3);
    }

    /** The west imports in a cut, so none of its backfills can have seen the east's writes. The east's own race them, through a move. */
    @Test
    void aTableThatIsBeingWrittenEndsAsTheOldStoreHasIt(LocalCluster cluster) throws IOException {
        create(cluster, "migrated --key-separator / --home " + EAST);
        IntStream.range(0, KEYS).forEach(n -> truth.put(keyOf(n), documentOf(n, "old")));
        Path dump = Files.write(folder.resolve("old.jsonl"), truth.values());
        Documents east = cluster.client(EAST).documents("migrated");
        var isOver = new AtomicBoolean();
        List<CompletableFuture<Integer>> writers;
        cluster.cut(WEST);
        try {
            Random random = new Random(1);
            IntStream.range(0, 200).forEach(n -> write(east, n, random));
            writers = IntStream.range(0, WRITERS)
                    .mapToObj(writer -> inThread(() -> keepWriting(cluster, writer, isOver)))
                    .toList();
            importPart(cluster, dump, "1/3", WEST);
        } finally {
            cluster.heal();
        }
        var move = inThread(() -> Run.on(cluster, "move start migrated --placement cold --shards 4 --wait"));
        var second = inThread(() -> importPart(cluster, dump, "2/3", EAST));
        importPart(cluster, dump, "3/3", WEST);
        second.join();
        move.join().exits(OK);
        isOver.set(true);
        assertThat(writers).allSatisfy(it -> assertThat(it.join()).isPositive());

        Path now = Files.write(folder.resolve("now.jsonl"), truth.values());
        for (String site : cluster.sites()) {
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> Run.on(cluster, "doc diff migrated %s --key {p}/{n} --site " + site, now)
                            .exits(OK));
        }
        assertThat(Run.on(cluster, "doc diff migrated %s --key {p}/{n}", dump)
                        .exits(FAILED)
                        .out())
                .contains("missing p", "different p");
    }

    private static Run importPart(LocalCluster cluster, Path dump, String part, String site) {
        return Run.on(
                        cluster,
                        "doc import migrated %s --if-absent --key {p}/{n} --part " + part + " --site " + site,
                        dump)
                .exits(OK);
    }

    /** Each writer has keys of its own, so that it knows what they must end as. Only the home takes conditions. */
    private int keepWriting(LocalCluster cluster, int writer, AtomicBoolean isOver) {
        Documents table = cluster.client(writer == 0 ? WEST : EAST).documents("migrated");
        Random random = new Random(writer);
        int writes = 0;
        for (; writes == 0 || !isOver.get(); writes++) {
            int n = 200 + WRITERS * random.nextInt((KEYS - 200) / WRITERS) + writer;
            if (writer == 0) {
                writePlainly(table, n, random);
            } else {
                write(table, n, random);
            }
        }
        return writes;
    }

    private void write(Documents table, int n, Random random) {
        String key = keyOf(n);
        if (random.nextInt(3) == 0) {
            writePlainly(table, n, random);
            return;
        }
        String text = documentOf(n, "conditional " + random.nextInt());
        try {
            Document found = table.get(key).execute().orElse(null);
            if (found != null && random.nextBoolean()) {
                table.patch(key, text).execute();
            } else {
                table.put(key, text, found == null ? WriteOptions.ifAbsent() : WriteOptions.ifMatch(found.version()))
                        .execute();
            }
            truth.put(key, text);
        } catch (Refused imported) {
            assertThat(imported.code()).isEqualTo("condition-failed");
            return;
        }
        if (random.nextInt(3) == 0) {
            table.delete(key, WriteOptions.ifMatch("*")).execute();
            truth.remove(key);
        }
    }

    private void writePlainly(Documents table, int n, Random random) {
        if (random.nextBoolean()) {
            table.delete(keyOf(n)).execute();
            truth.remove(keyOf(n));
        } else {
            String text = documentOf(n, "plain " + random.nextInt());
            table.put(keyOf(n), text).execute();
            truth.put(keyOf(n), text);
        }
    }

    @Test
    void aDiffSaysWhenAKeyDiffersOnlyBecauseItsFileRepeatsIt(LocalCluster cluster) throws IOException {
        create(cluster, "repeated");
        Path file = Files.write(
                folder.resolve("repeats.jsonl"), List.of("{\"id\":\"a\",\"n\":1}", "{\"id\":\"a\",\"n\":2}"));
        Run.on(cluster, "doc import repeated %s --key id --if-absent", file).exits(OK);

        assertThat(Run.on(cluster, "doc diff repeated %s --key id", file)
                        .exits(FAILED)
                        .err())
                .contains("The file repeats 1 of the different keys");
    }

    @Test
    void aPartHasTheSameKeysInEveryCommandHoweverItIsCounted(LocalCluster cluster) throws IOException {
        create(cluster, "parted --key-separator /");
        List<String> documents =
                IntStream.range(0, 300).mapToObj(n -> documentOf(n, "")).toList();
        Path file = Files.write(folder.resolve("all.jsonl"), documents);
        long imported = 0;
        for (int part = 0; part < 3; part++) {
            long stored = Run.on(cluster, "doc import parted %s --key {p}/{n} --json --part " + part + "/3", file)
                    .exits(OK)
                    .json()
                    .get("documents")
                    .asLong();
            imported += stored;
            String fromOne = " --part " + (part == 0 ? 3 : part) + "/3";

            assertThat(Run.on(cluster, "doc export parted" + fromOne).exits(OK).out())
                    .hasLineCount((int) stored);
            Run.on(cluster, "doc diff parted %s --key {p}/{n}" + fromOne, file).exits(OK);
        }
        assertThat(imported).isEqualTo(300);
        Stream.of("4/3", "0/0", "1", "-1/3")
                .forEach(wrong ->
                        Run.on(cluster, "doc export parted --part=" + wrong).exits(USAGE));

        Run.on(cluster, "doc put parted %s {}", "two\nlines").exits(OK);
        assertThat(Run.on(cluster, "doc diff parted %s --key {p}/{n}", file)
                        .exits(FAILED)
                        .out())
                .isEqualToIgnoringNewLines("extra \"two\\nlines\"");
        assertThat(Run.on(cluster, "doc diff parted %s --key {p}/{n} --json", file)
                        .json()
                        .toString())
                .isEqualTo("{\"missing\":[],\"extra\":[\"two\\nlines\"],\"different\":[],\"equal\":300}");
    }

    @Test
    void aBackfilledDocumentKeepsItsVersionsInABackupAndACollectionEndsBackfills(LocalCluster cluster)
            throws IOException {
        create(cluster, "filled");
        DecantClient client = cluster.client(EAST);
        Path file = Files.writeString(folder.resolve("twice.csv"), "id,n\na,1\nb,1\na,2\n");
        assertThat(Run.on(cluster, "doc import filled %s --key id --if-absent", file)
                        .exits(OK)
                        .err())
                .contains("Only the first record");
        client.documents("filled").patch("b", "{\"m\":1}").execute();
        Op late = Op.backfill("filled", "c", "{}");
        assertThat(client.batch(List.of(late.ifAbsent(), late.ttl(Duration.ofDays(1))))
                        .execute())
                .extracting(Op.Result::status)
                .containsExactly(400, 400);

        Run.on(cluster, "backup %s --table filled", folder.resolve("saved")).exits(OK);
        Run.on(cluster, "restore %s --table filled --as refilled", folder.resolve("saved"))
                .exits(OK);
        assertThat(Run.on(cluster, "doc export refilled").out().lines())
                .containsExactlyInAnyOrderElementsOf(
                        Run.on(cluster, "doc export filled").out().lines().toList())
                .anyMatch(it -> it.contains("{\"id\":\"a\",\"n\":\"1\"}"));

        Run.on(cluster, "move start filled --collect 1s --wait").exits(OK);
        Op.Result refused = client.batch(List.of(late)).execute().get(0);
        assertThat(refused.status() + " " + refused.code()).isEqualTo("410 deletions-collected");
        assertThat(Run.on(cluster, "doc import filled %s --key id --if-absent", file)
                        .exits(FAILED)
                        .err())
                .contains("may have collected deletions");
    }

    private static void create(LocalCluster cluster, String table) {
        Run.on(cluster, "table create " + table + " --placement hot").exits(OK);
        String name = table.substring(0, (table + " ").indexOf(' '));
        for (String site : cluster.sites()) {
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> Run.on(cluster, "doc export " + name + " --site " + site)
                            .exits(OK));
        }
    }

    private static <T> CompletableFuture<T> inThread(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
    }

    private static String keyOf(int n) {
        return "p" + n % 97 + "/" + n;
    }

    private static String documentOf(int n, String text) {
        return "{\"p\":\"p%d\",\"n\":%d,\"text\":\"%s\"}".formatted(n % 97, n, text);
    }
}
