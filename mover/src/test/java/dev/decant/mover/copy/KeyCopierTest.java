package dev.decant.mover.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeyCopierTest {
    private static final Storage OLD = new Storage("00", "hot@ring", 1);
    private static final Storage EMPTIED = new Storage("01", "hot@ring", 2);
    private static final Storage OTHER = new Storage("02", "hot@ring", 2);
    private static final Row PAGE =
            Row.document(Key.of("k"), new Version(1, 1), new byte[(int) Limits.STANDARD.pageBytes()]);

    private final KeyCopier keys = new KeyCopier(
            new Ports(null, null, fake(RowStore.class), fake(BulkTransfer.class), null, null, (event, of, what) -> {}),
            Limits.STANDARD);
    private boolean isFull = true;
    private int writes;

    @Test
    void aCarryWithinAFullRingStopsAfterAPageAndHoldsUpNoOther() {
        assertThat(carryTo(EMPTIED)).isCompleted();
        assertThat(carryTo(EMPTIED)).isCompletedExceptionally();
        assertThat(writes).isOne();

        assertThat(carryTo(OTHER)).isCompleted();
        isFull = false;
        assertThat(carryTo(EMPTIED)).isCompleted();
        assertThat(writes).isEqualTo(3);
    }

    private CompletableFuture<Void> carryTo(Storage target) {
        return keys.reconcile(RangePass.Kind.CARRY, OLD, List.of(PAGE), target, List.of());
    }

    private <T> T fake(Class<T> port) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(), new Class<?>[] {port}, (proxy, method, arguments) -> answer(method.getName())));
    }

    private Object answer(String call) {
        writes += call.equals("write") ? 1 : 0;
        if (call.equals("requireRoom") && isFull) {
            return CompletableFuture.failedFuture(new Unavailable("disk space"));
        }
        return call.equals("serves") ? true : Async.done();
    }
}
