package dev.decant.store.port;

import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.store.format.Group;

/** The world as one storage node meets it. */
public record NodePorts(
        ProtocolLoop loop,
        Network network,
        FileTransport files,
        Disks disks,
        Workers workers,
        EventListener events,
        Buckets buckets,
        Workers workersOfArchives) {
    public NodePorts with(Buckets others) {
        return new NodePorts(loop, network, files, disks, workers, events, others, workersOfArchives);
    }

    /** An archive's replicas have threads of their own, since those wait for a bucket. */
    public NodePorts of(Group group) {
        return group.isArchive()
                ? new NodePorts(loop, network, files, disks, workersOfArchives, events, buckets, workersOfArchives)
                : this;
    }
}
