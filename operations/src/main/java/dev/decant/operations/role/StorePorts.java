package dev.decant.operations.role;

import dev.decant.mover.groups.GroupCapacity;
import dev.decant.mover.groups.GroupRows;
import dev.decant.mover.nodes.Seatings;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.WakeupChannel;
import dev.decant.store.catalog.StoreClient;

/** A server's or a mover's ports . */
public final class StorePorts {
    private StorePorts() {}

    public static Ports of(StoreClient store, WakeupChannel wakeup) {
        return new Ports(
                store.loop(),
                store.metadata(),
                new GroupRows(store),
                new GroupCapacity(store, new Seatings(store)::of),
                wakeup,
                store.events(),
                store.level());
    }
}
