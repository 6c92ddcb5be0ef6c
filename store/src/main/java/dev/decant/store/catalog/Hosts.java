package dev.decant.store.catalog;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.LeaseStart;
import dev.decant.store.format.Group;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which site's replicas a guest uses. All of its processes must use the same, or a read could miss a write. That choice changes only
 * when the host is retired, and they never use both: they leave the old host within a lease of their site's agreeing to retire it,
 * no site fences it sooner than that, and they turn to the next once they know of the fence.
 */
final class Hosts {
    private static final int MOST_RENEWALS = 3;

    private final ProtocolLoop loop;
    private final StoreAccess access;
    private final CharterSource charters;
    private final Supplier<CatalogStore> catalog;
    private final Set<String> leaving = new HashSet<>();
    private CompletableFuture<Void> renewal = Async.done();
    private @Nullable LeaseStart granted;

    Hosts(ProtocolLoop loop, StoreAccess access, CharterSource charters, Supplier<CatalogStore> catalog) {
        this.loop = loop;
        this.access = access;
        this.charters = charters;
        this.catalog = catalog;
    }

    CompletableFuture<Optional<String>> find(Group group, String site) {
        if (group.isIn(site)) {
            return CompletableFuture.completedFuture(Optional.of(site));
        }
        return leased(MOST_RENEWALS).thenApply(leased -> choose(group, site));
    }

    /** A pause, or a step of a clock here or at the nodes, can end a lease while it is being taken. */
    private CompletableFuture<Void> leased(int renewalsLeft) {
        if (renewal.isDone() && !isYoungerThan(charters.leases().toHold().dividedBy(3))) {
            renewal = renew();
        }
        return renewalsLeft == 0 || isYoungerThan(charters.leases().toHold())
                ? Async.done()
                : renewal.thenCompose(renewed -> leased(renewalsLeft - 1));
    }

    private Optional<String> choose(Group group, String site) {
        if (!isYoungerThan(charters.leases().toHold())) {
            throw new Unavailable("the catalog in " + access.site() + " to say which sites are retired");
        }
        Optional<String> host =
                group.only().stream().filter(it -> !charters.shutsOut(it)).findFirst();
        if (site.equals(access.site())
                && host.filter(leaving::contains).isPresent()
                && Safeguard.ONE_HOST_AT_A_TIME.holds()) {
            throw new Unavailable("the retirement of " + host.get() + ", whose replicas this site has used");
        }
        return host;
    }

    private boolean isYoungerThan(Duration age) {
        return granted != null && granted.isWithin(age);
    }

    private CompletableFuture<Void> renew() {
        LeaseStart asked = new LeaseStart(loop, catalog.get());
        return SiteRegistry.leaving(catalog.get(), access.site())
                .thenAcceptBoth(catalog.get().readFences(), (agreed, charter) -> {
                    leaving.addAll(agreed);
                    granted = asked;
                });
    }
}
