package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Terminal;
import dev.decant.client.Listing;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** Keeps a list short unless more is asked for, and says when it did. */
final class LimitOption {
    @Option(
            names = {"-L", "--limit"},
            paramLabel = "N",
            description = "Show at most so many; 0 for all (default 100).")
    private int limit = 100;

    <T> List<T> of(Listing<T> listing, Terminal terminal) {
        List<T> items = new ArrayList<>();
        forEach(listing, terminal, items::add);
        return items;
    }

    <T> void forEach(Listing<T> listing, Terminal terminal, Consumer<T> action) {
        if (limit < 0) {
            throw ExitCode.USAGE.because("--limit cannot be negative");
        }
        Iterator<T> items = (limit == 0 ? listing : listing.pageSize(Math.min(limit, 999) + 1)).iterator();
        for (long shown = 0; (limit == 0 || shown < limit) && items.hasNext(); shown++) {
            action.accept(items.next());
        }
        if (items.hasNext()) {
            terminal.note("Showing the first " + limit + ". Use --limit 0 for all.");
        }
    }
}
