package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** The answers of those that answer soon. */
    CompletableFuture<List<Answer<?>>> askNeighbours() {
        List<Answer<?>> heard = new ArrayList<>();
        return Async.map(
                        neighbours(),
                        it -> Async.bestEffort(quorums.peers()
                                .call(it, PeerCalls.PING, Call.NOTHING, limits.probeEvery())
                                .thenAccept(heard::add)))
                .thenApply(asked -> heard);
    }

    static long votingSeats(List<Answer<?>> heard) {
        return heard.stream()
                .filter(it -> it.voice().voting())
                .map(it -> it.from().seat())
                .distinct()
                .count();
    }

    boolean isAdmitted(Group view) {
        return view.holder(self.id()).orElse(self).admitted();
    }
}
