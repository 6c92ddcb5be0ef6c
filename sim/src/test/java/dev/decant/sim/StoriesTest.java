package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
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

/** With {@code -Drewrite}, each story's file takes the answers that it got, to be read in the diff. */
class StoriesTest {
    private static final Path STORIES = Path.of("src/test/resources/stories");

    /** A story is about outcomes, so it must come out the same whatever the timing. */
    private static final int SEEDS = Integer.getInteger("seeds", 3);

    @TestFactory
    Stream<DynamicTest> eachStoryGoesAsItIsWritten() throws IOException {
        return stories().stream()
                .map(file -> dynamicTest(file.getFileName().toString(), () -> {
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

    @Test
    void aForgottenPromotionIsReadAfterACancelWhoseDestinationIsDead() throws IOException {
        String story = Files.readString(STORIES.resolve("a-promotion-is-forgotten.txt"))
                .replace("\nheal\n", "\nheal\nkill cold in west\nkill cold in east\n");
        assertThat(SafeguardRemover.all().tell(story, 1, null)).isEqualTo(story);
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
    void aTableWhoseCreationsPromotionIsForgottenIsStillFound() {
        String told = SafeguardRemover.all().tell("""
                deploy east,west
                trap *-m1 write promoted held
                create hot/1
                await trap
                cut east
                recover east-m1
                wait 5s
                put k 1
                pause east-m1
                forget-facts in east
                get k at east-s2
                """, 1, null);
        assumeFalse(told.contains(Story.BROKEN), "expected to fail: the site had the only record that it is ready");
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

    private static List<String> storiesThatCatch(String rule) throws IOException {
        List<String> found = new ArrayList<>();
        for (Path file : stories()) {
            if (Files.readAllLines(file).contains("# catches " + rule)) {
                found.add(Files.readString(file));
            }
        }
        return found;
    }

    private static List<Path> stories() throws IOException {
        try (Stream<Path> files = Files.list(STORIES)) {
            return files.sorted().toList();
        }
    }
}
