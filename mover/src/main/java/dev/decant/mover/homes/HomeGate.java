package dev.decant.mover.homes;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.catalog.StoreClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A server's views for rounds, which let a condition be decided only in its table's home, and no guest that has lost its host decide anything before it has caught up. */
public final class HomeGate implements TableViews {
    private static final String FROM_EVERY_REPLICA =
            ". Every replica of the table must answer: bring back or replace a node that is away";

    private final TableViews views;
    private final Settings settings;
    private final GuestHome guest;
    private final ClusterLevel level;
    private final RoundRequests requests;
    private final SharedRounds<String, String, Void> looks;

    /** @param look reads a table's facts, and has the server forget its view if they give another */
    public HomeGate(
            TableViews views,
            Settings settings,
            StoreClient store,
            Function<String, CompletableFuture<Void>> look,
            RoundRequests requests) {
        this.requests = requests;
        this.views = views;
        this.settings = settings;
        this.guest = new GuestHome(store.directory(), settings.site());
        this.level = store.level();
        this.looks = new SharedRounds<>(Integer.MAX_VALUE, (table, asked) -> look.apply(table));
    }

    @Override
    public CompletableFuture<Held> hold(TableRef table) {
        return views.hold(table)
                .thenCompose(held -> hasCaughtUp(held.view())
                        .thenCompose(has -> has
                                ? CompletableFuture.completedFuture(whileCaughtUp(held))
                                : looks.join(table.name(), table.name())
                                        .thenCompose(looked -> views.hold(table))
                                        .thenCompose(fresh -> hasCaughtUp(fresh.view())
                                                .thenApply(hasNow -> {
                                                    if (!hasNow) {
                                                        throw new Unavailable(
                                                                "patches and conditions wait for this site to take what the others have from its retired host"
                                                                        + FROM_EVERY_REPLICA);
                                                    }
                                                    return whileCaughtUp(fresh);
                                                }))));
    }

    /** A round asks this after its read, which may have been the first to go to the next host. */
    private Held whileCaughtUp(Held held) {
        return new Held(
                held.view(),
                () -> held.stands()
                        .get()
                        .thenCompose(stands ->
                                stands ? hasCaughtUp(held.view()) : CompletableFuture.completedFuture(false)));
    }

    /** Before that level, some movers do not catch up for a guest that is not the home. */
    private CompletableFuture<Boolean> hasCaughtUp(TableView view) {
        return level.hasReached(FormatLevel.V7) && Safeguard.GUEST_HOME_CATCHES_UP.holds()
                ? lostHostsOf(view).thenApply(lost -> view.home().hasOutlived(settings.site(), lost))
                : CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Held> holdToOverwrite(TableRef table) {
        return views.hold(table);
    }

    @Override
    public CompletableFuture<Void> openRounds(TableRef table) {
        return requests.open(table);
    }

    @Override
    public void used(TableRef table, TableView view, Key key) {
        views.used(table, view, key);
    }

    @Override
    public Version marked(Version turn) {
        return views.marked(turn);
    }

    /** No handshake tells the servers that another site's revert has ended. */
    @Override
    public CompletableFuture<Held> holdToPatch(TableRef table) {
        return hold(table)
                .thenCompose(held -> held.view().bars().amendments()
                        ? looks.join(table.name(), table.name()).thenCompose(looked -> hold(table))
                        : CompletableFuture.completedFuture(held));
    }

    /** No handshake tells the servers that a home has opened. So one that would answer "not yet" first reads the facts again. */
    @Override
    public CompletableFuture<Held> holdToDecide(TableRef table, boolean isReserved) {
        return holdToPatch(table)
                .thenCompose(held -> objectionTo(held.view())
                        .thenCompose(objection -> objection.orElse(null) instanceof Unavailable
                                ? looks.join(table.name(), table.name())
                                        .thenCompose(looked -> hold(table))
                                        .thenCompose(fresh -> objectionTo(fresh.view())
                                                .thenApply(again -> unlessObjected(fresh, again, isReserved)))
                                : CompletableFuture.completedFuture(unlessObjected(held, objection, isReserved))));
    }

    /** A try with a reservation is refused only by a round, as all tries must get the same answer. */
    private static Held unlessObjected(Held held, Optional<RuntimeException> objection, boolean isReserved) {
        if (objection.isPresent() && !(isReserved && objection.get() instanceof RequestRefused)) {
            throw objection.get();
        }
        return held;
    }

    @Override
    public CompletableFuture<Optional<RuntimeException>> objectionTo(TableView view) {
        TableHome home = view.home();
        String site = home.latest().site();
        if (site.isEmpty() || !Safeguard.ONLY_HOME_DECIDES.holds()) {
            return objecting(null);
        }
        if (!site.equals(settings.site()) && leaving().contains(site)) {
            return objecting(notYet("a successor of " + site + ", the table's retired home"));
        }
        if (!home.isDeciding()) {
            List<String> awaited = home.awaited(settings.sites());
            return objecting(notYet(
                    awaited.isEmpty()
                            ? site + ", the table's new home, to take what the other sites have"
                                    + (leaving().isEmpty() ? "" : FROM_EVERY_REPLICA)
                            : String.join(", ", awaited) + " to yield to " + site + ", the table's new home"));
        }
        return site.equals(settings.site()) ? objectionAtHome(view) : objecting(RequestRefused.notHome(site));
    }

    private CompletableFuture<Optional<RuntimeException>> objectionAtHome(TableView view) {
        return lostHostsOf(view)
                .thenCompose(lost -> objecting(
                        view.home().hasOutlived(lost) || !Safeguard.GUEST_HOME_CATCHES_UP.holds()
                                ? null
                                : notYet("the table's home to take what the other sites have from its retired host"
                                        + FROM_EVERY_REPLICA)));
    }

    /**
     * A guest turns to its next host only a lease after its site has agreed to retire the last. So if the rows came from the next,
     * a list of the sites that is no older than a lease shows that agreement.
     */
    private CompletableFuture<List<String>> lostHostsOf(TableView view) {
        return guest.hostsOf(view.live())
                .thenCompose(hosts -> hosts.isEmpty()
                        ? CompletableFuture.completedFuture(List.of())
                        : settings.ensureSites().thenApply(sure -> GuestHome.lost(hosts, leaving())));
    }

    private List<String> leaving() {
        return settings.siteRegistry().facts().leaving();
    }

    private static Unavailable notYet(String awaited) {
        return new Unavailable("conditions wait for " + awaited);
    }

    private static CompletableFuture<Optional<RuntimeException>> objecting(@Nullable RuntimeException objection) {
        return CompletableFuture.completedFuture(Optional.ofNullable(objection));
    }
}
