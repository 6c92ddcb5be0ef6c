package dev.decant.protocol.port;

import dev.decant.protocol.level.ClusterLevel;

/** The world as one process meets it. */
public record Ports(
        ProtocolLoop loop,
        MetadataStore metadata,
        RowStore rows,
        Capacity capacity,
        WakeupChannel wakeup,
        EventListener events,
        ClusterLevel level) {}
