package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Backups;
import dev.decant.client.Backups.State;
import dev.decant.client.DecantException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The verbs of {@code decant backup} for backups to a bucket. They are inherited, as the noun by itself saves to a folder. */
abstract class BucketBackupVerbs {
    private static final String NAME = "The backup's name.";

    @Command(
            description =
                    "Have this site's storage nodes back tables up to a bucket, again and again. Options that are left out stay as they are.")
    void schedule(
            @Parameters(paramLabel = "BACKUP", description = NAME) String name,
            @Option(
                            names = "--bucket",
                            paramLabel = "NAME",
                            required = true,
                            description = "One that the topology names.")
                    String bucket,
            @Option(
                            names = "--prefix",
                            paramLabel = "PREFIX",
                            description = "Only tables whose names start so (at first: all).")
                    @Nullable
                    String prefix,
            @Option(
                            names = "--every",
                            paramLabel = "DURATION",
                            description = "How often to make a point, or 'never' (at first: 1h).")
                    @Nullable
                    String every,
            @Option(
                            names = "--keep",
                            paramLabel = "DURATION",
                            description =
                                    "How long to keep each point (at first: 35d). It asks before it shortens this.")
                    @Nullable
                    Duration keep,
            @Mixin ChangeSession.Destructive change) {
        Duration interval = every == null ? null : every.equals("never") ? Duration.ZERO : Units.parseDuration(every);
        if (Duration.ZERO.equals(interval) && !"never".equals(every)) {
            throw ExitCode.USAGE.because("--every must be at least 5s, or never");
        }
        Backups backups = change.client().backups();
        Optional<Backups.Backup> present = backups.find(name).execute();
        String covered = prefix != null
                ? prefix
                : present.map(Backups.Backup::tablePrefix).orElse("");
        String action = "back up %s to bucket %s"
                .formatted(covered.isEmpty() ? "all tables" : "the tables that start with " + covered, bucket);
        Optional<String> loss = keep == null ? Optional.empty() : lossBy(keep, name, present, backups);
        if (loss.isPresent() ? change.proceedsTo(action + loss.get()) : change.proceedsUnasked(action)) {
            change.show(backups.schedule(name, bucket, prefix, interval, keep).execute(), it -> summary(List.of(it)));
        }
    }

    /** A backup whose schedule has ended still has its points, and shows no {@code keep}. */
    private static Optional<String> lossBy(
            Duration keep, String name, Optional<Backups.Backup> present, Backups backups) {
        if (present.filter(it -> Units.parseDuration(it.keep()).compareTo(keep) <= 0)
                .isPresent()) {
            return Optional.empty();
        }
        long outlived = pointsOlderThan(keep, name, backups);
        return present.isEmpty() && outlived == 0
                ? Optional.empty()
                : Optional.of(", shorten its keep%s, and so delete %s now, but for the latest of each live table"
                        .formatted(present.map(it -> " of " + it.keep()).orElse(""), Units.count(outlived, "point")));
    }

    private static long pointsOlderThan(Duration age, String name, Backups backups) {
        Instant now = Instant.now();
        try {
            return backups.points(name).stream()
                    .map(Backups.Point::ended)
                    .filter(it -> it != null
                            && Duration.between(Instant.parse(it), now).compareTo(age) > 0)
                    .count();
        } catch (DecantException.Refused refused) {
            if (refused.code().equals("backup-not-found")) {
                return 0;
            }
            throw refused;
        }
    }

    @Command(description = "List the backups to buckets, each with the age of its last whole point.")
    void schedules(@Mixin CommandSession session) {
        session.show(session.client().backups().list().execute(), BucketBackupVerbs::summary);
    }

    @Command(description = "End a backup's schedule. Its points stay in the bucket for good.")
    void unschedule(@Parameters(paramLabel = "BACKUP", description = NAME) String name, @Mixin ChangeSession change) {
        change.rehearse(() -> change.client().backups().get(name).execute());
        if (change.proceedsTo("end the schedule of backup " + name)) {
            change.client().backups().delete(name).execute();
            change.show(Map.of("deleted", name), it -> "Backup " + name + " makes no more points.");
        }
    }

