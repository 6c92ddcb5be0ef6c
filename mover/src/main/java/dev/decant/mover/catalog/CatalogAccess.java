package dev.decant.mover.catalog;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.Ports;

/** All that one process reads and writes about tables. */
public record CatalogAccess(
        Catalog catalog, CatalogIndexes indexes, OrderArchive history, MoverNotifications news, FactWriter factWriter) {
    public static CatalogAccess open(Ports ports, Limits limits, String run) {
        Catalog catalog = new Catalog(ports, limits, limits::callsInWaves);
        CatalogIndexes indexes = new CatalogIndexes(ports.metadata());
        OrderArchive history = new OrderArchive(ports.metadata());
        MoverNotifications news = new MoverNotifications(ports, run);
        return new CatalogAccess(
                catalog, indexes, history, news, new FactWriter(catalog, indexes, history, news, ports.events()));
    }
}
