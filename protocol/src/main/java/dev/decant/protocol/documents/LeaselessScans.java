package dev.decant.protocol.documents;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.documents.Documents.Scanned;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.SharedRounds;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Scans of what no lease covers: a deleted table that is still retained, and any table in a retired site. */
public final class LeaselessScans {
    /** Reads one page by a view. */
    interface Pages {
        CompletableFuture<Scanned> scan(String table, TableView view, KeySpan span, int limit);
    }

    private final Ports ports;
    private final Catalog catalog;
    private final SharedRounds<String, String, TableFacts> loads;
    private final SiteRegistry sites;
    private final Predicate<Storage> isStoredHere;
    private final Pages pages;

    LeaselessScans(Ports ports, Catalog catalog, SiteRegistry sites, Predicate<Storage> isStoredHere, Pages pages) {
        this.ports = ports;
        this.catalog = catalog;
        this.sites = sites;
        this.isStoredHere = isStoredHere;
        this.pages = pages;
        this.loads = new SharedRounds<>(Integer.MAX_VALUE, (table, asked) -> catalog.load(table));
    }

    CompletableFuture<Scanned> scanInRetiredSite(TableRef table, KeySpan span, int limit) {
        return scanWithoutLease(this::afterRetirement, table, span, limit);
    }

    /**
     * Like {@link Documents#scan}, in a deleted table that is still retained: without an id, the latest such. It takes no cancel, so
     * it does without a mirror that does not answer, if that loses nothing.
     */
    public CompletableFuture<Scanned> scanDeleted(TableRef table, KeySpan span, int limit) {
        return scanRetained(table, span, limit)
                .exceptionallyCompose(failure -> sites.isRetiredHere() && Async.cause(failure) instanceof Unavailable
                        ? scanWithoutLease(
                                which -> asItLastWas(which).thenApply(this::withoutFarMirrors), table, span, limit)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Scanned> scanRetained(TableRef table, KeySpan span, int limit) {
        return asItLastWas(table).thenCompose(last -> {
            TableRef found = TableRef.of(table.name(), last.number());
            List<Storage> mirrors =
                    last.viewIn(sites.facts().site()).live().stream().skip(1).toList();
            // The mirrors are asked first, as a page that fails is tried several times.
            return Async.map(mirrors, mirror -> ports.rows().scan(mirror, span, 1))
                    .thenCompose(answered -> scanWithoutLease(this::retained, found, span, limit))
                    .exceptionallyCompose(
                            failure -> !mirrors.isEmpty() && Async.cause(failure) instanceof Unavailable cause
                                    ? scanWithoutMirrors(found, span, limit, cause)
                                    : CompletableFuture.failedFuture(failure));
        });
    }

    /** Like {@link #scanDeleted}, but it lacks any write that the primary has lost with its disks, and a mirror has not. */
    public CompletableFuture<Scanned> scanDeletedPrimary(TableRef table, KeySpan span, int limit) {
        return scanWithoutLease(
                which -> retained(which)
                        .thenApply(view ->
                                new TableView(view.incarnation(), view.live().subList(0, 1), view.versionFloor())),
                table,
                span,
                limit);
    }

    /** For the client that fills the table, and wants to know how far it has come. Any other table is read as usual. */
    public CompletableFuture<Scanned> scanUnfinished(
            TableRef table, KeySpan span, int limit, Supplier<CompletableFuture<Scanned>> asUsual) {
        return whileFilled(table)
                .thenCompose(view -> view.isEmpty()
                        ? asUsual.get()
                        : scanWithoutLease(
                                which -> whileFilled(which).thenApply(it -> it.orElseThrow(which::notReady)),
                                table,
                                span,
                                limit));
    }

    /** Empty unless a client is filling the table. No move can change its storages meanwhile, but a racing creation can. */
    CompletableFuture<Optional<TableView>> whileFilled(TableRef table) {
        return loads.join(table.name(), table.name())
                .thenApply(facts -> table.in(facts)
                        .filter(it -> facts.restoreOf(it).awaitsClient())
                        .map(it -> it.viewIn(sites.facts().site()))
                        .filter(view -> !view.live().isEmpty()));
    }

    /** Every write went to the primary. Only a retired site's may have reached a mirror alone. */
    private CompletableFuture<Scanned> scanWithoutMirrors(TableRef table, KeySpan span, int limit, Unavailable cause) {
        if (!sites.facts().retired().isEmpty()) {
            throw new Unavailable(
                    "a copy of the deleted table does not answer, and its retention waits for that. Its mirror may have writes"
                            + " that its primary has lost: to do without those, scan with primaryOnly=true, or export with --primary-only ("
                            + cause.getMessage() + ")",
                    cause);
        }
        return scanDeletedPrimary(table, span, limit);
    }

    private CompletableFuture<Scanned> scanWithoutLease(
            Function<TableRef, CompletableFuture<TableView>> look, TableRef table, KeySpan span, int limit) {
        return look.apply(table)
                .thenCompose(view -> pages.scan(table.name(), view, span, limit)
                        // Nothing is purged before this site knows of the expiry, so a second look shows that the page
                        // is whole.
                        .thenCompose(scanned -> look.apply(scanned.table()).thenApply(after -> {
                            if (!after.equals(view)) {
                                throw new Unavailable("the facts of table " + table + " changed");
                            }
                            return scanned;
                        })));
    }

    /** A retired site may have served a table and lost the record that it is ready, which nothing there writes again. */
    private CompletableFuture<TableView> afterRetirement(TableRef table) {
        return catalog.load(table.name())
                .thenApply(facts -> table.in(facts)
                        .map(it -> requireWhole(facts, it))
                        .map(it -> it.primary().isEmpty()
                                ? new TableView(it.number(), it.everLive(sites.remaining()), it.versionFloor())
                                : withoutFarMirrors(it))
                        .filter(view -> !view.live().isEmpty())
                        .orElseThrow(table::notFound));
    }

    /** A retired site never reaches those again. All that it acknowledged is in the storage to which it last switched. */
    private TableView withoutFarMirrors(TableIncarnation table) {
        String site = sites.facts().site();
        List<Storage> near = table.viewIn(site).live().stream()
                .filter(it -> isStoredHere.test(it) || table.lastSwitchIn(site).equals(Optional.of(it)))
                .toList();
        return new TableView(table.number(), table.orMaybeServed(near), table.versionFloor());
    }

    private CompletableFuture<TableView> retained(TableRef table) {
        return asItLastWas(table)
                .thenApply(last -> new TableView(
                        last.number(),
                        last.orMaybeServed(last.viewIn(sites.facts().site()).live()),
                        last.versionFloor()));
    }

    private CompletableFuture<TableIncarnation> asItLastWas(TableRef table) {
        return catalog.load(table.name())
                .thenApply(facts -> facts.retained()
                        .filter(incarnation -> table.allows(incarnation.number()))
                        .findFirst()
                        .flatMap(TableIncarnation::retained)
                        .map(it -> requireWhole(facts, it))
                        .orElseThrow(() -> new RequestRefused(
                                RequestRefused.Kind.NOT_FOUND,
                                "table-not-found",
                                "no deleted table " + table + " is retained")));
    }

    /** The site has acknowledged no write to such a table, and a part of its rows must not pass for all. */
    private TableIncarnation requireWhole(TableFacts facts, TableIncarnation table) {
        if (facts.restoreOf(table).isAwaitedIn(sites.facts().site())) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "table-restoring",
                    "the restore of table " + facts.table() + " never became whole in this site");
        }
        return table;
    }
}
