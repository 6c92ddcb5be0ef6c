package dev.decant.server.monitoring;

import dev.decant.server.monitoring.SiteReports.Process;
import java.time.Duration;
import java.util.List;

/** What all sites serve and move. A p99 is that of the worst process. */
public record SystemTraffic(
        double requestsPerSecond, double readP99Millis, double writeP99Millis, double moveMbPerSecond) {
    /** An older report still shows its site, but no longer counts as traffic. */
    public static final Duration RECENT = Duration.ofSeconds(15);

    /** Every site copies the same bytes for itself, so moves advance at about the sites' mean, not at their sum. */
    public static SystemTraffic of(List<List<Process>> bySite) {
        List<Process> all = bySite.stream().flatMap(List::stream).toList();
        return new SystemTraffic(
                all.stream().mapToDouble(Process::requestsPerSecond).sum(),
                all.stream().mapToDouble(Process::readP99Millis).max().orElse(0),
                all.stream().mapToDouble(Process::writeP99Millis).max().orElse(0),
                all.stream().mapToDouble(Process::moveMbPerSecond).sum() / Math.max(1, bySite.size()));
    }
}
