package dev.decant.store.replica;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.replica.PeerCalls.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Whether a replica that votes is sure to have all that it has acknowledged.
 *
 * <p>A machine that is resumed from a snapshot has a memory that vouches for its old disk, and can tell that from a pause or a
 * restart only by asking. So after either, the replica is unsure until it covers the vectors that both neighbours have then, as each
 * write that it has acknowledged is on one of them. It votes meanwhile, and callers only prefer the other two. A join in place of
 * this would cost the quorum whenever two replicas are paused together, or a neighbour fails before the join has ended.
 */
final class Reassurance {
    private final Core core;

    /** By seat, what each neighbour had when it first answered after the last doubt. */
    private Map<Integer, Answer<Position>> goals = new TreeMap<>();

    private boolean isUnsure;

    Reassurance(Core core) {
        this.core = core;
    }

    boolean isUnsure() {
        return isUnsure;
    }

    /** With fewer than three replicas every quorum has them all, so there is no other to prefer. */
    void doubt() {
        if (core.roster().group().seats() < Group.FULL_SEATS
                || !core.context().quorums().level().hasReached(FormatLevel.V4)) {
            return;
        }
        // A new map, as an answer that is on its way may be from before the snapshot.
        goals = new TreeMap<>();
        if (!isUnsure) {
            isUnsure = true;
            core.after(Duration.ZERO, () -> look(0));
        }
    }

    /** The streams bring the rows. A silent neighbour is asked until it is back, or has a successor. */
    private void look(int looks) {
        List<Integer> open = uncoveredSeats();
        isUnsure = !open.isEmpty();
        if (isUnsure) {
            Async.detach(Async.map(open, this::ask).thenRun(() -> {
                core.after(uncoveredSeats().isEmpty() ? Duration.ZERO : core.restAfter(looks), () -> look(looks + 1));
            }));
        }
    }

    private List<Integer> uncoveredSeats() {
        return IntStream.range(0, Group.FULL_SEATS)
                .filter(seat -> seat != core.self().seat())
                .filter(seat -> {
                    Answer<Position> goal = goals.get(seat);
                    return goal == null
                            || !core.state().vector().covers(goal.body().vector());
                })
                .boxed()
                .toList();
    }

    /** The first answer of a run stays the goal, or a busy neighbour would always be ahead. Another run may have lost what that one had. */
    private CompletableFuture<Void> ask(int seat) {
        Map<Integer, Answer<Position>> asked = goals;
        Holder neighbour = core.roster().group().admitted(core.self().site(), seat);
        return Async.bestEffort(core.peers()
                .call(neighbour, PeerCalls.PING, Call.NOTHING, core.limits().callTimeout())
                .thenAccept(answer -> asked.merge(
                        seat,
                        answer,
                        (first, later) -> first.voice().run() == later.voice().run() ? first : later)));
    }
}
