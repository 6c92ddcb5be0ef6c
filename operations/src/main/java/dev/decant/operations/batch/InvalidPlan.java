package dev.decant.operations.batch;

import dev.decant.operations.plan.MovePlan.Problem;
import java.util.List;

/** A plan was refused for what is wrong with some of its lines, and nothing has started. */
public final class InvalidPlan extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MOST_SHOWN = 1000;

    private final transient List<Problem> problems;

    InvalidPlan(List<Problem> problems) {
        super(
                "%d of the plan's lines must change, and nothing has started. Line %d: %s"
                        .formatted(
                                problems.size(),
                                problems.get(0).line(),
                                problems.get(0).message()),
                null,
                false,
                false);
        this.problems = problems.stream().limit(MOST_SHOWN).toList();
    }

    public List<Problem> problems() {
        return problems;
    }
}
