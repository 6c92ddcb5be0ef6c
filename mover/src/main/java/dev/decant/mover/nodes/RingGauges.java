package dev.decant.mover.nodes;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * How full and how busy some of a ring's nodes are. Where a site has many, its mover posts this in the catalog. Otherwise every
 * server that creates a table would open a connection to every node of every site.
 */
record RingGauges(@Tag(1) List<OfNode> nodes, @Tag(2) List<OfGroup> groups) {
    /** Up to so many nodes of a ring in one site are asked themselves, which is fresher. */
    static final int MOST_ASKED = 24;

    private static final Duration KEPT = Duration.ofMinutes(2);
    private static final int SITES_A_PAGE = 16;

    record OfNode(
            @Tag(1) String name,
            @Tag(2) long usedBytes,
            @Tag(3) long freeBytes,
            @Tag(4) long rowsPerSecond) {}

    /** @param bytes what its largest replica takes of a disk */
    record OfGroup(@Tag(1) long id, @Tag(2) long bytes) {}

    static RingGauges of(Collection<NodeCalls.Report> reports) {
        Map<Long, Long> bytes = new TreeMap<>();
        reports.forEach(
                report -> report.replicas().forEach(it -> bytes.merge(it.id().group(), it.bytes(), Math::max)));
        return new RingGauges(
                reports.stream()
                        .map(it -> new OfNode(it.node().name(), it.usedBytes(), it.freeBytes(), it.rowsPerSecond()))
                        .toList(),
                bytes.entrySet().stream()
                        .map(it -> new OfGroup(it.getKey(), it.getValue()))
                        .toList());
    }

    /** Those of the site's large rings. Nothing waits for it. */
    static void post(StoreClient store, SiteSurvey survey) {
        survey.nodes().stream()
                .collect(Collectors.groupingBy(NodeRef::ring, TreeMap::new, Collectors.toList()))
                .forEach((ring, nodes) -> {
                    if (nodes.size() > MOST_ASKED) {
                        RingGauges gauges = of(nodes.stream()
                                .filter(it -> survey.stageOf(it).takesReplicas())
                                .flatMap(it -> survey.reportOf(it).stream())
                                .toList());
                        MetadataRow line = new MetadataRow(survey.site(), store.micros(), Tagged.encode(gauges));
                        Async.detach(store.metadata().write(partitionOf(ring), List.of(line)));
                    }
                });
    }

    /** By site, for those that have posted lately. */
    static CompletableFuture<Map<String, RingGauges>> posted(StoreClient store, String ring) {
        return MetadataReads.all(store.metadata()::poll, partitionOf(ring), SITES_A_PAGE)
                .thenApply(lines -> lines.stream()
                        .collect(
                                Collectors.toMap(MetadataRow::key, it -> Tagged.decode(RingGauges.class, it.value()))));
    }

    private static MetadataPartition partitionOf(String ring) {
        return MetadataPartition.inGroup("gauges", ring).keptFor(KEPT);
    }
}
