package dev.decant.store.quorum;

import dev.decant.store.format.Holder;
import java.time.Duration;
import java.util.List;

/** Asks the third replica in place of one that keeps a read waiting, which {@link ReplicaChoice} did not foresee. */
final class Hedges {
    private static final int MOST_POSTPONEMENTS = 10;

    private final Polling shared;
    private final Watches slow;
    private final HedgeAllowance pastOne = new HedgeAllowance();

    /** Apart, as every read of another site's replicas is slow at both. */
    private final HedgeAllowance pastBoth = new HedgeAllowance();

    Hedges(Polling shared, Duration after) {
        this.shared = shared;
        this.slow = new Watches(shared.loop(), after);
    }

    /** @param isTimed whether the nodes' paces show by themselves who is late with this read */
    void watch(Poll<?> poll, boolean isTimed) {
        pastOne.countRead();
        pastBoth.countRead();
        slow.watch(poll, () -> hedge(poll, isTimed));
    }

    private void hedge(Poll<?> poll, boolean isTimed) {
        // If none has answered, it is likelier this process that was held up.
        if (!isTimed && !poll.answers.isEmpty()) {
            poll.owing().forEach(shared.choice()::passOver);
        }
        if ((poll.answers.isEmpty() ? pastBoth : pastOne).take()) {
            poll.askRest();
        } else {
            postpone(poll, MOST_POSTPONEMENTS);
        }
    }

    /** A node that is only busy is waited for, but not one that has fallen silent. */
    private void postpone(Poll<?> poll, int timesLeft) {
        List<Holder> owing = poll.owing();
        List<Long> before = owing.stream().map(this::heardCount).toList();
        shared.troubled().watch(poll, () -> {
            boolean isAnySilent = false;
            for (int i = 0; i < owing.size(); i++) {
                isAnySilent |= heardCount(owing.get(i)) == before.get(i);
            }
            if (timesLeft == 1 || isAnySilent) {
                poll.askRest();
            } else {
                postpone(poll, timesLeft - 1);
            }
        });
    }

    private long heardCount(Holder holder) {
        return shared.choice().paceOf(holder).heardCount();
    }
}
