package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Terminal;
import dev.decant.client.Listing;
import java.util.List;
import picocli.CommandLine.Option;

/** Keeps a list short unless more is asked for, and says when it did. */
final class LimitOption {
    @Option(
            names = {"-L", "--limit"},
            paramLabel = "N",
            description = "Show at most so many; 0 for all (default 100).")
    private int limit = 100;

    <T> List<T> of(Listing<T> listing, Terminal terminal) {
        if (limit < 0) {
            throw ExitCode.USAGE.because("--limit cannot be negative");
        }
        if (limit == 0) {
            return listing.stream().toList();
        }
        List<T> items = listing.pageSize(Math.min(limit, 999) + 1).stream()
                .limit(limit + 1L)
                .toList();
        if (items.size() <= limit) {
            return items;
        }
        terminal.note("Showing the first " + limit + ". Use --limit 0 for all.");
        return items.subList(0, limit);
    }
}
