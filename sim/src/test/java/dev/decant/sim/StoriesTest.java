package dev.decant.sim;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.story.Story;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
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
        return sideBySide(stories(), file -> play(file, SEEDS));
    }

    /** A different answer is not enough: a check of a promise has to fail. */
    @TestFactory
    @Tag("slow")
    Stream<DynamicTest> eachRuleHasAStoryThatBreaksAPromiseWithoutIt() {
        return sideBySide(SafeguardRemover.names(), rule -> {
            Simulator weakened = SafeguardRemover.without(rule);
            List<Path> files = stories().stream()
                    .filter(it -> read(it).contains(CATCHES + rule + "\n"))
                    .toList();
            assertThat(files).as("stories with the line: " + CATCHES + rule).isNotEmpty();
            for (Path file : files) {
                play(file, 1);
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
                    return dynamicTest(it.toString(), done::join);
                })
                .toList();
        return begun.stream();
    }

    private static void play(Path file, int seeds) {
        // Spares editing stories by hand. Off, since it would accept any change. Turn it on after changing the
        // protocol, and read the difference. Not measured; journal 0072.
        if (Boolean.getBoolean("rewrite")) {
            write(file, SafeguardRemover.all().tell(read(file), 1, null));
        }
        String story = read(file);
        assertThat(story).doesNotContain(Story.BROKEN);
        for (long seed = 1; seed <= seeds; seed++) {
            assertThat(SafeguardRemover.all().tell(story, seed, null))
                    .as("%s, seed %d", file, seed)
                    .isEqualTo(story);
        }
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
