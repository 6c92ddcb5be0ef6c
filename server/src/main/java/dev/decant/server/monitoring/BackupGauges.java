package dev.decant.server.monitoring;

import dev.decant.operations.backup.BackupRunner;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;

/** The metrics of a site's backups, which each of its movers exports. */
public final class BackupGauges {
    private final MultiGauge age;
    private final MultiGauge interval;

    public BackupGauges(MeterRegistry meters) {
        age = SiteGauges.gauge(
                meters, "backup.age.seconds", "Since a backup's last whole point began, or else since it was made");
        interval = SiteGauges.gauge(
                meters, "backup.interval.seconds", "How often a backup is to make a point, unless that is never");
    }

    public void show(List<BackupRunner.Age> backups) {
        age.register(
                backups.stream()
                        .map(it -> MultiGauge.Row.of(
                                Tags.of("backup", it.backup()), it.age().toMillis() / 1000.0))
                        .toList(),
                true);
        interval.register(
                backups.stream()
                        .filter(it -> !it.every().isZero())
                        .map(it -> MultiGauge.Row.of(
                                Tags.of("backup", it.backup()), it.every().toSeconds()))
                        .toList(),
                true);
    }
}
