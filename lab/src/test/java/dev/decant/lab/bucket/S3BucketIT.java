package dev.decant.lab.bucket;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.bucket.BucketConfig;
import dev.decant.store.port.Bucket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class S3BucketIT extends BucketContract {
    private static Seaweed seaweed;
    private static Bucket bucket;

    private final List<ServerSocket> sockets = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        assumeTrue(Seaweed.isExpected(), "install SeaweedFS, as .ci/run does");
        seaweed = new Seaweed(folder);
        bucket = open(seaweed.bucket());
    }

    @AfterAll
    static void stop() {
        if (seaweed != null) {
            seaweed.close();
        }
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (ServerSocket socket : sockets) {
            socket.close();
        }
    }

    @Override
    Bucket bucket() {
        return bucket;
    }

    /** It takes connections, and never answers. */
    @Override
    Bucket broken() throws IOException {
        sockets.add(new ServerSocket(0, 16, InetAddress.getLoopbackAddress()));
        return open(new BucketConfig(
                null,
                "http://127.0.0.1:" + sockets.get(0).getLocalPort(),
                "decant",
                null,
                "a",
                "s",
                Duration.ofSeconds(1)));
    }

    @Test
    void wrongKeysAreRefusedAndNotRepeated() {
        BucketConfig right = seaweed.bucket();
        expectUnavailable(
                open(BucketConfig.at(right.endpoint(), right.bucket(), "wrongAccess", "wrongSecret")),
                "403",
                "wrongAccess",
                "wrongSecret");
        expectUnavailable(
                open(BucketConfig.at(right.endpoint(), right.bucket(), right.accessKey(), "wrongSecret")),
                "403",
                right.accessKey(),
                "wrongSecret");
    }

    @Test
    void aBucketThatIsNotThereIsNoMissingObject() {
        BucketConfig right = seaweed.bucket();
        Bucket other = open(BucketConfig.at(right.endpoint(), "other", right.accessKey(), right.secretKey()));

        assertThatThrownBy(() -> await(other.get(folder + "a", 0, 1))).hasMessageContaining("NoSuchBucket");
    }

    @Test
    void aFetchGivesWhatAGetDoes() throws IOException {
        expectFetchesLikeGets();
    }
}
