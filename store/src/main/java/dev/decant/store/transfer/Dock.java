package dev.decant.store.transfer;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.FileTransport;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls.Manifest;
import dev.decant.store.transfer.TransferCalls.Part;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Keeps the parts of {@linkplain Shipment shipments} for all replicas of a node, until their loads come or their senders fall silent. */
final class Dock {
    private final ProtocolLoop loop;
    private final FileTransport files;
    private final StoreLimits limits;
    private final Map<Long, SortedMap<Integer, byte[]>> shipments = new HashMap<>();
    private long bytes;

    Dock(ProtocolLoop loop, FileTransport files, StoreLimits limits) {
        this.files = files;
        this.loop = loop;
        this.limits = limits;
    }

    void keep(Part part) {
        long id = part.shipment();
        if (bytes > limits.waitingPieceBytes()) {
            remove(id);
            throw new Unavailable("too many rows of fills are on their way to it");
        }
        SortedMap<Integer, byte[]> parts = shipments.computeIfAbsent(id, first -> new TreeMap<>());
        if (parts.isEmpty()) {
            dropOnceSilent(id, 0, limits.callTimeout().multipliedBy(3).plusMillis(part.slackMillis()));
        }
        if (parts.putIfAbsent(part.index(), part.bytes()) == null) {
            bytes += part.bytes().length;
        }
    }

    private void dropOnceSilent(long id, int had, Duration patience) {
        loop.after(patience, () -> {
            SortedMap<Integer, byte[]> parts = shipments.get(id);
            if (parts != null && parts.size() > had) {
                dropOnceSilent(id, parts.size(), patience);
            } else {
                remove(id);
            }
        });
    }

    Shipment take(Manifest manifest, boolean isReadBack) {
        List<byte[]> parts = remove(manifest.shipment());
        if (parts.size() != manifest.parts()) {
            throw new Unavailable("it has started anew, or waited too long for a piece");
        }
        return Shipment.of(manifest, parts, files, isReadBack);
    }

    private List<byte[]> remove(long id) {
        SortedMap<Integer, byte[]> kept = shipments.remove(id);
        List<byte[]> parts = kept == null ? List.of() : List.copyOf(kept.values());
        bytes -= FileImages.bytesOf(parts);
        return parts;
    }
}
