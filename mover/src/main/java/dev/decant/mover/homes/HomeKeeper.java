package dev.decant.mover.homes;

import dev.decant.mover.agreement.BarrierRepair;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.CatchUps;
import dev.decant.mover.groups.LastWrites;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.StoreClient;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds the tables whose home needs a mover, and takes each through its {@link HomeChange}. It finds them in the index of claims, by a
 * scan of all tables after a retirement or an upgrade, and among the facts that this mover reads for other work.
 */
public final class HomeKeeper implements CatchUps {
    private static final int TABLES_AT_ONCE = 256;
    private static final int MOST_OPEN_CLAIMS = 1024;

    /** What calls for a scan of all tables. */
    private record Occasion(List<String> retired, boolean givesFirstHomes) {
        static final Occasion NONE = new Occasion(List.of(), false);
    }

    private final Ports ports;
    private final Settings settings;
    private final MoverMembership membership;
    private final HomeChange.Setting setting;
    private final FirstHomes firstHomes;
    private final PeriodicTask stepping;
    private final PeriodicTask scanning;
    private final PeriodicTask giving;
    private final ConcurrencyLimiter places = new ConcurrencyLimiter(() -> TABLES_AT_ONCE);
    private final Map<String, HomeChange> due = new LinkedHashMap<>();
    private final Set<String> underWay = new HashSet<>();

    /** That of the last scan, unless it has failed or the movers have changed since. */
    private Occasion scannedAfter = Occasion.NONE;

    /** @param handshake ends once every server of this site goes by facts of the table that it has read after the call */
    public HomeKeeper(
            Ports ports,
            Settings settings,
            MoverMembership membership,
            StoreClient store,
            Function<String, CompletableFuture<Void>> handshake,
            LastWrites lastWrites,
            Supplier<BarrierRepair> repairs) {
        this.ports = ports;
        this.settings = settings;
        this.membership = membership;
        Limits limits = settings.limits();
        Catalog catalog = new Catalog(ports, limits);
        this.setting = new HomeChange.Setting(
                ports,
                settings,
                new HomeClaims(ports, limits, catalog),
                new GuestHome(store.directory(), settings.site()),
                new Rounds(ports, limits, store.ballots(), TableViews.byReading(catalog::load, settings.site())),
                handshake,
                lastWrites,
                repairs);
        this.stepping = new PeriodicTask(ports, limits::lately, this::step);
        this.scanning = new PeriodicTask(ports, limits::lately, this::scan);
        this.firstHomes = new FirstHomes(ports, settings, setting.claims(), membership::owns);
        this.giving = new PeriodicTask(ports, limits::lately, this::give);
        catalog.onLoad(firstHomes::notice);
        membership.onChange(() -> scannedAfter = Occasion.NONE);
    }

    public List<PeriodicTask> routines() {
        return List.of(stepping, scanning, giving);
    }

    public void notice(TableFacts facts) {
        firstHomes.notice(facts);
        Async.detach(takeUpIfDue(facts));
    }

    @Override
    public CompletableFuture<Void> noteNewCopy(MoveTask task) {
        return HomeChange.noteNewCopy(setting, task);
    }

    @Override
    public CompletableFuture<Void> requireCaughtUp(TableFacts facts) {
        return HomeChange.owesACatchUp(setting, facts).thenAccept(owes -> {
            if (owes) {
                throw new Unavailable(
                        "every replica of the table to give up a retired site's last writes, or be replaced");
            }
        });
    }

    /** Every mover of every site reads all open claims in each step, so tens of thousands must not be made at once. */
    private CompletableFuture<Void> give() {
        return !firstHomes.hasWaiting()
                ? Async.done()
                : setting.claims()
                        .open()
                        .thenCompose(open -> firstHomes.giveSome(
                                Math.max(0, Math.min(TABLES_AT_ONCE, MOST_OPEN_CLAIMS - open.size()))));
    }

    private CompletableFuture<Void> takeUpIfDue(TableFacts facts) {
        return HomeChange.isDue(setting, facts).thenAccept(isDue -> {
            if (isDue && membership.owns(facts.table()) && !due.containsKey(facts.table())) {
                takeUp(facts.table());
                stepping.hurry();
            }
        });
    }

    private void takeUp(String table) {
        due.computeIfAbsent(table, first -> new HomeChange(setting, table));
    }

    /** It only begins the steps, so that a table which waits holds up no other. */
    private CompletableFuture<Void> step() {
        return setting.claims().open().thenAccept(entries -> {
            Map<String, List<HomeClaims.Entry>> listed = entries.stream()
                    .collect(Collectors.groupingBy(HomeClaims.Entry::table, LinkedHashMap::new, Collectors.toList()));
            listed.keySet().forEach(this::takeUp);
            due.keySet().removeIf(table -> !membership.owns(table));
            new LinkedHashMap<>(due).forEach((table, change) -> {
                if (underWay.add(table)) {
                    advance(table, change, listed.getOrDefault(table, List.of()));
                }
            });
        });
    }

    private void advance(String table, HomeChange change, List<HomeClaims.Entry> listed) {
        List<String> retired = settings.retiredSites();
        Async.whenEnded(
                places.pass(
                        () -> stepping.isStarted() ? change.advance(listed) : CompletableFuture.completedFuture(false)),
                (mayHaveMore, failure) -> {
                    underWay.remove(table);
                    if (failure != null) {
                        PeriodicTask.reportIfBug(ports, table, failure);
                    } else if (!mayHaveMore && retired.equals(settings.retiredSites())) {
                        // After a further retirement, its scan may have found the table taken up already.
                        due.remove(table);
                    }
                });
    }

    private CompletableFuture<Void> scan() {
        Occasion now = new Occasion(settings.retiredSites(), firstHomes.areGiven());
        // Below that level no table has a home, and nothing about one may be written.
        if (scannedAfter.equals(now) || !ports.level().hasReached(FormatLevel.V4)) {
            return Async.done();
        }
        scannedAfter = now;
        return MetadataReads.walk(
                        (from, limit) -> ports.metadata().read(CatalogIndexes.DIRECTORY, from, limit),
                        "",
                        settings.limits().partitionPageLines(),
                        page -> Async.forEach(page, settings.limits().catalogCalls(), row -> look(row.key()))
                                .thenApply(looked -> scanning.isStarted()))
                .whenComplete((walked, failure) -> scannedAfter = failure == null ? scannedAfter : Occasion.NONE);
    }

    /** A table whose facts cannot be read now is tried again by itself. */
    private CompletableFuture<Void> look(String table) {
        return !membership.owns(table)
                ? Async.done()
                : setting.claims()
                        .catalog()
                        .load(table)
                        .thenCompose(this::takeUpIfDue)
                        .exceptionally(failure -> {
                            PeriodicTask.reportIfBug(ports, table, failure);
                            takeUp(table);
                            return null;
                        });
    }
}
