package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Repairs;
import dev.decant.client.Status;
import dev.decant.client.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The tables that a restore from a folder has filled, and that no site serves yet. They are opened in batches, as each needs a repair. */
final class FilledTables {
    private static final Duration WAIT_AT_MOST = Duration.ofSeconds(10);
    private static final int MOST_TABLES = 100;

    private final CommandSession session;
    private final ProgressWatcher watch;
    private final Status before;
    private final List<Table> waiting = new ArrayList<>();
    private long openedAt = System.nanoTime();

    /** @param before from before any row was sent, or found to be there */
    FilledTables(CommandSession session, ProgressWatcher watch, Status before) {
        this.session = session;
        this.watch = watch;
        this.before = before;
    }

    private static List<String> sitesIn(Status status) {
        return status.sites().stream().map(Status.Site::name).toList();
    }

    void add(Table table) {
        if (table.restoring()) {
            waiting.add(table);
        }
        if (waiting.size() >= MOST_TABLES || System.nanoTime() - openedAt >= WAIT_AT_MOST.toNanos()) {
            open();
        }
    }

    void open() {
        if (waiting.isEmpty()) {
            return;
        }
        Repairs repairs = session.client().repairs();
        String id = repairs.start(waiting.stream().map(Table::name).toList()).execute();
        Repairs.State state = watch.until(
                session,
                repairs.state(id),
                it -> it != Repairs.State.RUNNING,
                it -> new Reading("spreading", null, "the rows to reach every site"));
        if (state == Repairs.State.FAILED) {
            throw ExitCode.FAILED.because("the rows have not reached every site: run this again");
        }
        // This site may have kept the rows in that one.
        if (!sitesIn(session.client().status().execute()).containsAll(sitesIn(before))) {
            throw ExitCode.FAILED.because("a site has been retired meanwhile: run this again");
        }
        waiting.forEach(it -> session.client().tables().endFill(it).execute());
        waiting.clear();
        openedAt = System.nanoTime();
    }
}
