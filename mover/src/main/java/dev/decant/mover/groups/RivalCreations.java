package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.StorageOwners.Owner;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.sites.SiteFact;
import dev.decant.protocol.sites.SiteFacts;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Opens the targets of creations that no mover may ever confirm here: one that has lost a race, or any in a retired site. They
 * are live all the same. So whoever sees one opens it, a server too.
 */
public final class RivalCreations {
    private static final int TRIES = 16;

    private final Ports ports;
    private final Settings settings;
    private final Replicas replicas;
    private final Set<Storage> begun = new HashSet<>();

    public RivalCreations(Ports ports, Settings settings, Replicas replicas) {
        this.ports = ports;
        this.settings = settings;
        this.replicas = replicas;
    }

    public void notice(TableFacts facts) {
        for (TableIncarnation incarnation : LostShards.readable(facts)) {
            if (incarnation.orders().size() > 1
                    || !facts.isDriven(incarnation.top().rank())
                    || settings.siteRegistry().isRetiredHere()) {
                for (Storage storage : incarnation.everLive(settings.sites())) {
                    if (isUnopened(incarnation, storage, settings) && begun.add(storage)) {
                        open(new Owner(facts.table(), incarnation.number()), storage, TRIES);
                    }
                }
            }
        }
    }

    private void open(Owner owner, Storage storage, int tries) {
        Async.whenEnded(
                Copies.open(replicas, new StorageOwners(ports.metadata()), owner, storage),
                (opened, failure) -> ports.loop().after(settings.limits().lately(), () -> {
                    if (failure != null && tries > 1) {
                        open(owner, storage, tries - 1);
                    } else {
                        begun.remove(storage);
                    }
                }));
    }

    /**
     * Whether it is a creation's target that the site has not confirmed, or a mirror that the others have filled after retiring this
     * site. No write of this site can rest on either alone.
     */
    static boolean isUnopened(TableIncarnation incarnation, Storage storage, Settings settings) {
        List<OrderState> orders = incarnation.orders().stream()
                .filter(it -> it.order().targets(storage))
                .toList();
        // COPIED stands for the confirmation of every site that counted, should this one have lost its own.
        boolean isCopied = orders.stream().anyMatch(it -> it.reached(Step.COPIED));
        SiteRegistry sites = settings.siteRegistry();
        return orders.stream()
                .anyMatch(it -> it.order().kind() == Order.Kind.CREATION
                        ? it.confirmation(Step.MIRRORING, settings.site()).isEmpty()
                                && (!isCopied || wentOnWithoutThisSite(it, sites))
                        : sites.isRetiredHere() && it.rank().made(storage) && wentOnWithoutThisSite(it, sites));
    }

    /** Whether only sites beyond a retirement have confirmed anything of it. An added site has tables that it never confirmed. */
    private static boolean wentOnWithoutThisSite(OrderState order, SiteRegistry sites) {
        SiteFacts known = sites.facts();
        return !known.hasReached(known.site(), SiteFact.Stage.ADDED)
                && !order.confirmations().isEmpty()
                && order.confirmations().stream()
                        .allMatch(it -> sites.isRetiredHere()
                                ? !it.site().equals(known.site())
                                : known.retired().contains(it.site()));
    }
}
