package dev.decant.cassandra;

import org.jspecify.annotations.Nullable;

/**
 * Something that the {@link CassandraDoctor} found.
 *
 * @param where a ring with its nodes, or with a keyspace
 * @param advice what goes wrong, and what to set instead
 */
public record DoctorFinding(
        Severity severity,
        String where,
        String setting,
        @Nullable String value,
        String advice) {
    public enum Severity {
        /** A promise does not hold, or requests fail. */
        BREAKS,
        /** The promises hold only with an operator's care, or faults cost more time than they should. */
        WARNS
    }
}
