package dev.decant.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adding, draining and removing storage nodes while the cluster runs. {@link DecantClient#nodes} shows how far each has come. */
public final class Machines {
    private final Transport transport;
    private final @Nullable Boolean dryRun;

    /**
     * @param replicas how many change machines
     * @param bytes about how many that copies
     * @param stranded the replicas that have nowhere to go until a node is added
     */
    public record Change(String name, String site, String ring, int replicas, long bytes, int stranded) {}

    /** @param placement null for the catalog */
    public record Group(String id, String ring, @Nullable String placement, List<Replica> replicas) {}

    /** @param state {@code voting}, {@code joining} or {@code down} */
    public record Replica(
            String site,
            String node,
            String state,
            @Nullable Long bytes) {}

    Machines(Transport transport, @Nullable Boolean dryRun) {
        this.transport = transport;
        this.dryRun = dryRun;
    }

    /** Its calls are checked and answered as usual, and change nothing. */
    public Machines dryRun() {
        return new Machines(transport, true);
    }

    /**
     * The node then takes its share of the ring's replicas. For one that is being drained, this ends the drain.
     *
     * @param address {@code HOST:PORT}, as in its configuration
     * @param rack null for the one in its configuration
     */
    public Call<Change> add(String name, String site, String ring, String address, @Nullable String rack) {
        record Spec(
                String site,
                String ring,
                String address,
                @Nullable String rack) {}
        return change(Request.put("nodes", name).body(new Spec(site, ring, address, rack)));
    }

    /** Refused if its replicas have nowhere to go. */
    public Call<Change> drain(String name) {
        return change(Request.post("nodes", name, "drain"));
    }

    /** What {@link #drain} would do once those other nodes are being drained. It changes nothing. */
    public Call<Change> rehearseDrain(String name, List<String> after) {
        return dryRun().change(Request.post("nodes", name, "drain")
                .query("after", after.isEmpty() ? null : String.join(",", after)));
    }

    /**
     * For good. Refused unless the node is drained or down.
     *
     * @param acceptLoss also if it may have the last copy of an acknowledged write
     */
    public Call<Change> remove(String name, boolean acceptLoss) {
        return change(Request.delete("nodes", name).query("acceptLoss", acceptLoss));
    }

    /** The catalog's too. */
    public Listing<Group> groups() {
        return new Listing<>(transport, Request.get("groups"), "groups", Group.class);
    }

    private Call<Change> change(Request request) {
        return transport.call(request.query("dryRun", dryRun), Change.class);
    }
}
