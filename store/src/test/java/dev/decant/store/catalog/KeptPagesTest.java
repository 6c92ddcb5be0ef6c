package dev.decant.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KeptPagesTest {
    private static final Lines.Read READ = readOf("fences");
    private static final Lines.Page PAGE = pageOf(1);

    private long version;
    private final KeptPages kept = new KeptPages(hash -> version);

    @Test
    void aPageIsGoodFromItsReadUntilARowOfItEnds() {
        kept.keep(READ, kept.start(READ, 10_000_000), PAGE);

        assertThat(kept.find(READ, 9_999_999)).isEmpty();
        assertThat(kept.find(READ, 10_000_000)).contains(PAGE);
        assertThat(kept.find(READ, 19_999_999)).contains(PAGE);
        assertThat(kept.find(READ, 20_000_000)).isEmpty();
    }

    @Test
    void aWriteDuringItsReadOutdatesIt() {
        KeptPages.Start start = kept.start(READ, 0);
        version++;
        kept.keep(READ, start, PAGE);

        assertThat(kept.find(READ, 0)).isEmpty();
    }

    @Test
    void onlyAFewSmallOnesAreKept() {
        kept.keep(READ, kept.start(READ, 0), pageOf(10_000));
        assertThat(kept.find(READ, 0)).isEmpty();

        kept.keep(READ, kept.start(READ, 0), PAGE);
        for (int i = 0; i < 1000; i++) {
            kept.keep(readOf("p" + i), kept.start(readOf("p" + i), 0), PAGE);
        }
        assertThat(kept.find(READ, 0)).isEmpty();
    }

    private static Lines.Read readOf(String partition) {
        return new Lines.Read(Shard.ofCatalog(Group.CATALOG), partition, "", 10, false);
    }

    private static Lines.Page pageOf(int bytes) {
        MetadataRow row = new MetadataRow("key", 1, new byte[bytes]);
        return new Lines.Page(List.of(Lines.value(Lines.start("fences"), row, 20_000_000)), Optional.empty());
    }
}
