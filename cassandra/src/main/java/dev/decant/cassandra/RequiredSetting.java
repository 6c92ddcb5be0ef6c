package dev.decant.cassandra;

import static dev.decant.cassandra.DoctorFinding.Severity.BREAKS;
import static dev.decant.cassandra.DoctorFinding.Severity.WARNS;

import dev.decant.cassandra.DoctorFinding.Severity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A setting of Cassandra that Decant depends on. One that is unset is never at fault. */
record RequiredSetting(Severity severity, String setting, Predicate<String> isBad, String advice) {
    private static final long MIB = 1 << 20;
    private static final Pattern QUANTITY = Pattern.compile("(-?[0-9.]+)([a-zA-Z]*)");
    private static final Map<String, Long> UNITS =
            Map.of("", 1L, "B", 1L, "KiB", 1L << 10, "MiB", MIB, "GiB", 1L << 30, "ms", 1L);
    private static final String SHORT_WRITE =
            "A write that a full disk takes only in part is acknowledged, and lost (P1). ";

    /** By their names in {@code system_views.settings}. */
    static final List<RequiredSetting> OF_NODES = List.of(
            breaks("commitlog_sync", is("periodic"), "Acknowledged writes are lost with the power (P1). Set batch"),
            breaks("commitlog_compression.class_name", RequiredSetting::isSet, SHORT_WRITE + "Unset it"),
            breaks(
                    "transparent_data_encryption_options.enabled",
                    is("true"),
                    SHORT_WRITE + "Set false, and encrypt the disk"),
            breaks("commit_failure_policy", is("ignore"), "Writes go on without a commit log (P1). Set die"),
            breaks(
                    "disk_failure_policy",
                    is("ignore", "best_effort"),
                    "A node that cannot read a file answers without it (P2). Set die"),
            breaks("user_timestamps_enabled", is("false"), "Versions are timestamps: no write succeeds. Set true"),
            breaks("minimum_timestamp_fail_threshold", RequiredSetting::isSet, "Old rows cannot be copied. Unset it"),
            breaks(
                    "maximum_timestamp_fail_threshold",
                    RequiredSetting::isSet,
                    "Writes fail when a clock is ahead. Unset it"),
            breaks(
                    "read_consistency_levels_disallowed",
                    has("_QUORUM").or(has("ALL")),
                    "Allow LOCAL_QUORUM, EACH_QUORUM and ALL"),
            breaks("write_consistency_levels_disallowed", has("LOCAL_QUORUM"), "Allow LOCAL_QUORUM"),
            breaks(
                    "tombstone_failure_threshold",
                    below(10_000_000),
                    "Reads of the catalog fail after a large batch of moves (P4). Set 2000000000"),
            breaks("partition_keys_in_select_fail_threshold", below(256), "Scans of many shards fail. Set -1"),
            breaks("in_select_cartesian_product_fail_threshold", below(256), "Scans of many shards fail. Set -1"),
            breaks("batch_size_fail_threshold", below(50 << 10), "Writes that travel together fail. Set 50KiB or more"),
            breaks("column_value_size_fail_threshold", below(2 * MIB), "Large documents are refused. Unset it"),
            breaks("max_mutation_size", below(16 * MIB), "Large pages cannot be repaired (P1). Set 16MiB or more"),
            warns(
                    "endpoint_snitch",
                    has("dev.decant.").negate(),
                    "Decant does not run this node, so it would answer at once from an old or empty disk (P1, P2)."
                            + " Repair such a node before it joins; docs/storage.md says how"),
            warns(
                    "internode_timeout",
                    is("true"),
                    "Nodes drop each other's messages when their clocks differ by seconds. Set false"),
            warns(
                    "batch_size_warn_threshold",
                    below(50 << 10),
                    "Writes that travel together fill the log with warnings. Set 8MiB"),
            warns("hinted_handoff_enabled", is("false"), "Missed writes wait for a repair. Set true"),
            warns(
                    "concurrent_writes",
                    below(128),
                    "Each write holds a thread until the commit log is synced, so few can be under way. Set 256"));

    /** Decant's own nodes patch these faults. {@code auto} is shown as it was set, and mostly means {@code direct}. */
    private static final List<RequiredSetting> OF_STOCK_NODES =
            List.of(breaks("commitlog_disk_access_mode", is("direct", "auto"), SHORT_WRITE + "Set legacy"));

