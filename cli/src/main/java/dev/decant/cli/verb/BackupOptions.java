package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import picocli.CommandLine.Option;

/** What a backup and a restore both take: which tables, and how fast. */
final class BackupOptions {

    @Option(names = "--table", paramLabel = "TABLE", description = "Only this table (default: all).")
    String table;

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only tables whose names start so.")
    String prefix;

    @Option(names = "--rate", paramLabel = "RATE", description = "At most so fast (default 20MB/s).")
    private String rate = "20MB/s";

    DocumentCounter newTally() {
        return new DocumentCounter(Units.parseRate(rate));
    }

    boolean selects(String name) {
        return table == null ? prefix == null || name.startsWith(prefix) : name.equals(table);
    }

    /** In words. */
    String selection() {
        if (table != null && prefix != null) {
            throw ExitCode.USAGE.because("give --table or --prefix, not both");
        }
        if (table != null) {
            return "table " + table;
        }
        return prefix == null ? "all tables" : "the tables that start with " + prefix;
    }
}
