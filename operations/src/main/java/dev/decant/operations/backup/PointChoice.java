package dev.decant.operations.backup;

import java.time.Instant;
import java.util.Optional;

/**
 * A point as an operator names it: by its id, or as the last that ended by then, or else as the latest.
 *
 * @param table empty if the whole point is meant
 */
public record PointChoice(String bucket, String backup, String table, Optional<String> point, Optional<Instant> at) {}
