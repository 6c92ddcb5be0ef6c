package dev.decant.store.format;

/**
 * Whose rows a shard has. It goes with them from replica to replica, since the site that made the storage may be retired before its
 * catalog has told any other.
 *
 * @param source the id of the table's storage that it is filled from, or empty if it began with no rows
 */
@Recurring
public record Provenance(@Tag(1) String table, @Tag(2) String source) {}
