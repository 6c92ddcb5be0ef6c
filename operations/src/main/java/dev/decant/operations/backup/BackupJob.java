package dev.decant.operations.backup;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.Coded;
import dev.decant.store.format.Tag;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Work that a mover has yet to finish. Any mover of its site may do all of it again.
 *
 * @param id with the subject, it is the job's own
 * @param subject the backup of a point or a check, or the table of a restore or a revert
 * @param tablePrefix of a point or a check
 * @param incarnation of the subject, if that is a table
 * @param micros when it was asked for. A revert leaves alone whatever is stamped above this
 * @param source of all but a point
 * @param request of a revert, what a repeat of its call must ask for
 * @param writersBefore of a revert: see {@link dev.decant.protocol.catalog.TableReverts#rivalryOf}
 */
public record BackupJob(
        @Tag(1) Kind kind,
        @Tag(2) String subject,
        @Tag(3) String id,
        @Tag(4) String site,
        @Tag(5) long micros,
        @Tag(6) String bucket,
        @Tag(7) String tablePrefix,
        @Tag(8) int incarnation,
        @Tag(9) Optional<BackupSource> source,
        @Tag(10) boolean isDryRun,
        @Tag(11) String request,
        @Tag(64) int writersBefore) {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd't'HHmmssSSS'z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    public enum Kind implements Coded {
        POINT(1),
        CHECK(2),
        RESTORE(3),
        REVERT(4);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    static BackupJob point(BackupSchedule of, long micros, ProtocolLoop loop) {
        return new BackupJob(
                Kind.POINT,
                of.name(),
                newId(micros, loop),
                of.site(),
                micros,
                of.bucket(),
                of.tablePrefix(),
                0,
                Optional.empty(),
                false,
                "",
                0);
    }

    /** Ids sort by their time. */
    static String newId(long micros, ProtocolLoop loop) {
        return TIME.format(Instant.ofEpochMilli(micros / 1000)) + "-"
                + HexFormat.of().toHexDigits(loop.random().nextInt());
    }

    static String keyOf(Kind kind, String subject, String id) {
        return kind.code() + " " + subject + " " + id;
    }

    String key() {
        return keyOf(kind, subject, id);
    }

    boolean isPointOf(String backup) {
        return kind == Kind.POINT && subject.equals(backup);
    }

    TableRef table() {
        return TableRef.of(subject, incarnation);
    }

    /** A retired site's work goes to the first that remains. */
    static String siteFor(String site, List<String> remaining) {
        return remaining.contains(site) || remaining.isEmpty() ? site : remaining.get(0);
    }
}
