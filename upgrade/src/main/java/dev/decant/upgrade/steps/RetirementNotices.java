package dev.decant.upgrade.steps;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.sites.SiteFact;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Bugs;
import dev.decant.upgrade.cql.OldCatalog;
import dev.decant.upgrade.cql.RingsConfig;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps telling retired sites to stop, as movers do once they run. One that was only cut off may return at any time, with servers of
 * either release.
 */
final class RetirementNotices implements AutoCloseable {
    private static final long EVERY_SECONDS = 3;

    private final ScheduledExecutorService threads =
            Executors.newScheduledThreadPool(2, new DefaultThreadFactory("notices", true));
    private final String site;
    private final RingsConfig rings;
    private volatile List<String> retired = List.of();
    private volatile @Nullable OldCatalog old;

    RetirementNotices(String site, NewCluster fresh, RingsConfig rings) {
        this.site = site;
        this.rings = rings;
        repeat((to, notice) -> fresh.await(() -> fresh.store().fence().writeTo(to, SiteRegistry.NOTICE, notice)));
        repeat(this::tellOldServers);
    }

    /** Only once both stores have fenced them. */
    void tell(List<String> sites) {
        retired = sites;
    }

    private void repeat(BiConsumer<String, MetadataRow> write) {
        threads.scheduleWithFixedDelay(
                () -> {
                    List<String> sites = retired;
                    for (String to : sites) {
                        try {
                            write.accept(to, new SiteFact(site, SiteFact.Stage.FENCED, sites).toRow());
                        } catch (RuntimeException e) {
                            Bugs.reportIfBug(e);
                        }
                    }
                },
                0,
                EVERY_SECONDS,
                TimeUnit.SECONDS);
    }

    private void tellOldServers(String to, MetadataRow notice) {
        OldCatalog catalog = old;
        if (catalog == null) {
            catalog = new OldCatalog(rings);
            old = catalog;
        }
        catalog.of(to).writeAtQuorum(SiteRegistry.NOTICE.name(), notice);
    }

    @Override
    public void close() {
        threads.shutdown();
        OldCatalog catalog = old;
        if (catalog != null) {
            catalog.close();
        }
    }
}