    @Command(description = "Make a point now, and wait until it has ended. Ctrl-C stops only the watching.")
    void point(
            @Parameters(paramLabel = "BACKUP", description = NAME) String name,
            @Mixin ProgressWatcher watch,
            @Mixin ChangeSession change) {
        Backups backups = change.client().backups();
        change.rehearse(() -> backups.get(name).execute());
        if (!change.proceedsTo("make a point of backup " + name)) {
            return;
        }
        String id = backups.startPoint(name).execute();
        Backups.Point point = watch.until(
                change,
                backups.point(name, id),
                it -> it.state() != State.RUNNING,
                it -> new Reading(it.state().toString(), null, it.waitingFor()));
        requireDone("point " + id, point.state(), point.cause());
        change.show(
                point,
                it -> "Point %s has %s, and wrote %s."
                        .formatted(id, Units.count(it.tables(), "table"), Units.bytes(it.bytesWritten())));
    }

    @Command(description = "List a backup's points, the oldest first.")
    void points(
            @Parameters(paramLabel = "BACKUP", description = NAME) String name,
            @Mixin LimitOption limit,
            @Mixin CommandSession session) {
        session.show(limit.of(session.client().backups().points(name), session.terminal()), all -> {
            var columns = Columns.headed("POINT", "STATE", "BEGAN", "ENDED", "TABLES", "WRITTEN", "WHY");
            all.forEach(it -> columns.row(
                    it.id(),
                    it.state(),
                    it.began(),
                    it.ended(),
                    it.tables(),
                    Units.bytes(it.bytesWritten()),
                    it.cause() == null ? it.waitingFor() : it.cause()));
            return columns;
        });
    }

    @Command(description = "Read every object that a point needs. The next point saves a damaged table anew.")
    void check(
            @Parameters(paramLabel = "BACKUP", description = NAME) String name,
            @Option(names = "--point", paramLabel = "ID", description = "The point (default: the latest).") @Nullable
                    String point,
            @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only tables whose names start so.")
                    @Nullable
                    String prefix,
            @Option(
                            names = "--bucket",
                            paramLabel = "NAME",
                            description = "For another cluster's backup (default: the backup's own).")
                    @Nullable
                    String bucket,
            @Mixin ProgressWatcher watch,
            @Mixin CommandSession session) {
        Backups backups = session.client().backups();
        String id = backups.startCheck(name, bucket, point, prefix).execute();
        session.terminal().note("Checking. To stop: decant backup cancel-check " + name + " " + id);
        Backups.Check check = watch.until(
                session,
                backups.check(name, id),
                it -> it.state() != State.RUNNING,
                it -> new Reading(it.state().toString(), null, it.waitingFor()));
        requireDone("the check of point " + check.point(), check.state(), check.cause());
        session.show(
                check,
                it -> "Point %s is whole: %s, %s."
                        .formatted(it.point(), Units.count(it.tables(), "table"), Units.bytes(it.bytesRead())));
    }

    @Command(name = "cancel-check", description = "End a check that has not ended.")
    void cancelCheck(
            @Parameters(index = "0", paramLabel = "BACKUP", description = NAME) String name,
            @Parameters(index = "1", paramLabel = "ID", description = "The check, as 'backup check' has shown it.")
                    String id,
            @Mixin ChangeSession change) {
        Backups backups = change.client().backups();
        change.rehearse(() -> backups.check(name, id).execute());
        if (change.proceedsTo("end the check " + id + " of backup " + name)) {
            change.show(backups.cancelCheck(name, id).execute(), it -> "The check " + id + " has ended.");
        }
    }

    static void requireDone(String what, State state, @Nullable String cause) {
        if (state != State.DONE) {
            throw ExitCode.FAILED.because(what + " failed: " + cause);
        }
    }

    private static Columns summary(List<Backups.Backup> all) {
        var columns = Columns.headed("BACKUP", "BUCKET", "PREFIX", "SITE", "EVERY", "KEEP", "AGE", "PRUNING");
        all.forEach(it -> columns.row(
                it.name(),
                it.bucket(),
                it.tablePrefix(),
                it.site(),
                it.every(),
                it.keep(),
                it.ageMillis() == null ? null : Units.seconds(it.ageMillis() / 1000),
                it.pruningProblem()));
        return columns;
    }
}
