package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Busiest;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "top",
        description = "Show the busiest tables or tokens of all sites, over about 15 seconds.",
        footer = """

                Examples:
                  decant top
                  decant top tokens --by bytes""")
public final class TopVerb implements Runnable {
    enum Kind {
        TABLES,
        TOKENS
    }

    @Parameters(paramLabel = "tables|tokens", arity = "0..1", description = "What to rank (default: tables).")
    private Kind kind = Kind.TABLES;

    @Option(names = "--by", paramLabel = "requests|bytes", description = "What to rank by (default: requests).")
    private Busiest.By by = Busiest.By.REQUESTS;

    @Option(
            names = {"-L", "--limit"},
            paramLabel = "N",
            description = "Show at most so many (default 20).")
    private int limit = 20;

    @Mixin
    private CommandSession session;

    @Override
    public void run() {
        if (kind == Kind.TABLES) {
            session.show(session.client().tables().top(by, limit).execute(), TopVerb::tables);
        } else {
            session.show(session.client().tokens().top(by, limit).execute(), TopVerb::tokens);
        }
    }

    private static Columns tables(List<Busiest> top) {
        var columns = Columns.headed("TABLE", "REQUESTS/S", "BYTES/S");
        top.forEach(
                it -> columns.row(it.name(), Units.decimal(it.requestsPerSecond()), Units.bytes(it.bytesPerSecond())));
        return columns;
    }

    private static Columns tokens(List<Busiest> top) {
        var columns = Columns.headed("TOKEN", "REQUESTS/S", "BYTES/S", "REFUSED/S");
        top.forEach(it -> columns.row(
                it.name(),
                Units.decimal(it.requestsPerSecond()),
                Units.bytes(it.bytesPerSecond()),
                Units.decimal(it.refusedPerSecond())));
        return columns;
    }
}
