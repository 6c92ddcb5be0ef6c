package dev.decant.store.call;

import dev.decant.store.call.Call.Callee;
import dev.decant.store.call.Call.Nothing;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;
import java.util.List;
import java.util.Optional;

/** What is asked of a node itself. */
public final class NodeCalls {
    /** The one call that a node answers whoever asks: also a caller that knows no cluster, and a retired site. */
    public static final Call<Nothing, Greeting> GREET =
            new Call<>(80, "greet", Callee.NODE, Lane.CLIENT, Nothing.class, Greeting.class);

    /** Gives a node its first charter. It refuses if it has another. */
    public static final Call<Charter, Nothing> FOUND =
            new Call<>(81, "found", Callee.NODE, Lane.CLIENT, Charter.class, Nothing.class);

    /** Done once the node has the fence on its disk, and has stored or dropped all that was on its way from those sites. */
    public static final Call<Charter.Fence, Nothing> FENCE =
            new Call<>(82, "fence", Callee.NODE, Lane.CLIENT, Charter.Fence.class, Nothing.class);

    public static final Call<Nothing, Report> REPORT =
            new Call<>(83, "report", Callee.NODE, Lane.CLIENT, Nothing.class, Report.class);

    /** An operator's word that the joins under way shall do without the other sites' silent nodes. */
    public static final Call<Nothing, Nothing> GO_ON =
            new Call<>(84, "go-on", Callee.NODE, Lane.CLIENT, Nothing.class, Nothing.class);

    /** Tells a node that it has been running since before its cluster's id was drawn, so that it has forgotten nothing. */
    public static final Call<Start, Nothing> WITNESSED =
            new Call<>(85, "witnessed", Callee.NODE, Lane.CLIENT, Start.class, Nothing.class);

    /** Tells a node of the catalog's successors, and gives all that it then knows of. */
    public static final Call<Successors, Successors> SUCCESSORS =
            new Call<>(86, "successors", Callee.NODE, Lane.CLIENT, Successors.class, Successors.class);

    /** Has a node read its standing and its groups now. It only saves time. */
    public static final Call<Nothing, Nothing> LEARN =
            new Call<>(87, "learn", Callee.NODE, Lane.CLIENT, Nothing.class, Nothing.class);

    /** Tells a seed of a running node whose site has yet to be added. */
    public static final Call<NodeRef, Nothing> KNOCK =
            new Call<>(88, "knock", Callee.NODE, Lane.CLIENT, NodeRef.class, Nothing.class);

    /** Gives the nodes that have knocked in the last seconds. */
    public static final Call<Nothing, Knockers> KNOCKERS =
            new Call<>(89, "knockers", Callee.NODE, Lane.CLIENT, Nothing.class, Knockers.class);

    /** Shows a caller whether its machine was resumed from a snapshot. Code 140 was an earlier form of it. */
    public static final Call<Roll, Heard> ROLL =
            new Call<>(149, "roll", Callee.NODE, Lane.STREAM, Roll.class, Heard.class);

    /** Done once the node refuses programs that do not know that format level, and has that on its disk. */
    public static final Call<Floor, Nothing> KEEP_FLOOR =
            new Call<>(99, "keep-floor", Callee.NODE, Lane.CLIENT, Floor.class, Nothing.class);

    private NodeCalls() {}

    public record Floor(@Tag(1) int level) {}

    /** @param reached positions that the caller's own logs have come to */
    public record Roll(@Tag(1) String witness, @Tag(2) LogVector reached) {}

    /** The greatest positions that a witness has been told. */
    public record Heard(@Tag(1) LogVector reached) {}

    public record Knockers(@Tag(1) List<NodeRef> nodes) {}

    /** @param mustKeep whether the answer waits until the node has them on its disk */
    public record Successors(
            @Tag(1) List<Holder> holders, @Tag(2) boolean mustKeep) {}

    /**
     * @param isSure whether it has read the fences from its site's catalog in this run, so that its charter is no old one
     * @param retired the sites that its configuration names so
     */
    public record Greeting(
            @Tag(1) NodeRef node,
            @Tag(2) Optional<Charter> charter,
            @Tag(3) boolean isSure,
            @Tag(4) Start start,
            @Tag(64) String release,
            @Tag(65) int knownLevel,
            @Tag(66) List<String> retired) {}

    /** @param id random, and drawn anew at each start of a node */
    public record Start(@Tag(1) long id) {}

    /**
     * @param waitingFor why the node is not ready, or empty if it has learnt its replicas and they all vote
     * @param replaced the replicas whose places others have taken, and whose folders it has yet to carry from and delete
     * @param isStopping whether it is about to stop, unless it finds that a neighbour is too
     * @param release empty from release 0.6.0
     * @param diskBytes its whole disk, with what other programs have on it. It is zero from releases that do not know format level 5
     */
    public record Report(
            @Tag(1) NodeRef node,
            @Tag(2) String waitingFor,
            @Tag(3) List<ReplicaReport> replicas,
            @Tag(4) long usedBytes,
            @Tag(5) long freeBytes,
            @Tag(6) long rowsPerSecond,
            @Tag(7) long compacting,
            @Tag(8) long setAside,
            @Tag(9) List<ReplicaId> replaced,
            @Tag(10) boolean isStopping,
            @Tag(11) boolean isRemoved,
            @Tag(64) String release,
            @Tag(90) long diskBytes) {
        public Optional<ReplicaReport> of(ReplicaId replica) {
            return replicas.stream().filter(it -> it.id().equals(replica)).findFirst();
        }

        /** Whether the replica votes and has the shards that it missed, so that its group can spare another. */
        public boolean isReadyIn(ReplicaId replica) {
            return of(replica).filter(it -> it.waitingFor().isEmpty()).isPresent();
        }

        public boolean votesIn(ReplicaId replica) {
            return of(replica).filter(ReplicaReport::votes).isPresent();
        }

        /** Whether the replica does not vote, and may have no room for the rows that it must take first. */
        public boolean isTooFullToJoin(ReplicaId replica) {
            return of(replica).filter(it -> it.isFull() && !it.votes()).isPresent();
        }

        public boolean hasFailedDisk() {
            return replicas.stream().anyMatch(ReplicaReport::hasFailed);
        }

        public boolean isReady() {
            return waitingFor.isEmpty();
        }
    }

    /**
     * @param waitingFor empty once it votes and has the shards that it missed
     * @param hasFailed whether that is its disk, so that it is not even catching up
     * @param bytes what it takes of the disk
     * @param unmet the seats of its site of which it knows no term. None while its disk is closed
     * @param isFull whether it refuses rows for want of room
     * @param isFirstRun whether its process has run since before it was listed, and has opened its disk only once
     */
    public record ReplicaReport(
            @Tag(1) ReplicaId id,
            @Tag(2) String waitingFor,
            @Tag(3) boolean hasFailed,
            @Tag(4) long bytes,
            @Tag(64) List<Integer> unmet,
            @Tag(65) boolean votes,
            @Tag(80) boolean isFull,
            @Tag(85) boolean isFirstRun) {}
}
