package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.Ports;

/** What the parts of one mover's repairs share. */
record RepairContext(Ports ports, Settings settings, Catalog catalog, MoverMembership membership, RepairCounts counts) {
    /** A pace counts bytes, and would let any number of small statements through, though each is a read on many nodes. */
    static final long BYTES_PER_STATEMENT = 4 << 10;

    Limits limits() {
        return settings.limits();
    }
}
