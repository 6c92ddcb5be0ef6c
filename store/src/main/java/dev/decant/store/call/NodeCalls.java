package dev.decant.store.call;

import dev.decant.store.call.Call.Callee;
import dev.decant.store.call.Call.Nothing;
import dev.decant.store.format.Charter;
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

    /** An operator's word that no disk of the node's site was put back, so that the joins under way do without the other sites' silent nodes. */
    public static final Call<Nothing, Nothing> GO_ON =
            new Call<>(84, "go-on", Callee.NODE, Lane.CLIENT, Nothing.class, Nothing.class);

    /** Tells a node that it has been running since before its cluster's id was drawn, so that it has forgotten nothing. */
    public static final Call<Start, Nothing> WITNESSED =
            new Call<>(85, "witnessed", Callee.NODE, Lane.CLIENT, Start.class, Nothing.class);

    private NodeCalls() {}

    /**
     * @param isSure whether it has read the fences from its site's catalog in this run, so that its charter is no old one
     */
    public record Greeting(
            @Tag(1) NodeRef node,
            @Tag(2) Optional<Charter> charter,
            @Tag(3) boolean isSure,
            @Tag(4) Start start) {}

    /** @param id random, and drawn anew at each start of a node */
    public record Start(@Tag(1) long id) {}

    /** @param waitingFor why the node is not ready, or empty if it has learnt its replicas and they all vote */
    public record Report(
            @Tag(1) NodeRef node,
            @Tag(2) String waitingFor,
            @Tag(3) List<ReplicaReport> replicas,
            @Tag(4) long usedBytes,
            @Tag(5) long freeBytes,
            @Tag(6) long rowsPerSecond,
            @Tag(7) long compacting,
            @Tag(8) long setAside) {
        public boolean isReady() {
            return waitingFor.isEmpty();
        }
    }

    /**
     * @param waitingFor why it does not vote, or empty if it does
     * @param hasFailed whether that is its disk, so that it is not even catching up
     */
    public record ReplicaReport(
            @Tag(1) ReplicaId id,
            @Tag(2) String waitingFor,
            @Tag(3) boolean hasFailed) {}
}
