package dev.decant.upgrade.steps;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.sites.SiteFact;
import dev.decant.protocol.sites.SiteFacts;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.server.Config;
import dev.decant.upgrade.cql.OldCatalog;
import dev.decant.upgrade.cql.RingsConfig;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** The earlier release, as its catalog shows it. */
final class OldCluster implements AutoCloseable {
    private static final String ROSTER = "roster";
    private static final String SECRETS = "reservation-secrets";

    /** Movers' notifications lie among the facts, under a name that no table can have. */
    private static final String NEWS = "!news";

    private static final String BLOCKER = "upgrade@0";
    private static final int SECRET_BYTES = 32;

    private final Config config;
    private final OldCatalog catalog;
    private final Heartbeats servers;
    private final Heartbeats movers;

    OldCluster(Config config, RingsConfig rings, Duration silence) {
        this.config = config;
        this.catalog = new OldCatalog(rings);
        this.servers = new Heartbeats(this::roster, silence);
        this.movers = new Heartbeats(site -> catalog.of(site).read("movers"), silence);
    }

    OldCatalog catalog() {
        return catalog;
    }

    SiteFacts sites() {
        catalog.requireFormat();
        if (!catalog.of(config.site()).read("retired").isEmpty()) {
            throw new IllegalStateException("site " + config.site() + " is retired: upgrade from another");
        }
        return new SiteFacts(
                config.site(),
                config.sites(),
                catalog.shared().read("sites").stream()
                        .map(row -> RecordCodec.read(
                                row.value(),
                                in -> new SiteFact(
                                        in.text(), in.code(SiteFact.Stage.class), in.list(RecordCodec.In::text))))
                        .toList());
    }

    List<String> servers(List<String> sites) {
        return servers.running(sites);
    }

    List<String> movers(List<String> sites) {
        return movers.running(sites);
    }

    /** By table. */
    Map<String, List<Fact>> facts() {
        Map<String, List<Fact>> facts = new TreeMap<>();
        catalog.shared().forEach("facts", line -> {
            String table = line.partition().substring(line.partition().indexOf('#') + 1);
            if (table.equals(NEWS)) {
                return;
            }
            try {
                facts.computeIfAbsent(table, any -> new ArrayList<>()).add(Fact.of(line.row()));
            } catch (Unavailable unreadable) {
                throw new IllegalStateException(
                        "the fact %s of table %s cannot be read: %s"
                                .formatted(line.row().key(), table, unreadable.getMessage()),
                        unreadable);
            }
        });
        return facts;
    }

    /**
     * Enters a server that no mover of the earlier release can read, so that none ends a handshake. One that was forgotten can then
     * promote nothing, and the servers of both releases go on sharing a storage.
     */
    void blockHandshakes(List<String> sites) {
        byte[] laterFormat = {3};
        CRC32C checksum = new CRC32C();
        checksum.update(laterFormat);
        byte[] value = ByteBuffer.allocate(1 + Integer.BYTES)
                .put(laterFormat)
                .putInt((int) checksum.getValue())
                .array();
        // Above the erasure of an earlier try, whatever this machine's clock says.
        for (String site : sites) {
            for (long stamp = System.currentTimeMillis(); blocker(site).isEmpty(); stamp *= 2) {
                catalog.of(site).write(ROSTER, new MetadataRow(BLOCKER, stamp, value));
            }
        }
    }

    void unblockHandshakes(List<String> sites) {
        sites.forEach(site -> blocker(site).ifPresent(row -> catalog.of(site).erase(ROSTER, row)));
    }

    /** Or a server of each release might make its own, and refuse the other's reservations. */
    void ensureReservationSecrets(List<String> sites) {
        SecureRandom random = new SecureRandom();
        for (String site : sites) {
            if (catalog.of(site).read(SECRETS).isEmpty()) {
                byte[] secret = new byte[SECRET_BYTES];
                random.nextBytes(secret);
                catalog.of(site).write(SECRETS, secretRow(HexFormat.of().toHexDigits(random.nextLong()), secret));
            }
        }
    }

    private static MetadataRow secretRow(String key, byte[] secret) {
        return new MetadataRow(key, 1, RecordCodec.out().bytes(secret).seal());
    }

    /** Of any server that may hold one. */
    Duration longestLease(List<String> sites) {
        return Heartbeats.longestLease(sites.stream().flatMap(site -> roster(site).stream()));
    }

    private List<MetadataRow> roster(String site) {
        return catalog.of(site).read(ROSTER).stream()
                .filter(row -> !row.key().equals(BLOCKER))
                .toList();
    }

    private Optional<MetadataRow> blocker(String site) {
        return catalog.of(site).read(ROSTER).stream()
                .filter(row -> row.key().equals(BLOCKER))
                .findFirst();
    }

    @Override
    public void close() {
        catalog.close();
    }
}
