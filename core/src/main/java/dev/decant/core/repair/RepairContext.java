package dev.decant.core.repair;

import dev.decant.core.Limits;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.copy.Crew;
import dev.decant.core.port.Ports;

/** What the parts of one mover's repairs share. */
record RepairContext(Ports ports, Settings settings, Catalog catalog, Crew crew, RepairCounts counts) {
    /** A pace counts bytes, and would let any number of small statements through, though each is a read on many nodes. */
    static final long BYTES_PER_STATEMENT = 4 << 10;

    Limits limits() {
        return settings.limits();
    }
}
