package dev.decant.mover.catalog;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.Ports;

/** All that one process reads and writes about tables. */
public record CatalogAccess(
        Catalog catalog,
        CatalogIndexes indexes,
        OrderArchive history,
        AnswerArchive answers,
        MoverNotifications notifications,
        FactWriter factWriter) {
    public static CatalogAccess open(Ports ports, Limits limits, String run) {
        Catalog catalog = new Catalog(ports, limits, limits::batchedCalls);
        CatalogIndexes indexes = new CatalogIndexes(ports.metadata());
        OrderArchive history = new OrderArchive(ports.metadata());
        AnswerArchive answers = new AnswerArchive(ports.metadata());
        MoverNotifications notifications = new MoverNotifications(ports, run);
        return new CatalogAccess(
                catalog,
                indexes,
                history,
                answers,
                notifications,
                new FactWriter(catalog, indexes, history, answers, notifications, ports.events()));
    }
}
