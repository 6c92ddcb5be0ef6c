package dev.decant.bucket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.DamagedObject;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An S3 store that gives whatever bytes a test wants, and then closes the connection. */
class MisbehavingStoreTest {
    private static final String WHOLE = "<IsTruncated>false</IsTruncated>";

    private ServerSocket listener;
    private Bucket bucket;

    /** From the head of a request. */
    private volatile UnaryOperator<String> answers = request -> "";

    @BeforeEach
    void start() throws IOException {
        listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
        Thread thread = new Thread(this::serve);
        thread.setDaemon(true);
        thread.start();
        bucket = open(Duration.ofSeconds(60));
    }

    private Bucket open(Duration timeout) {
        String endpoint = "http://127.0.0.1:" + listener.getLocalPort();
        BucketConfig config = new BucketConfig(null, endpoint, "decant", null, "a", "s", timeout);
        return ConfiguredBuckets.open(Map.of("main", config), Runnable::run).named("main");
    }

    @AfterEach
    void stop() throws IOException {
        listener.close();
    }

    private void serve() {
        while (!listener.isClosed()) {
            try (Socket caller = listener.accept()) {
                BufferedReader in = new BufferedReader(new InputStreamReader(caller.getInputStream(), ISO_8859_1));
                String request = String.join(
                        "\n", in.lines().takeWhile(it -> !it.isEmpty()).toList());
                caller.getOutputStream().write(answers.apply(request).getBytes(ISO_8859_1));
            } catch (IOException ended) {
                // The caller has gone, or the test is over.
            }
        }
    }

    private static String answer(int status, String headers, String body) {
        return "HTTP/1.1 " + status + " X\r\nConnection: close\r\n" + headers + "Content-Length: " + body.length()
                + "\r\n\r\n" + body;
    }

    private static String page(String content) {
        return answer(200, "", "<ListBucketResult>" + content + "</ListBucketResult>");
    }

    private static String object(String name, String storageClass) {
        return "<Contents><Key>" + name + "</Key><Size>3</Size><StorageClass>" + storageClass
                + "</StorageClass></Contents>";
    }

    private static String more(Object token) {
        return "<IsTruncated>true</IsTruncated><NextContinuationToken>" + token + "</NextContinuationToken>";
    }

    private static void expectOutage(CompletableFuture<?> call, String name) {
        assertThatThrownBy(call::join).cause().isInstanceOf(Unavailable.class).hasMessageEndingWith(name);
    }

    private void expectOutageOfReads(long offset, int length) {
        expectOutage(bucket.get("f/a", offset, length), "f/a");
        assertThatThrownBy(bucket.fetch("f/a", offset, length)::get)
                .isInstanceOf(Unavailable.class)
                .hasMessageEndingWith("f/a");
    }

    @Test
    void aReadThatIsCutAnywhereIsAnOutage() {
        String whole = answer(206, "Content-Range: bytes 2-5/10\r\n", "2345");
        for (int cut = 0; cut < whole.length(); cut++) {
            String part = whole.substring(0, cut);
            answers = request -> part;
            expectOutageOfReads(2, 4);
        }
        answers = request -> whole;
        assertThat(bucket.get("f/a", 2, 4).join().orElseThrow())
                .asString(ISO_8859_1)
                .isEqualTo("2345");
    }

    @ParameterizedTest
    @CsvSource({
        "2, 4, 200, , 0123456789",
        "2, 10, 200, , 0123456789",
        "0, 4, 200, , 0123456789",
        "2, 4, 206, , 2345",
        "2, 4, 206, 0-3/10, 0123",
        "2, 4, 206, 2-3/10, 23",
        "2, 4, 206, 2-3/*, 23",
        "2, 4, 206, 2-9/10, 23456789",
        "2, 4, 206, 2-5/10, 23",
        "0, 4, 204, , ''",
        "0, 4, 404, , <html>no route</html>",
        "0, 4, 500, , <Error><Code>InternalError</Code></Error>"
    })
    void anotherRangeIsAnOutage(long offset, int length, int status, String range, String body) {
        answers = request -> answer(status, range == null ? "" : "Content-Range: bytes " + range + "\r\n", body);

        expectOutageOfReads(offset, length);
    }

