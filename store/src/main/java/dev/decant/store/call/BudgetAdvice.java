package dev.decant.store.call;

import dev.decant.protocol.port.BudgetUse;

/** How an API server steers its site's nodes. A few of its calls carry its advice, and their answers tell how the budgets are used. */
public final class BudgetAdvice {
    /** Heads without advice recur, and so cost nothing to encode. A prime, so that calls which go round a group's replicas reach each. */
    private static final int ONE_CALL_IN = 17;

    private int percent;
    private int calls;
    private int mostUse;

    /** Of what each node would allow by its cores alone. */
    public void advise(int percentOfBudget) {
        percent = percentOfBudget;
    }

    /** The most that any node has told since the last call of this. */
    public BudgetUse takeUse() {
        int told = mostUse;
        mostUse = 0;
        if (told >= BudgetUse.WANTING.code()) {
            return BudgetUse.WANTING;
        }
        return told == BudgetUse.WORKING.code() ? BudgetUse.WORKING : BudgetUse.NONE;
    }

    /** Zero for no advice. */
    int forNextCall() {
        calls = (calls + 1) % ONE_CALL_IN;
        return calls == 0 ? percent : 0;
    }

    void hear(AnswerHead answer) {
        mostUse = Math.max(mostUse, answer.budgetUse());
    }
}
