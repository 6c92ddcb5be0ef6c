package dev.decant.operations.backup;

import java.time.Duration;
import java.util.Optional;

/**
 * What an operator gives for a {@link BackupSchedule}. What is left out stays as it is, or has its usual value in a new one.
 *
 * @param every zero for never
 */
public record ScheduleChange(
        String bucket, Optional<String> tablePrefix, Optional<Duration> every, Optional<Duration> keep) {}
