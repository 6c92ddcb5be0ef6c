package dev.decant.store.host;

import dev.decant.store.call.Call;
import dev.decant.store.port.Network;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Whether this node has lately been asked to build, take, check or carry rows for a move. Such work stops its loop or its disks for
 * some milliseconds now and then. So its answers say so, and servers then let no read depend on it.
 *
 * <p>Not if it shares its machine. A third read then takes the same cores as the other two, and made clients slower. Journal 4422.
 */
final class MoveActivity {
    private static final long LASTS_NANOS = Duration.ofMillis(500).toNanos();

    private final LongSupplier nanos;
    private final BooleanSupplier sharesMachine;
    private long busyUntil;

    MoveActivity(LongSupplier nanos, BooleanSupplier sharesMachine) {
        this.sharesMachine = sharesMachine;
        this.nanos = nanos;
        this.busyUntil = nanos.getAsLong();
    }

    /** A mover goes on asking how an errand does while that is held, so such a call shows no work. */
    void note(Call<?, ?> call) {
        boolean startsErrand =
                call.answer() == TransferCalls.AWAIT.answer() && call.code() != TransferCalls.AWAIT.code();
        if (startsErrand || call.lane() == Network.Lane.BULK) {
            busyUntil = nanos.getAsLong() + LASTS_NANOS;
        }
    }

    boolean isBusy() {
        return busyUntil - nanos.getAsLong() > 0 && !sharesMachine.getAsBoolean();
    }
}
