package dev.decant.sim.nodes;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Voice;
import dev.decant.store.replica.LocalReplica;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One holder of a replica, as the checkers know it. They read its disk, whether its node runs or not. */
public final class Member {
    private final SimulatedNode node;
    private final Folder folder;

    /** A fault has taken something that it had synced, and it has not joined since. */
    boolean hasLostData;

    /** Its machine has lost its power since it last voted. */
    boolean hasRebooted;

    boolean hasVoted;

    boolean isAdmitted;

    /** It was admitted without an operator, and has yet to get what its seat has acknowledged. */
    boolean owesJoin;

    /** Its node has deleted it for a successor, which may be admitted and have yet to vote. */
    boolean hasLeft;

    /** The run of its replica that was last seen to vote. */
    @Nullable
    LocalReplica voter;

    Member(SimulatedNode node, Folder folder) {
        this.node = node;
        this.folder = folder;
        isAdmitted = folder.replica().rank() == 0;
    }

    public SimulatedNode node() {
        return node;
    }

    public Folder folder() {
        return folder;
    }

    public ReplicaId id() {
        return folder.replica();
    }

    public boolean isAdmitted() {
        return isAdmitted;
    }

    public Optional<LocalReplica> run() {
        return node.machine().isCrashed()
                ? Optional.empty()
                : node.node().replicas().stream()
                        .filter(it -> it.self().id().equals(id()))
                        .findFirst();
    }

    /** What it would answer with now, if it votes. A paused node may wake at any time, so it counts. */
    public Optional<Voice> vote() {
        return voter == null || folder.opening == null || folder.isDamaged || !voter.isOpen()
                ? Optional.empty()
                : Optional.of(voter.voice()).filter(Voice::voting);
    }

    public boolean serves(Shard shard) {
        return folder.stateOf(shard) == ShardState.FILLED;
    }

    public Optional<Row> row(Shard shard, Key key) {
        return folder.image().row(shard, key);
    }

    @Override
    public String toString() {
        return WireCall.briefGroup(id().group()) + " on " + node;
    }
}
