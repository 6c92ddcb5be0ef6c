package dev.decant.operations.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Key;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.port.Digests;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadShareTest {
    @ParameterizedTest(name = "{0} files of {1} bytes, hourly, are all read by {2} points, with at most {3} in one")
    @CsvSource({"8, 8000000, 1, 8", "10000, 8000000, 336, 60", "10000, 100, 10, 1200"})
    void everyFileHasItsTurn(int count, int bytes, int points, int mostInOne) {
        List<SavedFile> files = IntStream.range(0, count)
                .mapToObj(it -> new SavedFile(Digests.of(("file " + it).getBytes(UTF_8)), bytes, Key.of("k"), 0))
                .toList();
        ReadShare share = new ReadShare(new ReadShare.Place(12_345, 0, 0), 0, 0);
        Set<SavedFile> read = new HashSet<>();

        for (int point = 1; point <= points; point++) {
            share.count(files);
            share = new ReadShare(share.end(), 0, Duration.ofHours(point).toMillis() * 1000);
            List<SavedFile> included = files.stream().filter(share::includes).toList();
            assertThat(included).hasSizeLessThanOrEqualTo(mostInOne);
            read.addAll(included);
        }

        assertThat(read).hasSize(count);
    }
}
