package dev.decant.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.StoreLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveriesTest {
    /** As in a site that has just been added. A delivery that never ended would keep its room on the source for good. */
    @Test
    void aDeliveryToAGroupWithoutReplicasFailsAtOnce() {
        Deliveries deliveries = new Deliveries(null, new StoreLimits() {}, null);

        assertThat(deliveries.deliver(new TransferCalls.Receivers(null, List.of(), 2, 0), holder -> Async.done()))
                .isCompletedExceptionally();
    }
}
