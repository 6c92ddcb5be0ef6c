package dev.decant.store.replica;

import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a node gives each of its replicas.
 *
 * @param onRun is given each new run before that answers any call, so that other parts can add their handlers
 */
public record ReplicaContext(
        Holder self,
        NodePorts ports,
        StoreLimits limits,
        RowRoom room,
        Quorums quorums,
        Roster roster,
        ShardCopier copier,
        Consumer<LocalReplica> onRun) {

    /** The other holders of its site that may be voting. */
    List<Holder> neighbours() {
        return roster.group().candidatesIn(self.site()).stream()
                .filter(it -> !it.id().equals(self.id()))
                .toList();
    }

    boolean isAdmitted(Group view) {
        return view.holder(self.id()).orElse(self).admitted();
    }
}
