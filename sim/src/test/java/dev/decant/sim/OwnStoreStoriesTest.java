package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.campaign.StoreKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** The stories that were written for the model of Cassandra give the same answers on real nodes, unless they say why not. */
class OwnStoreStoriesTest {
    private static final Pattern NEEDS_CASSANDRA = Pattern.compile(
            "(?m)^(# only on Cassandra: |deploy .* (own|page-bytes)"
                    + "|lose-replica|silence|catch-up|empty-last|lose-site-catalog|stray|doomed|slow-store|overflow|spoil"
                    + "|trap \\S+ (load|compare|room|peek|mark|purge|measure|fence|tell|(gather|settle) \\S+/|\\S+ baselines))");

    @TestFactory
    @Tag("slow")
    Stream<DynamicTest> eachGoesAsItIsWritten() throws IOException {
        Stream.Builder<DynamicTest> tests = Stream.builder();
        for (Path file : StoriesTest.stories()) {
            String written = Files.readString(file);
            if (!NEEDS_CASSANDRA.matcher(written).find()) {
                // Real nodes are never idle, and forget an erasure within this time too.
                String story = StoreKind.OWN.adapt(written).replace("wait 3d", "wait 40m");
                tests.add(dynamicTest(
                        file.getFileName().toString(),
                        () -> assertThat(SafeguardRemover.all().tell(story, 1, null))
                                .as("%s", file)
                                .isEqualTo(story)));
            }
        }
        return tests.build();
    }
}
