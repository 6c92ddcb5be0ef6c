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
