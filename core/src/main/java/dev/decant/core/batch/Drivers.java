package dev.decant.core.batch;

import dev.decant.core.Settings;
import dev.decant.core.catalog.Books;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Crowd;
import dev.decant.core.flow.Routine;
import dev.decant.core.port.Ports;
import dev.decant.core.tables.Desk;
import dev.decant.core.tables.Moves;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Keeps a {@link Driver} going for each unfinished batch of this site that falls to this mover. */
public final class Drivers {
    private final Ports ports;
    private final Settings settings;
    private final Predicate<String> owns;
    private final BatchBook book;
    private final Books books;
    private final Moves moves;
    private final Map<String, Driver> drivers = new HashMap<>();

    /** @param books of their own, as a mover does not hear the news that its own books tell */
    public Drivers(Ports ports, Settings settings, Books books, Crowd crowd, Predicate<String> owns) {
        this.ports = ports;
        this.settings = settings;
        this.owns = owns;
        this.book = new BatchBook(ports, settings.limits());
        this.books = books;
        this.moves = new Moves(ports, settings, books, new Desk(ports.loop(), settings, books, crowd, facts -> {}));
    }

    public Routine routine() {
        return new Routine(
                ports, settings.limits()::batchRound, () -> book.unfinished().thenCompose(this::round));
    }

    private CompletableFuture<?> round(List<String> unfinished) {
        List<String> own =
                unfinished.stream().filter(id -> owns.test("batch " + id)).toList();
        drivers.keySet().retainAll(own);
        return Async.map(own, id -> book.findPlan(id).thenCompose(found -> round(id, found)));
    }

    private CompletableFuture<Void> round(String id, Optional<Batch> found) {
        if (found.isEmpty()) {
            return Async.done();
        }
        Batch batch = found.get();
        if (!batch.header().origin().site().equals(settings.site())) {
            // The same plan was applied in two sites at once, and the other's header won. Ours may yet land and win,
            // and then the
            // other site gives up, so the batch stays on our list until it has ended.
            return batch.hasEnded() ? book.finish(batch.header()) : Async.done();
        }
        Driver driver = drivers.get(id);
        if (driver != null && driver.drives(batch.header())) {
            return driver.round(batch);
        }
        return book.items(batch.header()).thenCompose(items -> {
            drivers.put(
                    id,
                    new Driver(
                            ports,
                            settings,
                            book,
                            new Errands(settings, books.catalog(), moves, batch.header()),
                            batch,
                            items));
            return drivers.get(id).round(batch);
        });
    }
}
