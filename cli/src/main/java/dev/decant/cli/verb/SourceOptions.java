package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Backups;
import dev.decant.client.DecantException.Refused;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which table of which point a restore or a revert reads. */
final class SourceOptions {
    @Option(
            names = "--backup",
            paramLabel = "BACKUP",
            description = "The backup (default: the only one that has the table).")
    private @Nullable String backup;

    @Option(
            names = "--bucket",
            paramLabel = "NAME",
            description = "For another cluster's backup, or one that has ended (default: the backup's own).")
    private @Nullable String bucket;

    @Option(names = "--from", paramLabel = "TABLE", description = "The table in the backup (default: the same name).")
    private @Nullable String from;

    @Option(names = "--point", paramLabel = "ID", description = "The point. See: decant backup points.")
    private @Nullable String point;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "The last point that had ended by then, such as 2027-01-05T09:00:00Z, or 'now'.")
    private @Nullable String at;

    Backups.Source of(String name, CommandSession session) {
        if ((point == null) == (at == null)) {
            throw ExitCode.USAGE.because("give either --point or --at");
        }
        String table = from == null ? name : from;
        String time = at == null ? null : timeOf(at).toString();
        if (backup != null && bucket != null) {
            return new Backups.Source(bucket, backup, table, point, time);
        }
        List<Backups.Backup> fitting = session.client().backups().list().execute().stream()
                .filter(it -> backup == null
                        ? table.startsWith(it.tablePrefix())
                        : it.name().equals(backup))
                .filter(it -> bucket == null || it.bucket().equals(bucket))
                .toList();
        if (fitting.size() != 1) {
            throw ExitCode.REFUSED.because(
                    fitting.isEmpty()
                            ? "no such backup is scheduled here: give both --backup and --bucket"
                            : "several backups have " + table + ": give --backup");
        }
        return new Backups.Source(fitting.get(0).bucket(), fitting.get(0).name(), table, point, time);
    }

    /** A server of release 0.7.0 cannot tell beforehand, and finds the point when it is asked to use it. */
    static Optional<Backups.Saved> find(Backups.Source source, CommandSession session) {
        try {
            return Optional.of(session.client().backups().find(source).execute());
        } catch (Refused refused) {
            if (!refused.code().equals("unknown-path")) {
                throw refused;
            }
            return Optional.empty();
        }
    }

    static String describe(Backups.Source source, Optional<Backups.Saved> found) {
        return found.map(SourceOptions::describe)
                .orElse("table %s in backup %s".formatted(source.table(), source.backup()));
    }

    static String describe(Backups.Saved it) {
        return "table %s in point %s of backup %s, which ended at %s"
                .formatted(it.table(), it.point(), it.backup(), it.ended());
    }

    /** The latest point must not depend on this machine's clock. */
    private static Instant timeOf(String text) {
        try {
            return text.equals("now")
                    ? Instant.parse("9999-01-01T00:00:00Z")
                    : OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw ExitCode.USAGE.because("--at must be a time such as 2027-01-05T09:00:00Z, or now");
        }
    }
}
