package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Busiest;
import dev.decant.client.Tables;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "top",
        description = "Show the busiest tables, tokens or keys of all sites, over about 15 seconds.",
        footer = """

                Examples:
                  decant top
                  decant top tokens --by bytes
                  decant top keys reviews""")
public final class TopVerb implements Runnable {
    enum Kind {
        TABLES,
        TOKENS,
        KEYS
    }

    @Parameters(
            index = "0",
            paramLabel = "tables|tokens|keys",
            arity = "0..1",
            description = "What to rank (default: tables).")
    private Kind kind = Kind.TABLES;

    @Parameters(index = "1", paramLabel = "TABLE", arity = "0..1", description = "Whose keys to rank.")
    private @Nullable String table;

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
        if ((kind == Kind.KEYS) != (table != null) || (kind == Kind.KEYS && by != Busiest.By.REQUESTS)) {
            throw ExitCode.USAGE.because("give a table with keys, and only then. Keys are ranked by requests");
        }
        if (table != null) {
            session.show(session.client().tables().topKeys(table, limit).execute(), TopVerb::keys);
        } else if (kind == Kind.TABLES) {
            session.show(session.client().tables().top(by, limit).execute(), TopVerb::tables);
        } else {
            session.show(session.client().tokens().top(by, limit).execute(), TopVerb::tokens);
        }
    }

    private static Columns keys(List<Tables.HotKey> top) {
        var columns = Columns.headed("KEY OR PREFIX", "REQUESTS/S");
        top.forEach(it ->
                columns.row(it.key() == null ? "(no such document)" : it.key(), Units.decimal(it.requestsPerSecond())));
        return columns;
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
