package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.Ports;

/** What the parts of one mover's repairs share. */
record RepairContext(
        Ports ports,
        Settings settings,
        Catalog catalog,
        MoverMembership membership,
        SiteClock clock,
        RepairCounts counts) {
    Limits limits() {
        return settings.limits();
    }
}
