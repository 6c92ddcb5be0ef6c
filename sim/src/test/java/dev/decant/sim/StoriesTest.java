package dev.decant.sim;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.check.RarePaths;
import dev.decant.sim.story.Story;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** With {@code -Drewrite}, each story's file takes the answers that it got, to be read in the diff. */
class StoriesTest {
    private static final Path STORIES = Path.of("src/test/resources/stories");
    private static final String CATCHES = "# catches ";

    /** {@code -Dstories=feed,retire} plays only the stories whose names contain one of these words. */
    private static final Pattern CHOSEN =
            Pattern.compile(System.getProperty("stories", "").replace(',', '|'));

    /** A story is about outcomes, so it must come out the same whatever the timing. */
    private static final int SEEDS = Integer.getInteger("seeds", 3);

    /** Without its rule, a story may still need two calls to come in a certain order. */
    private static final int TRIES_TO_BREAK = 40;

    private final ExecutorService threads =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());

    @AfterEach
    void endThreads() {
        threads.shutdownNow();
    }

    @TestFactory
    @Tag("slow")
    Stream<DynamicTest> eachStoryGoesAsItIsWritten() {
        List<Path> chosen = stories().stream().filter(StoriesTest::isChosen).toList();
        assertThat(chosen).as("stories whose names match " + CHOSEN).isNotEmpty();
        Set<String> untaken = new ConcurrentSkipListSet<>(RarePaths.all());
        Stream<DynamicTest> played = sideBySide(chosen, file -> untaken.removeAll(play(file)));
        // The tests above wait for their stories in turn, so all have ended when this one runs.
        DynamicTest last = dynamicTest(
                "each rare path is taken by a story",
                () -> assertThat(untaken)
                        .as("rare paths that no story takes with all of its seeds")
                        .isEmpty());
        return chosen.equals(stories()) ? Stream.concat(played, Stream.of(last)) : played;
    }

    /** A different answer is not enough: a check of a promise has to fail, which the test above shows to hold with the rule. */
    @TestFactory
    @Tag("slow")
    Stream<DynamicTest> eachRuleHasAStoryThatBreaksAPromiseWithoutIt() {
        return sideBySide(SafeguardRemover.names(), rule -> {
            Simulator weakened = SafeguardRemover.without(rule);
            List<Path> files = stories().stream()
                    .filter(it -> read(it).contains(CATCHES + rule + "\n"))
                    .toList();
            assertThat(files).as("stories with the line: " + CATCHES + rule).isNotEmpty();
            for (Path file : files.stream().filter(StoriesTest::isChosen).toList()) {
                boolean breaks = LongStream.rangeClosed(1, TRIES_TO_BREAK)
                        .mapToObj(seed -> weakened.tell(read(file), seed, null))
                        .anyMatch(told -> told.contains(Story.BROKEN) && !told.contains(Story.BROKEN + "invariant"));
                assertThat(breaks)
                        .as("%s breaks a promise without %s", file, rule)
                        .isTrue();
            }
        });
    }

    private <T> Stream<DynamicTest> sideBySide(List<T> cases, Consumer<T> test) {
        List<DynamicTest> begun = cases.stream()
                .map(it -> {
                    CompletableFuture<Void> done = runAsync(() -> test.accept(it), threads);
                    return dynamicTest(it.toString(), () -> await(it, done));
                })
                .toList();
        return begun.stream();
    }

    /** Maven's closing lines give a dynamic test only by its number, and cut short what is not a failed assertion. */
    private static void await(Object name, CompletableFuture<Void> done) {
        try {
            done.join();
        } catch (CompletionException e) {
            throw new AssertionError(name + ": " + e.getCause(), e.getCause());
        }
    }

    /** Gives the rare paths that the story took with every seed, and so not by luck. */
    private static List<String> play(Path file) {
        // Spares editing stories by hand. Off, since it would accept any change. Turn it on after changing the
        // protocol, and read the difference. Not measured; journal 0072.
        if (Boolean.getBoolean("rewrite")) {
            write(file, SafeguardRemover.all().tell(read(file), 1, null));
        }
        String story = read(file);
        assertThat(story).doesNotContain(Story.BROKEN);
        List<String> always = new ArrayList<>(RarePaths.all());
        for (long seed = 1; seed <= SEEDS; seed++) {
            Story telling = new Story(seed, null);
            String told = telling.tell(story);
            if (!told.equals(story)) {
                fail("%s. Replay: ./decant lab sim --story sim/%s --seeds %d", difference(story, told), file, seed);
            }
            always.retainAll(telling.pathsTaken());
        }
        return always;
    }

    private static String difference(String story, String told) {
        String[] written = (story + "(the end)").split("\n", -1);
        String[] heard = (told + "(the end)").split("\n", -1);
        int line = Math.min(Arrays.mismatch(written, heard), Math.min(written.length, heard.length) - 1);
        String broken = told.contains(Story.BROKEN) ? ", and then" + told.substring(told.indexOf(Story.BROKEN)) : "";
        return "line %d is \"%s\" in place of \"%s\"%s"
                .formatted(
                        line + 1,
                        heard[line].strip(),
                        written[line].strip(),
                        heard[line].startsWith(Story.BROKEN) ? "" : broken.stripTrailing());
    }

    private static boolean isChosen(Path file) {
        return CHOSEN.matcher(file.getFileName().toString()).find();
    }

    private static List<Path> stories() {
        try (Stream<Path> files = Files.list(STORIES)) {
            return files.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void write(Path file, String story) {
        try {
            Files.writeString(file, story);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
