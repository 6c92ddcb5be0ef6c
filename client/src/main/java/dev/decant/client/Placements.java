package dev.decant.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The places where tables can live. */
public final class Placements {
    private final Transport transport;

    /**
     * Somewhere to keep tables, on one ring of storage nodes.
     *
     * @param state {@code ready}, or {@code closed} to new tables
     * @param bytes the logical size of its tables
     * @param usedBytes on this site's disks, or null if unknown; {@code freeBytes} likewise
     * @param sites the only ones that store its tables, or null if all do
     * @param profile {@code hot}, {@code cold} or {@code archive}, or null from a server of an earlier release
     * @param bucket an archive's, or null
     */
    public record Placement(
            String name,
            String ring,
            String state,
            long tables,
            long bytes,
            Long usedBytes,
            Long freeBytes,
            @Nullable List<String> sites,
            @Nullable String profile,
            @Nullable String bucket) {}

    Placements(Transport transport) {
        this.transport = transport;
    }

    public Call<List<Placement>> list() {
        record All(List<Placement> placements) {}
        return transport.call(Request.get("placements"), All.class).map(All::placements);
    }

    /**
     * Adds a placement while the cluster runs, on a ring whose nodes the cluster already has.
     *
     * @param profile {@code hot} or {@code cold}
     */
    public Call<Placement> add(String name, String ring, String profile) {
        record Spec(String ring, String profile) {}
        return transport.call(Request.put("placements", name).body(new Spec(ring, profile)), Placement.class);
    }

    /** The same, for tables that are stored only in these sites. The other sites use the replicas of the first. */
    public Call<Placement> add(String name, String ring, String profile, List<String> sites) {
        record Spec(String ring, String profile, List<String> sites) {}
        return transport.call(Request.put("placements", name).body(new Spec(ring, profile, sites)), Placement.class);
    }

    /**
     * Adds an archive, whose tables keep their documents in a bucket of the topology.
     *
     * @param sites the only ones that store its tables, or null for all
     */
    public Call<Placement> addArchive(String name, String ring, String bucket, @Nullable List<String> sites) {
        record Spec(String ring, String bucket, @Nullable List<String> sites) {}
        return transport.call(Request.put("placements", name).body(new Spec(ring, bucket, sites)), Placement.class);
    }

    /** Refused until the placement is drained and purged. */
    public Call<Placement> remove(String name) {
        return transport.call(Request.delete("placements", name), Placement.class);
    }
}
