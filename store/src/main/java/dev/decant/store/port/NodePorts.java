package dev.decant.store.port;

import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.ProtocolLoop;

/** The world as one storage node meets it. */
public record NodePorts(
        ProtocolLoop loop,
        Network network,
        FileTransport files,
        Disks disks,
        Workers workers,
        EventListener events,
        Buckets buckets) {}
