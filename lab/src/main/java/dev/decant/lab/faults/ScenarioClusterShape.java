package dev.decant.lab.faults;

import dev.decant.cluster.ClusterShape;
import java.time.Duration;

/** The clusters that scenarios run on. One with both replicas and rings would need 36 storage nodes. */
public enum ScenarioClusterShape {
    /** One ring, with three replicas in each site. */
    REPLICAS,
    /** A ring for each placement and one for the catalog, with one replica in each site. */
    RINGS,
    /** One ring of six nodes in each of two sites, so that no node holds every row. */
    WIDE,
    /** Like {@link #REPLICAS}, on three racks, for scenarios that leave it on other machines. */
    RACKS,
    /** Two sites with two nodes on each of three racks, where a silent node is soon replaced. */
    IMPATIENT,
    /** Like {@link #REPLICAS}, with TLS and passwords on every connection. */
    SECURE,
    /** One ring, and a last site that the usual clients and checks leave out, so that it can be retired. */
    SPARE_SITE,
    /** Like {@link #REPLICAS}, for scenarios that leave it with more placements or sites than others expect. */
    SITES,
    /** Like {@link #REPLICAS}, where {@code cold} is an archive in a folder. */
    ARCHIVE,
    /** The same in SeaweedFS. */
    ARCHIVE_ON_S3;

    /** In {@link #IMPATIENT}. */
    public static final Duration REPLACE_AFTER = Duration.ofSeconds(30);

    ClusterShape shape(ScenarioLength form) {
        ClusterShape shape =
                new ClusterShape().sites(form.of(2, 4)).servers(2).movers(2).nodeHeapMiB(form.of(384, 768));
        shape.withBucket();
        if (form == ScenarioLength.SHORT) {
            shape.frugal(true);
        }
        if (form == ScenarioLength.SHORT && !ScenarioLength.SMALL_MACHINE) {
            shape.lease(Duration.ofSeconds(4));
        }
        return switch (this) {
            case REPLICAS, SECURE -> shape.nodes(3).sharedRing(true).secure(this == SECURE);
            case ARCHIVE, ARCHIVE_ON_S3 -> {
                shape.bucket().archiveIn("cold");
                yield shape.nodes(3).sharedRing(true);
            }
            case SITES -> shape.nodes(3).sharedRing(true).servers(form.of(1, 2)).movers(1);
            case RACKS ->
                shape.sites(2)
                        .nodes(3)
                        .racks(3)
                        .servers(form.of(1, 2))
                        .movers(form.of(1, 2))
                        .sharedRing(true);
            case IMPATIENT -> RACKS.shape(form).nodes(6).replaceAfter(REPLACE_AFTER);
            case RINGS -> shape.nodes(1).catalogRing(true);
            case SPARE_SITE ->
                shape.sites(form.of(3, 4))
                        .nodes(form.of(1, 3))
                        .movers(form.of(1, 2))
                        .sharedRing(true);
            case WIDE -> shape.sites(2).nodes(6).sharedRing(true);
        };
    }
}
