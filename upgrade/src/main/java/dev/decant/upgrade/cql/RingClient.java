package dev.decant.upgrade.cql;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.wire.process.NettyLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The rings, as a server or a mover uses them. It is confined to the process's loop. It connects to the rings of its
 * configuration and to no others, so nothing that is stored or sent can draw their credentials elsewhere.
 */
public final class RingClient {
    private static final String LINES =
            "SELECT KEY, writetime(value), value FROM %s.lines WHERE shelf = ? AND sheet = ? AND KEY >= ? LIMIT ?";

    private final Map<String, RingSession> rings = new LinkedHashMap<>();
    private final KeyspaceClient catalog;
    private final CqlRowStore rows;

    /** It waits for no ring: calls to one fail until it answers. */
    public RingClient(RingsConfig config, NettyLoop loop) {
        config.ringNames().forEach(name -> rings.put(name, new RingSession(name, config, loop, loop.netty())));
        catalog = new KeyspaceClient(Keyspaces.CATALOG, requireNonNull(rings.get(config.catalogRing())), loop);
        rows = new CqlRowStore(loop, rings);
    }

    public CqlRowStore rows() {
        return rows;
    }

    /** Of a partition that all sites share, at this site's quorum, whether or not the catalog is {@linkplain OldCatalog#shut shut}. */
    public CompletableFuture<List<MetadataRow>> readCatalog(MetadataPartition partition, String from, int limit) {
        return readCatalog(OldCatalog.KEY, partition, from, limit)
                .exceptionallyCompose(failure -> readCatalog(OldCatalog.KEY_WHEN_SHUT, partition, from, limit));
    }

    private CompletableFuture<List<MetadataRow>> readCatalog(
            String keyColumn, MetadataPartition partition, String from, int limit) {
        String shelf = partition.name().split("#", 2)[0];
        return catalog.prepare(LINES.replace("KEY", keyColumn))
                .thenCompose(select ->
                        catalog.execute(select.bind(shelf, partition.name(), from, limit), StatementProfile.QUICK))
                .thenApply(answer -> {
                    List<MetadataRow> lines = new ArrayList<>();
                    answer.currentPage().forEach(found -> lines.add(OldCatalog.rowOf(found)));
                    return lines;
                });
    }

    public void close() {
        rings.values().forEach(ring -> Async.detach(ring.close()));
    }
}
