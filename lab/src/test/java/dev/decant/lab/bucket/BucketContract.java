package dev.decant.lab.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.bucket.BucketConfig;
import dev.decant.bucket.ConfiguredBuckets;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.Bucket.Entry;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What {@link Bucket} promises. Each test has a folder of its own. */
abstract class BucketContract {
    private static final AtomicInteger FOLDERS = new AtomicInteger();

    final String folder = "test-" + FOLDERS.incrementAndGet() + "/";

    abstract Bucket bucket();

    /** One that cannot be used. */
    abstract Bucket broken() throws IOException;

    <T> T await(CompletableFuture<T> call) {
        return call.join();
    }

    private static byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        new Random(count).nextBytes(bytes);
        return bytes;
    }

    @Test
    void anyRangeOfAnObjectComesBackAndOnePastItsEndIsShort() {
        byte[] bytes = bytes(5_000_000);
        await(bucket().put(folder + "a:b/c.d", bytes));
        await(bucket().put(folder + "a:b/c.d", bytes));
        Random random = new Random(1);

        assertThat(await(bucket().get(folder + "a:b/c.d", 0, 256 << 20)).orElseThrow())
                .isEqualTo(bytes);
        for (int i = 0; i < 20; i++) {
            int from = random.nextInt(bytes.length);
            int length = 1 + random.nextInt(1 << random.nextInt(24));
            assertThat(await(bucket().get(folder + "a:b/c.d", from, length)).orElseThrow())
                    .isEqualTo(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + length)));
        }
        assertThat(await(bucket().get(folder + "a:b/c.d", bytes.length + 1, 10)).orElseThrow())
                .isEmpty();
    }

    /** Only a simulated worker may fetch from the simulated bucket. */
    void expectFetchesLikeGets() throws IOException {
        await(bucket().put(folder + "a:b/c.d", bytes(1_000)));
        for (String name : List.of("a:b/c.d", "none")) {
            for (int from : List.of(0, 1, 900, 999, 1_000, 1_001)) {
                assertThat(bucket().fetch(folder + name, from, 100).get().orElse(null))
                        .isEqualTo(await(bucket().get(folder + name, from, 100)).orElse(null));
            }
        }
        assertThatThrownBy(broken().fetch(folder + "a", 0, 1)::get)
                .isInstanceOf(Unavailable.class)
                .hasNoCause()
                .hasMessageNotContaining("Key");
    }

    @Test
    void anObjectThatIsNotThereIsEmptyAndMayBeDeletedAgain() {
        assertThat(await(bucket().get(folder + "a", 0, 1))).isEmpty();
        await(bucket().put(folder + "a", bytes(1)));
        await(bucket().delete(folder + "a"));
        await(bucket().delete(folder + "a"));

        assertThat(await(bucket().get(folder + "a", 0, 1))).isEmpty();
        assertThat(await(bucket().list(folder))).isEmpty();
    }

    @Test
    void withoutVersioningThereAreNoOldVersionsAndDeletingThemHarmsNoObject() {
        Stream.of("a", "a", "b").forEach(it -> await(bucket().put(folder + it, bytes(3))));
        await(bucket().delete(folder + "b"));

        assertThat(await(bucket().hasOldVersions(folder))).isFalse();
        await(bucket().deleteOldVersions(folder));
        assertThat(await(bucket().list(folder))).containsExactly(new Entry("a", 3));
    }

    @Test
    void aListHasWhatLiesDirectlyInTheFolder() {
        Stream.of("b", "a/x", "a/y/z", "c").forEach(it -> await(bucket().put(folder + it, bytes(3))));
        await(bucket().put(folder.replace("/", "x/") + "beside", bytes(3)));

        assertThat(await(bucket().list(folder)))
                .containsExactly(new Entry("a/", 0), new Entry("b", 3), new Entry("c", 3));
        assertThat(await(bucket().list(folder + "none/"))).isEmpty();
    }

    @Test
    void aListGoesOnPastAStoresPageOfAThousand() {
        List<String> names =
                IntStream.range(0, 1_010).mapToObj("%04d"::formatted).toList();
        for (int from = 0; from < names.size(); from += 10) {
            await(Async.map(names.subList(from, from + 10), it -> bucket().put(folder + it, bytes(1))));
        }

        assertThat(await(bucket().list(folder))).extracting(Entry::name).isEqualTo(names);
    }

    @Test
    void anOutageIsNeverAnAbsentObject() throws IOException {
        expectUnavailable(broken(), "bucket main");
    }

    void expectUnavailable(Bucket bucket, String words, String... never) {
        Stream.<Supplier<CompletableFuture<?>>>of(
                        () -> bucket.get(folder + "a", 0, 1),
                        () -> bucket.put(folder + "a", bytes(1)),
                        () -> bucket.list(folder),
                        () -> bucket.hasOldVersions(folder),
                        () -> bucket.delete(folder + "a"))
                .forEach(call -> assertThatThrownBy(() -> await(call.get()))
                        .cause()
                        .isInstanceOf(Unavailable.class)
                        .hasMessageContaining(words)
                        .hasNoCause()
                        .matches(it -> Stream.of(never).noneMatch(it.getMessage()::contains)));
    }

    static Bucket open(BucketConfig config) {
        return ConfiguredBuckets.open(Map.of("main", config), Runnable::run).named("main");
    }
}
