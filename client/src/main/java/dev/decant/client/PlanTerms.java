package dev.decant.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a plan or a policy is to do. Begin with one of the kinds, and narrow it down.
 *
 * @param fields as the API spells them
 */
public record PlanTerms(Map<String, Object> fields) {
    public static PlanTerms ofKind(String kind) {
        return new PlanTerms(Map.of("kind", kind));
    }

    public static PlanTerms rebalance() {
        return ofKind("rebalance");
    }

    public static PlanTerms splitHot() {
        return ofKind("split-hot");
    }

    public static PlanTerms archive(Duration idle) {
        return ofKind("archive").idle(idle);
    }

    public static PlanTerms warm() {
        return ofKind("warm");
    }

    /** Only for a plan. */
    public static PlanTerms drain(String placement) {
        return ofKind("drain").with("placement", placement);
    }

    /** Like all that follow, it changes nothing for null. */
    public PlanTerms tablePrefix(@Nullable String prefix) {
        return with("tablePrefix", prefix);
    }

    public PlanTerms to(@Nullable String placement) {
        return with("to", placement);
    }

    public PlanTerms idle(@Nullable Duration time) {
        return with("idle", Request.spell(time));
    }

    /** In all sites together: of a shard for a split, and of a table to warm it. */
    public PlanTerms rate(@Nullable Long requestsPerSecond) {
        return with("rate", requestsPerSecond);
    }

    /** Leaves alone the tables that have moved within this time. */
    public PlanTerms cooldown(@Nullable Duration time) {
        return with("cooldown", Request.spell(time));
    }

    public PlanTerms retain(@Nullable Duration time) {
        return with("retain", Request.spell(time));
    }

    /** Only for a plan. */
    public PlanTerms maxBytes(@Nullable Long bytes) {
        return with("maxBytes", bytes);
    }

    /** This and all that follow are only for a policy. */
    public PlanTerms every(@Nullable Duration time) {
        return with("every", Request.spell(time));
    }

    /** In UTC, such as {@code 01:00-06:00}. */
    public PlanTerms window(@Nullable String window) {
        return with("window", window);
    }

    public PlanTerms maxBytesPerDay(@Nullable Long bytes) {
        return with("maxBytesPerDay", bytes);
    }

    /** Its runs only report. */
    public PlanTerms dryRun(boolean onlyReports) {
        return with("dryRun", onlyReports);
    }

    private PlanTerms with(String field, @Nullable Object value) {
        Map<String, Object> more = new TreeMap<>(fields);
        more.compute(field, (name, old) -> value == null ? old : value);
        return new PlanTerms(Collections.unmodifiableMap(more));
    }
}
