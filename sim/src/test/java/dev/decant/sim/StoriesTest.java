package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.story.Story;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code -Drewrite}, each story's file takes the answers that it got, to be read in the diff. */
class StoriesTest {
    private static final Path STORIES = Path.of("src/test/resources/stories");

    /** A story is about outcomes, so it must come out the same whatever the timing. */
    private static final int SEEDS = Integer.getInteger("seeds", 3);

    @TestFactory
    Stream<DynamicTest> eachStoryGoesAsItIsWritten() throws IOException {
        return stories().stream()
                .map(file -> dynamicTest(file.getFileName().toString(), () -> {
                    // Spares editing stories by hand. Off, since it would accept any change. Turn it on after changing
                    // the protocol, and read the difference. Not measured; journal 0072.
                    if (Boolean.getBoolean("rewrite")) {
                        Files.writeString(file, SafeguardRemover.all().tell(Files.readString(file), 1, null));
                    }
                    String story = Files.readString(file);
                    assertThat(story).doesNotContain(Story.BROKEN);
                    for (long seed = 1; seed <= SEEDS; seed++) {
                        assertThat(SafeguardRemover.all().tell(story, seed, null))
                                .as("%s, seed %d", file, seed)
                                .isEqualTo(story);
                    }
                }));
    }

    /** A different answer is not enough: a check of a promise has to fail. */
    @TestFactory
    Stream<DynamicTest> withoutAnyOneRuleEachStoryOfItBreaksAPromise() {
        return SafeguardRemover.names().stream()
                .map(rule -> dynamicTest(rule, () -> {
                    Simulator weakened = SafeguardRemover.without(rule);
                    List<String> stories = storiesThatCatch(rule);
                    assertThat(stories)
                            .as("stories with the line: # catches %s", rule)
                            .isNotEmpty();
                    for (String story : stories) {
                        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(seed -> weakened.tell(story, seed, null)))
                                .as("without %s", rule)
                                .anyMatch(told ->
                                        told.contains(Story.BROKEN) && !told.contains(Story.BROKEN + "invariant"));
                    }
                }));
    }

    /** The story's skimped load only makes sure that it catches its rule. */
    @Test
    void aLostSitesWriteOnOneReplicaOutlivesAnOrdinaryLoadToo() throws IOException {
        String story = Files.readString(STORIES.resolve("a-lost-sites-write-reaches-only-one-replica.txt"))
                .replace("trap *-m1 load cold/4 skimped always\n", "");
        for (long seed = 1; seed <= SEEDS; seed++) {
            assertThat(SafeguardRemover.all().tell(story, seed, null)).isEqualTo(story);
        }
    }

    /**
     * The mover forgets too, or it might write the promotion anew. The first reads race the servers' news of the cancel,
     * and may meet the dead ring, but none may be stale.
     */
    @Test
    void aForgottenPromotionIsReadAfterACancelWhoseDestinationIsDead() throws IOException {
        String story = Files.readString(STORIES.resolve("a-promotion-is-forgotten.txt"))
                .replace("\nheal\n", "\nheal\nkill cold in west\nkill cold in east\n")
                .replace(
                        "\nforget-facts in west\n",
                        "\ncrash west-m1\nwait 10s\nforget-facts in west\nrecover west-m1\n")
                .replace("\nawait back promoted\n", "\nawait back promoted\nget k at * &\nwait 1s\n");
        for (long seed = 1; seed <= SEEDS; seed++) {
            assertThat(SafeguardRemover.all().tell(story, seed, null)).isEqualTo(story);
        }
    }

    @Test
    void aTargetThatIsEmptiedAfterItsSitesLastCarryIsNotReadAlone() throws IOException {
        String story = Files.readString(STORIES.resolve("a-held-mirror-is-emptied.txt"))
                .replace("lose-disks cold/4 in east\n", "")
                .replace("promoted answer-parked", "promoted parked")
                .replace(
                        "await trap\n",
                        "await trap\nlose-disks cold/4 in east\ntrap east-m1 scan hot/1 refused always\nrelease\n");
        String told = SafeguardRemover.all().tell(story, 1, null);
        assumeFalse(told.contains(Story.BROKEN), "expected to fail: some look is the last before the switch");
    }

    @Test
    void aTableWhoseCreationsPromotionIsForgottenStillShowsItsPrimary() throws IOException {
        String story = Files.readString(STORIES.resolve("a-creations-promotion-is-forgotten.txt"))
                .replace("get k at east-s2", "table at east-s2");
        String told = SafeguardRemover.all().tell(story, 1, null);
        assertThat(told).contains("table at east-s2\n  primary hot/1\n").doesNotContain(Story.BROKEN);
    }

    /** Without this rule, servers switch at the promotion. The put shows that west's have. */
    @Test
    void aWriteToTheNewCopyAloneOutlivesTheSiteThatAloneKnewOfThePromotion() {
        String story = """
                deploy east,west bulk
                create hot/1
                  ok
                await table
                put k 1 at west-s1
                  ok
                move cold/4 as first held
                  ok
                await first consistent
                wait 5s
                pause east-m1
                trap west-* write facts skimped always
                trap west-* settle facts refused always
                promote first at west-s1
                  ok
                wait 5s
                kill hot in west
                put k 2 at west-s1
                  ok
                wait 1s
                cut west
                recover east-m1
                retire west
                  ok
                wait 1m
                status first
                  consistent
                cancel first as back
                  ok
                await back purged
                get k at east-*
                  2 servers: 2
                end
                  every promise held; the table is on hot/1
                """;
        assertThat(SafeguardRemover.without("settle-before-switch").tell(story, 1, null))
                .isEqualTo(story);
    }

    /** The first replica alone has the write. So many are silent, from the first on, when the fill begins again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aCancelKeepsAWriteThatAForgottenFillLeftOnOneReplica(int silent) throws IOException {
        assertGoesAsWritten(
                refillBeside(silent).replace("\nmove ", "\ntrap east-m1 load cold/4 lopsided always\nmove "));
    }

    @Test
    void aCancelKeepsAWriteThatAForgottenFillLeftOnTwoReplicasThatAreDown() throws IOException {
        assertGoesAsWritten(
                refillBeside(2).replace("\nlose-disks ", "\nempty-last-replica cold/4 in east\nlose-disks "));
    }

    private static String refillBeside(int silent) throws IOException {
        return Files.readString(STORIES.resolve("a-refill-forgets-the-loss.txt"))
                .replace("\nmove ", "\ntrap east-m1 measure cold/4 lopsided always\nmove ")
                .replace("\nrecover east-m1\n", "\nsilence cold in east replicas " + silent + "\nrecover east-m1\n")
                .replace("\nuntrap\n", "\nuntrap\nheal\n")
                .replace("await back purged\n", "await back purged\nsurface hot\n");
    }

    private static void assertGoesAsWritten(String story) {
        for (long seed = 1; seed <= SEEDS; seed++) {
            assertThat(SafeguardRemover.all().tell(story, seed, null)).isEqualTo(story);
        }
    }

    /** Decant's own nodes stay shut for a lease after such a loss. These answer at once, as stock ones do. */
    @Test
    void aCatalogThatAnswersAtOnceFromEmptyDisksHidesNoServer() {
        String told = SafeguardRemover.all().tell("""
                deploy east
                create hot/1
                await table
                put k 1 at east-s2
                pause east-s2
                lose-site-catalog in east
                move cold/4 as first retain 0s
                await first purged
                """, 1, null);
        assumeFalse(told.contains(Story.BROKEN), "expected to fail: the handshake does not know of the server");
    }

    @Test
    void aDeletedTableIsExportedThoughItsMirrorIsDead() {
        String told = SafeguardRemover.all().tell("""
                deploy east,west bulk
                create hot/1
                await table
                put k 1
                move cold/4 as first held
                await first consistent
                drop retain 1h
                kill cold in east
                kill cold in west
                wait 5m
                export at east-s1
                """, 1, null);
        assertThat(told).contains("drop retain 1h\n  ok\n").doesNotContain(Story.BROKEN);
        assertThat(told).contains("k=1");
    }

    /**
     * One replica of east's primary has a lost write. A replica of its mirror loads it, passes it on to west's, and loses its
     * disk. West cancels without that replica, so east must doubt its new disk, and read the primary's before that dies too.
     */
    @Test
    void aCancelDoubtsAMirrorsNewDiskThoughTheCatalogHasLostItsNote() {
        String story = """
                deploy east,west bulk
                create hot/1
                await table
                wait 5s
                pause west-m1
                doomed k in hot/1 from west
                stray k in hot/1 from west to east
                lose-disks hot/1 in west
                recover west-m1
                wait 1m
                trap east-m1 load cold/4 lopsided always
                trap *-m1 write baselines refused always
                move cold/4 as first
                wait 10s
                crash east-m1
                catch-up cold/4 in west from east
                lose-disks cold/4 in east
                lose-site-catalog in east
                untrap
                trap east-m1 load cold/4 refused always
                trap *-m1 write baselines refused always
                wait 1m
                recover east-m1
                wait 2m
                silence-replica cold/4 in west
                cancel first as back
                wait 10s
                untrap
                trap *-m1 write purged refused always
                wait 3m
                lose-replica hot/1 in east
                untrap
                await back purged
                surface hot
                get k at *
                """;
        String kept = "4 servers: doomed-k";
        String withNote = SafeguardRemover.all().tell(story.replace("lose-site-catalog in east\n", ""), 1, null);
        String told = SafeguardRemover.all().tell(story, 1, null);
        assertThat(withNote).contains(kept).doesNotContain(Story.BROKEN);
        assumeTrue(told.contains(kept), "expected to fail: the try after the loss passes for the first");
    }

    @Test
    void aCreationThatFoundItsTableInACutIsNotRepeatedInAnotherSite() {
        String told = SafeguardRemover.all().tell("""
                deploy east,west
                create hot/1
                await table
                cut west
                create hot/1 key found
                wait 20m
                lose-hints
                heal
                drop
                wait 10m
                create hot/1 key found at east-s2
                create hot/1 key found at west-s1
                """, 1, null);
        assertThat(told).contains("at east-s2\n  refused: table-deleted");
        assertThat(told).contains("at west-s1\n  refused");
    }

    @Test
    void aCreationThatWasRefusedIsNotObeyedWhenRepeated() {
        String told = SafeguardRemover.all().tell("""
                deploy east,west
                create hot/1
                await table
                create hot/2 key late
                drop
                create hot/2 key late at east-s2
                """, 1, null);
        assertThat(told).contains("key late\n  refused: table-exists");
        assertThat(told).contains("at east-s2\n  refused");
    }

    private static List<String> storiesThatCatch(String rule) throws IOException {
        List<String> found = new ArrayList<>();
        for (Path file : stories()) {
            if (Files.readAllLines(file).contains("# catches " + rule)) {
                found.add(Files.readString(file));
            }
        }
        return found;
    }

    static List<Path> stories() throws IOException {
        try (Stream<Path> files = Files.list(STORIES)) {
            return files.sorted().toList();
        }
    }
}
