package dev.decant.operations.plan;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A plan to make again and again, and to apply as an ordinary batch.
 *
 * @param cooldown a table that has moved within this time is left alone
 * @param dryRun whether a run only reports
 */
public record Policy(
        String name,
        PlanGoal goal,
        Duration every,
        Optional<DailyWindow> window,
        Optional<Long> maxBytesPerDay,
        Duration cooldown,
        Optional<Duration> retain,
        boolean dryRun) {
    public static final List<PlanGoal.Kind> KINDS =
            List.of(PlanGoal.Kind.REBALANCE, PlanGoal.Kind.SPLIT_HOT, PlanGoal.Kind.ARCHIVE, PlanGoal.Kind.WARM);
    public static final Duration USUAL_EVERY = Duration.ofMinutes(10);
    public static final String NAME = "[a-z0-9][a-z0-9_.:-]{0,63}";

    private static final Duration LEAST_EVERY = Duration.ofSeconds(5);
    private static final Duration USUAL_COOLDOWN = Duration.ofDays(7);
    private static final String AUTHOR = "policy ";

    /** A table that needs splitting or warming cannot wait. */
    public static Duration usualCooldown(PlanGoal.Kind kind) {
        return kind == PlanGoal.Kind.ARCHIVE || kind == PlanGoal.Kind.REBALANCE ? USUAL_COOLDOWN : Duration.ZERO;
    }

    /** The policy that gave an order or applied a batch, if one did. No token's name reads like this. */
    public static Optional<String> authorOf(Order.Origin origin) {
        return Optional.of(origin.by())
                .filter(it -> it.startsWith(AUTHOR))
                .map(it -> it.substring(AUTHOR.length()))
                .filter(it -> it.matches(NAME));
    }

    public static String checkedName(String name) {
        if (!name.matches(NAME)) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID, "invalid-policy", "a policy's name must match " + NAME);
        }
        return name;
    }

    public Policy checked() {
        PlanGoal.require(every.compareTo(LEAST_EVERY) >= 0, "every", "must be at least 5s");
        PlanGoal.require(maxBytesPerDay.orElse(0L) >= 0, "maxBytesPerDay", "must not be negative");
        return new Policy(checkedName(name), goal.checked(), every, window, maxBytesPerDay, cooldown, retain, dryRun);
    }

    public String author() {
        return AUTHOR + name;
    }

    public boolean isOpenAt(long micros) {
        return window.map(it -> it.contains(micros)).orElse(true);
    }

    /** How often servers must publish what their clients use, if this policy is to see it in time. */
    Duration usagePeriod() {
        return goal.kind() == PlanGoal.Kind.REBALANCE
                ? USUAL_EVERY
                : goal.idle().map(it -> it.dividedBy(8)).orElse(every.dividedBy(2));
    }

    RecordCodec.Out write(RecordCodec.Out out) {
        return out.code(goal.kind())
                .text(goal.tablePrefix())
                .optional(goal.to(), RecordCodec.Out::text)
                .optional(goal.idle().map(Duration::toMillis), RecordCodec.Out::number)
                .optional(goal.rate(), RecordCodec.Out::number)
                .number(every.toMillis())
                .optional(window, (to, it) -> to.number(it.from()).number(it.to()))
                .optional(maxBytesPerDay, RecordCodec.Out::number)
                .number(cooldown.toMillis())
                .optional(retain.map(Duration::toMillis), RecordCodec.Out::number)
                .flag(dryRun);
    }

    static Policy read(String name, RecordCodec.In in) {
        return new Policy(
                name,
                new PlanGoal(
                        in.code(PlanGoal.Kind.class),
                        in.text(),
                        Optional.empty(),
                        in.optional(RecordCodec.In::text),
                        in.optional(RecordCodec.In::number).map(Duration::ofMillis),
                        in.optional(RecordCodec.In::number)),
                Duration.ofMillis(in.number()),
                in.optional(it -> new DailyWindow(it.integer(), it.integer())),
                in.optional(RecordCodec.In::number),
                Duration.ofMillis(in.number()),
                in.optional(RecordCodec.In::number).map(Duration::ofMillis),
                in.flag());
    }
}
