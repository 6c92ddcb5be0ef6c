package dev.decant.cluster.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class RingTest {
    @Property(tries = 50)
    void tokensAreDistinctAndShareEachSiteEvenly(
            @ForAll @Size(min = 1, max = 5) List<@IntRange(min = 1, max = 120) Integer> nodesBySite) {
        List<Ring.Node> nodes = new ArrayList<>();
        for (int site = 0; site < nodesBySite.size(); site++) {
            for (int n = 0; n < nodesBySite.get(site); n++) {
                nodes.add(new Ring.Node(site + "-" + n, "site" + site, "host", ""));
            }
        }
        Ring ring = new Ring("hot", nodes);

        assertThat(nodes.stream().map(ring::token)).doesNotHaveDuplicates().doesNotContain(Long.MIN_VALUE);
        for (String site : ring.sites()) {
            long[] tokens =
                    ring.nodesIn(site).stream().mapToLong(ring::token).sorted().toArray();
            LongSummaryStatistics shares = IntStream.range(0, tokens.length)
                    .mapToLong(n -> tokens[(n + 1) % tokens.length] - tokens[n])
                    .summaryStatistics();
            assertThat(shares.getMax() - shares.getMin()).isBetween(0L, 1L);
        }
    }
}
