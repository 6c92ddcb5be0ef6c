package dev.decant.node.reads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadBudgetTest {
    private static final int MIB = 1 << 20;

    private final ReadBudget budget = new ReadBudget(4 * MIB);

    @Test
    void whenItIsFullOnlyTheOldestStatementAndSmallOnesGoOn() {
        ReadBudget.Share oldest = share();
        ReadBudget.Share younger = share();
        assertThat(oldest.tryTake(2 * MIB) && younger.tryTake(2 * MIB)).isTrue();

        assertThat(younger.tryTake(MIB)).isFalse();
        assertThat(oldest.tryTake(5 * MIB)).isTrue();
        assertThat(share().tryTake(ReadBudget.FREE_BYTES)).isTrue();
        assertThat(oldest.tryTake(2 * MIB)).as("past its own limit").isFalse();
    }

    @Test
    void whatWasHeldComesBackAndLateAnswersTakeNothing() {
        ReadBudget.Share ended = share();
        ReadBudget.Share refused = share();
        assertThat(ended.tryTake(4 * MIB)).isTrue();
        assertThat(refused.tryTake(MIB)).isFalse();
        ended.close();
        assertThat(refused.tryTake(1)).isFalse();
        refused.close();

        assertThat(ended.tryTake(MIB)).isFalse();
        assertThat(share().tryTake(MIB) && share().tryTake(3 * MIB)).isTrue();
        assertThat(share().tryTake(MIB)).isFalse();
    }

    private ReadBudget.Share share() {
        return budget.new Share(8 * MIB);
    }
}
