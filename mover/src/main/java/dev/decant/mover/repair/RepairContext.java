package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.Ports;
import java.util.List;

/** What the parts of one mover's repairs share. */
record RepairContext(
        Ports ports,
        Settings settings,
        Catalog catalog,
        MoverMembership membership,
        SiteClock clock,
        SiteAbsence absence,
        Reach reach,
        RepairCounts counts) {
    /** For stand-ins, whose work is not counted. */
    RepairContext toOneSite(String site) {
        return reaching(new Reach.OneSite(ports, limits(), catalog, site));
    }

    RepairContext amongMost() {
        return reaching(new Reach.MostReplicas(ports, limits(), catalog));
    }

    RepairContext atEveryReplica() {
        return reaching(new Reach.EveryReplica(ports, limits(), catalog));
    }

    private RepairContext reaching(Reach other) {
        return new RepairContext(ports, settings, catalog, membership, clock, absence, other, new RepairCounts());
    }

    List<String> otherSites() {
        return settings.sites().stream()
                .filter(it -> !it.equals(settings.site()))
                .toList();
    }

    Limits limits() {
        return settings.limits();
    }
}
