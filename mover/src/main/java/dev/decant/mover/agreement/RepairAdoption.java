package dev.decant.mover.agreement;

import dev.decant.mover.agreement.RepairRequests.Open;
import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Puts a requested repair back on its site's list when that has lost it, and on the first remaining site's when its own
 * is retired. For that every site has a copy of each request, until its repair has ended.
 */
public record RepairAdoption(Ports ports, Settings settings, MoverMembership membership) {
    /** Each is the row of an {@link Open}, under its id and its site. */
    static final MetadataPartition REQUESTS = MetadataPartition.everywhere("repair-requests");

    static CompletableFuture<Void> share(Ports ports, String site, Open open) {
        MetadataRow row = open.toRow();
        return ports.metadata()
                .write(REQUESTS, List.of(new MetadataRow(row.key() + " " + site, row.stamp(), row.value())));
    }

    public PeriodicTask routine() {
        return new PeriodicTask(
                ports,
                settings.limits()::openOrdersPoll,
                () -> MetadataReads.all(ports, REQUESTS, settings.limits().partitionPageLines())
                        .thenCompose(requests ->
                                Async.forEach(requests, settings.limits().catalogCalls(), this::attend)));
    }

    private CompletableFuture<Void> attend(MetadataRow request) {
        String[] idAndSite = request.key().split(" ", 2);
        String id = idAndSite[0];
        List<String> sites = settings.sites();
        String home = sites.contains(idAndSite[1]) ? idAndSite[1] : sites.get(0);
        if (!home.equals(settings.site()) || !membership.owns(id)) {
            return Async.done();
        }
        // The list first: a repair leaves it only after its state says that it has ended.
        return MetadataReads.line(ports, RepairRequests.OPEN, id)
                .thenCompose(listed -> listed.isPresent()
                        ? Async.done()
                        : RepairRequests.hasEnded(ports, id)
                                .thenCompose(hasEnded -> hasEnded
                                        ? ports.metadata()
                                                .erase(REQUESTS, request.key(), request.key(), request.stamp())
                                        : ports.metadata()
                                                .write(
                                                        RepairRequests.OPEN,
                                                        List.of(new MetadataRow(
                                                                id, request.stamp(), request.value())))));
    }
}