    /** By their names in {@code system_schema.keyspaces} and {@code system_schema.tables}. */
    static final List<RequiredSetting> OF_TABLES = List.of(
            breaks("durable_writes", is("false"), "Writes skip the commit log (P1). Set true"),
            breaks("read_repair", is("NONE"), "A read can take back what an earlier one returned (P4). Set 'BLOCKING'"),
            breaks("default_time_to_live", is("0").negate(), "Documents and facts expire (P1). Set 0"),
            breaks(
                    "additional_write_policy",
                    value -> !value.endsWith("ms") || quantity(value) <= StatementProfile.FAR.timeout.toMillis(),
                    "A repair can end before a distant site has the rows (P1). Set '"
                            + Schema.SPARE_REPAIR_AFTER.toMillis() + "ms'"),
            warns(
                    "speculative_retry",
                    is("NONE", "NEVER"),
                    "Reads wait for a paused replica. Set '" + Schema.SPECULATIVE_RETRY + "'"),
            warns("gc_grace_seconds", below(600), "Hints expire as early as tombstones do. Set 900 or more"));

    static List<DoctorFinding> check(List<RequiredSetting> rules, String where, Map<String, String> settings) {
        return rules.stream()
                .filter(rule -> settings.get(rule.setting) != null && rule.isBad.test(settings.get(rule.setting)))
                .map(rule ->
                        new DoctorFinding(rule.severity, where, rule.setting, settings.get(rule.setting), rule.advice))
                .toList();
    }

    static List<DoctorFinding> checkNode(String where, Map<String, String> settings) {
        List<RequiredSetting> rules = new ArrayList<>(OF_NODES);
        if (isStock(settings)) {
            rules.addAll(OF_STOCK_NODES);
        }
        return check(rules, where, settings);
    }

    /** What the thresholds on a read's size must be depends on what the ring holds, and on who runs the node. */
    static List<DoctorFinding> checkReadSizes(
            String where, Map<String, String> settings, boolean rows, boolean catalog) {
        boolean stock = isStock(settings);
        boolean enabled = "true".equals(settings.get("read_thresholds_enabled"));
        List<RequiredSetting> rules = new ArrayList<>();
        Map<String, String> values = new HashMap<>(settings);
        if (rows && stock) {
            rules.add(breaks(
                    "read_thresholds_enabled",
                    is("false"),
                    "One scan of large documents can end the node. Set true, and keep the catalog on another ring"));
        }
        for (String limit : List.of("local_read_size_fail_threshold", "coordinator_read_size_fail_threshold")) {
            values.putIfAbsent(limit, "unset");
            if (rows && (stock || limit.startsWith("local"))) {
                rules.add(
                        breaks(
                                limit,
                                value -> quantity(value) != ReadRefusals.LIMIT_BYTES,
                                "With less, large documents cannot be read. With more, they can end a node or a server. Set 4MiB"));
            }
            if (catalog && enabled) {
                rules.add(
                        breaks(
                                limit,
                                below(128 * MIB),
                                "Reads of the catalog fail for good, as erased lines count too (P4). Set read_thresholds_enabled to false"));
            }
        }
        return check(rules, where, values);
    }

    private static boolean isStock(Map<String, String> settings) {
        return !settings.getOrDefault("endpoint_snitch", "").contains("dev.decant.");
    }

    private static RequiredSetting breaks(String setting, Predicate<String> isBad, String advice) {
        return new RequiredSetting(BREAKS, setting, isBad, advice);
    }

    private static RequiredSetting warns(String setting, Predicate<String> isBad, String advice) {
        return new RequiredSetting(WARNS, setting, isBad, advice);
    }

    private static Predicate<String> is(String... values) {
        return List.of(values)::contains;
    }

    private static boolean isSet(@Nullable String value) {
        return value != null;
    }

    private static Predicate<String> has(String part) {
        return value -> value.contains(part);
    }

    /** A negative limit is none. */
    private static Predicate<String> below(long least) {
        return value -> quantity(value) >= 0 && quantity(value) < least;
    }

    /** In bytes or milliseconds; negative if the value is no quantity. */
    private static double quantity(String value) {
        Matcher parts = QUANTITY.matcher(value);
        return parts.matches() ? Double.parseDouble(parts.group(1)) * UNITS.getOrDefault(parts.group(2), -1L) : -1;
    }
}
