package dev.decant.lab.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.bucket.BucketConfig;
import dev.decant.store.port.Bucket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderBucketTest extends BucketContract {
    @TempDir
    private Path root;

    private Bucket bucket;

    @BeforeEach
    void openBucket() {
        bucket = open(BucketConfig.inFolder(root.toString()));
    }

    @Override
    Bucket bucket() {
        return bucket;
    }

    @Override
    Bucket broken() {
        return open(BucketConfig.inFolder(root.resolve("unmounted").toString()));
    }

    @Test
    void noNameLeadsOutOfTheFolder() {
        for (String name : List.of("../a", root + "/a", "a/../../b", "a//b", "a/./b")) {
            assertThatThrownBy(() -> await(bucket.get(name, 0, 1))).hasMessageContaining("can have no object");
        }
    }

    @Test
    void aConfigurationMustSayAllAndShowsNoKey() {
        assertThat(BucketConfig.at("http://127.0.0.1:1", "decant", "theAccess", "theSecret")
                        .toString())
                .doesNotContain("theAccess", "theSecret");
        for (String endpoint :
                List.of("", "127.0.0.1", "http://user:word@127.0.0.1", "http://127.0.0.1/path", "file:///tmp")) {
            assertThatThrownBy(() -> BucketConfig.at(endpoint, "decant", "a", "s"))
                    .hasMessageContaining("endpoint must be");
        }
        assertThatThrownBy(() -> BucketConfig.at("http://127.0.0.1:1", "decant", "a", ""))
                .hasMessageContaining("secretKey");
        assertThatThrownBy(() -> BucketConfig.inFolder("relative")).hasMessageContaining("absolute");
    }

    @Test
    void aFetchGivesWhatAGetDoes() throws IOException {
        expectFetchesLikeGets();
    }
}
