package dev.decant.core.documents;

import dev.decant.core.Event;
import dev.decant.core.Limits;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Key;
import dev.decant.core.row.Row;
import dev.decant.core.row.Storage;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes to storages outside the live set. No client waits for one, and the sweep makes up for those dropped. So they
 * can wait for company: together they share a statement and a sync, and of a hot key only the last is sent.
 */
final class Mirrors {
    private static final long SHUN_NANOS = Duration.ofSeconds(1).toNanos();

    /** What a write holds in memory besides its row, roughly. */
    private static final int OVERHEAD_BYTES = 8 << 10;

    /** About what still goes as one quick statement. */
    private static final int FULL_BYTES = 24 << 10;

    private record Place(Storage storage, Key key) {}

    private static final class Destination {
        Map<Place, Row> gathered = new LinkedHashMap<>();
        long gatheredBytes;
        long bytesInFlight;
        boolean failed;
        long failedAt;
    }

    private final Ports ports;
    private final Limits limits;
    private final Map<String, Destination> byPlacement = new HashMap<>();

    Mirrors(Ports ports, Limits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    void offer(String table, List<Storage> mirrors, Row row) {
        for (int i = 0; i < Math.min(mirrors.size(), limits.mirrorsPerTable()); i++) {
            offer(table, mirrors.get(i), row);
        }
    }

    private void offer(String table, Storage mirror, Row row) {
        Destination to = byPlacement.computeIfAbsent(mirror.placement(), placement -> new Destination());
        boolean shunned = to.failed && ports.loop().nanos() - to.failedAt < SHUN_NANOS;
        if (shunned || to.bytesInFlight >= limits.mirrorBytes()) {
            ports.witness().saw(Event.MIRROR_WRITE_DROPPED, table, mirror.placement());
            return;
        }
        Map<Place, Row> gathered = to.gathered;
        if (gathered.isEmpty()) {
            ports.loop().after(limits.mirrorDelay(), () -> {
                if (to.gathered == gathered) {
                    send(to);
                }
            });
        }
        gathered.merge(new Place(mirror, row.key()), row, (one, other) -> other.isNewerThan(one) ? other : one);
        to.gatheredBytes += row.bytes() + Row.HEADER_BYTES;
        if (to.gatheredBytes >= FULL_BYTES) {
            send(to);
        }
    }

    private void send(Destination to) {
        Map<Place, Row> gathered = to.gathered;
        to.gathered = new LinkedHashMap<>();
        to.gatheredBytes = 0;
        gathered.forEach((place, row) -> {
            int bytes = row.bytes() + OVERHEAD_BYTES;
            to.bytesInFlight += bytes;
            ports.rows().write(place.storage(), List.of(row)).whenComplete((written, failure) -> {
                to.bytesInFlight -= bytes;
                to.failed = failure != null;
                to.failedAt = ports.loop().nanos();
            });
        });
    }
}
