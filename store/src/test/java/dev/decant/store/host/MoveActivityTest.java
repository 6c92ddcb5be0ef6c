package dev.decant.store.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.transfer.TransferCalls;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveActivityTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyANodeWithAMachineOfItsOwnHasReadsAskAThirdReplica(boolean sharesMachine) {
        MoveActivity activity = new MoveActivity(() -> 0, () -> sharesMachine);
        assertThat(activity.isBusy()).isFalse();
        activity.note(TransferCalls.LOAD);
        assertThat(activity.isBusy()).isEqualTo(!sharesMachine);
    }
}
