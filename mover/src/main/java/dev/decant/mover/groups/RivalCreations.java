package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.StorageOwners.Owner;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import java.util.HashSet;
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
                    if (isUnopened(incarnation, storage, settings.site()) && begun.add(storage)) {
                        open(new Owner(facts.table(), incarnation.number()), storage, TRIES);
                    }
                }
            }
        }
    }

    private void open(Owner owner, Storage storage, int tries) {
        Copies.open(replicas, new StorageOwners(ports.metadata()), owner, storage)
                .whenComplete((opened, failure) -> ports.loop()
                        .after(settings.limits().lately(), () -> {
                            if (failure != null && tries > 1) {
                                open(owner, storage, tries - 1);
                            } else {
                                begun.remove(storage);
                            }
                        }));
    }

    /** Whether it is a creation's target that the site has not confirmed, so that no write can rest on it alone. */
    static boolean isUnopened(TableIncarnation incarnation, Storage storage, String site) {
        return incarnation.orders().stream()
                        .anyMatch(it -> it.order().kind() == Order.Kind.CREATION
                                && it.order().targets(storage)
                                && it.confirmation(Step.MIRRORING, site).isEmpty())
                && incarnation.orders().stream()
                        .noneMatch(it -> it.order().targets(storage) && it.reached(Step.COPIED));
    }
}
