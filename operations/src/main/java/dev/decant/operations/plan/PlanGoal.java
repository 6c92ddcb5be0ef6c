package dev.decant.operations.plan;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.row.Coded;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a plan is to achieve. Operators' plans and policies say it alike, and a mistake is refused with the name of its field.
 *
 * @param placement the one to drain
 * @param rate in requests a second, of all sites together
 */
public record PlanGoal(
        Kind kind,
        String tablePrefix,
        Optional<String> placement,
        Optional<String> to,
        Optional<Duration> idle,
        Optional<Long> rate) {
    /** One node takes several times this, but it serves other shards too. */
    static final long HOT_SHARD = 500;

    private static final long WARM_TABLE = 10;
    private static final long MOST_RATE = 1_000_000_000;

    public enum Kind implements Coded {
        REBALANCE(1),
        SPLIT_HOT(2),
        ARCHIVE(3),
        WARM(4),
        DRAIN(5);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }

        public static Kind named(@Nullable String name, List<Kind> among) {
            return among.stream()
                    .filter(it -> it.toString().equals(name))
                    .findFirst()
                    .orElseThrow(() -> mistake(
                            "kind",
                            "must be one of "
                                    + among.stream().map(Kind::toString).collect(Collectors.joining(", "))));
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Refuses what does not go together, and fills in the usual rate. */
    public PlanGoal checked() {
        require(
                tablePrefix.matches("|[a-z0-9][a-z0-9_.:-]{0,127}"),
                "tablePrefix",
                "must be the start of a table's name");
        require(placement.isPresent() == (kind == Kind.DRAIN), "placement", "goes with drain, which needs it");
        require(idle.isPresent() == (kind == Kind.ARCHIVE), "idle", "goes with archive, which needs it");
        require(to.isEmpty() || (kind != Kind.REBALANCE && kind != Kind.SPLIT_HOT), "to", "does not go with " + kind);
        boolean takesRate = kind == Kind.SPLIT_HOT || kind == Kind.WARM;
        require(rate.isEmpty() || takesRate, "rate", "goes only with split-hot and warm");
        require(
                rate.stream().allMatch(it -> it >= 1 && it <= MOST_RATE),
                "rate",
                "must be from 1 to " + MOST_RATE + " requests a second");
        Optional<Long> usual =
                Optional.of(kind == Kind.WARM ? WARM_TABLE : HOT_SHARD).filter(any -> takesRate);
        return new PlanGoal(kind, tablePrefix, placement, to, idle, rate.or(() -> usual));
    }

    public PlanProposal propose(MoveAdvisor advisor) {
        return switch (kind) {
            case REBALANCE -> advisor.rebalance();
            case SPLIT_HOT -> advisor.splitHot(rate.orElseThrow());
            case ARCHIVE -> advisor.archive(idle.orElseThrow(), to);
            case WARM -> advisor.warm(rate.orElseThrow(), to);
            case DRAIN -> advisor.drain(placement.orElseThrow(), to);
        };
    }

    public static void require(boolean holds, String field, String rule) {
        if (!holds) {
            throw mistake(field, rule);
        }
    }

    static RequestRefused mistake(String field, String rule) {
        return new RequestRefused(RequestRefused.Kind.INVALID, "invalid-body", "\"" + field + "\" " + rule);
    }
}