    @ParameterizedTest
    @CsvSource({"0, 99, 200, , 0123456789", "8, 4, 206, 8-9/10, 89", "2, 4, 206, 2-5/*, 2345"})
    void allThatAnObjectHasOfARangeIsBelieved(long offset, int length, int status, String range, String body) {
        answers = request -> answer(status, range == null ? "" : "Content-Range: bytes " + range + "\r\n", body);

        assertThat(bucket.get("f/a", offset, length).join().orElseThrow())
                .asString(ISO_8859_1)
                .isEqualTo(body);
    }

    @Test
    void aListingThatIsCutAnywhereIsAnOutage() {
        String whole = page(WHOLE + object("f/a", "STANDARD"));
        for (int cut = 0; cut < whole.length(); cut++) {
            String part = whole.substring(0, cut);
            answers = request -> part;
            expectOutage(bucket.list("f/"), "f/");
            expectOutage(bucket.hasOldVersions("f/"), "f/");
        }
        answers = request -> whole;
        assertThat(bucket.list("f/").join()).containsExactly(new Bucket.Entry("a", 3));
    }

    @Test
    void aPageMustSayWhetherAndWhereItGoesOn() {
        for (String end :
                new String[] {"", "<IsTruncated>true</IsTruncated><NextMarker>f/a</NextMarker>", more("same")}) {
            answers = request -> page(end + object("f/a", "STANDARD"));
            expectOutage(bucket.list("f/"), "f/");
            expectOutage(bucket.hasOldVersions("f/"), "f/");
        }
        answers = request -> page(WHOLE + object("g/a", "STANDARD"));
        expectOutage(bucket.list("f/"), "f/");
    }

    @Test
    void eachPageHasItsOwnTimeout() {
        answers = request -> page(WHOLE);
        // The SDK takes a while to load.
        assertThat(bucket.list("f/").join()).isEmpty();
        AtomicInteger pages = new AtomicInteger();
        answers = request -> {
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            int number = pages.incrementAndGet();
            return page((number < 60 ? more(number) : WHOLE) + object("f/" + number, "STANDARD"));
        };

        assertThat(open(Duration.ofSeconds(5)).list("f/").join()).hasSize(60);
    }

    @Test
    void otherStoresNamesAreSentAsTheyAre() {
        String endpoint = "http://127.0.0.1:" + listener.getLocalPort();
        BucketConfig config = new BucketConfig(null, endpoint, "Shop_Backups", "RegionOne", "a", "s", null);
        answers = request ->
                request.startsWith("GET /Shop_Backups?") && request.contains("/RegionOne/s3/") ? page(WHOLE) : "";

        Bucket other =
                ConfiguredBuckets.open(Map.of("main", config), Runnable::run).named("main");

        assertThat(other.list("f/").join()).isEmpty();
    }

    @Test
    void aFrozenObjectIsNoOutage() {
        answers = request -> request.contains("list-type")
                ? page(WHOLE + object("f/a", "GLACIER") + object("f/b", "DEEP_ARCHIVE") + object("f/c", "GLACIER_IR"))
                : answer(403, "", "<Error><Code>InvalidObjectState</Code></Error>");

        assertThat(bucket.list("f/").join()).extracting(Bucket.Entry::isFrozen).containsExactly(true, true, false);
        assertThatThrownBy(bucket.get("f/a", 0, 1)::join)
                .cause()
                .isInstanceOf(DamagedObject.class)
                .hasMessageContaining("f/a is frozen");
        assertThatThrownBy(bucket.fetch("f/a", 0, 1)::get).isInstanceOf(DamagedObject.class);
    }
}
