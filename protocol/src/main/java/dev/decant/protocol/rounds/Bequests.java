package dev.decant.protocol.rounds;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.FailedWrites;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Leaves the rows of failed plain writes in their keys' ballots, which lie in other groups than the one that has just failed. Every
 * later round inherits such a row, so the write can no longer land on top of one.
 *
 * <p>Writes fail in crowds, and often because nodes are overloaded. So a bequest that finds no room is not made, and none waits.
 */
final class Bequests implements FailedWrites {
    /** Counted for each beside its row, so that small ones are bounded in number too. */
    private static final long OVERHEAD_BYTES = 8 << 10;

    /** A bequest keeps its room for so long after its end, which bounds their rate. */
    private static final Duration REST = Duration.ofSeconds(4);

    /** The client is told of the failure after this long at the latest. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Round.Setting setting;
    private final ProtocolLoop loop;
    private final OpenValues open;
    private long bytesTaken;

    /** While one has outlasted its patience, the ballot groups are slow too, and get no more. */
    private int overdue;

    Bequests(Round.Setting setting, OpenValues open) {
        this.setting = setting;
        this.loop = setting.ports().loop();
        this.open = open;
    }

    @Override
    public CompletableFuture<Boolean> bequeath(TableRef table, Row row) {
        long bytes = row.bytes() + OVERHEAD_BYTES;
        if (overdue > 0 || bytesTaken + bytes > setting.limits().bytesInBequests()) {
            return completedFuture(false);
        }
        bytesTaken += bytes;
        CompletableFuture<Boolean> told = new CompletableFuture<>();
        CompletableFuture<Void> ended = Async.bestEffort(Rounds.unlessGone(setting.views()
                .hold(table)
                .thenCompose(
                        held -> leave(new Subject(table.name(), held.view().incarnation(), row.key()), held, row, told))
                .thenRun(() -> told.complete(true))));
        loop.after(PATIENCE, () -> {
            if (told.complete(false)) {
                overdue++;
                Async.detach(ended.thenRun(() -> overdue--));
            }
        });
        Async.detach(ended.thenRun(() -> {
            told.complete(false);
            loop.after(REST, () -> bytesTaken -= bytes);
        }));
        return told;
    }

    private CompletableFuture<?> leave(Subject subject, TableViews.Held held, Row row, CompletableFuture<?> told) {
        // The view is checked after the promise. A collection has then either shown its floor here, or will finish or
        // outbid this ballot.
        return new BlindRound(setting.ports(), setting.ballots(), subject.record())
                .propose(last -> held.stands().get().thenApply(stands -> {
                    if (!stands || row.isRootedUpTo(held.view().markers().expired())) {
                        throw new Unavailable("the facts of table " + subject.table() + " changed");
                    }
                    // A patch may have been answered without it by now, and only a round can tell.
                    if (held.view().ordersAllWrites()) {
                        throw new Unavailable("a round for a write that was sent before its table's first");
                    }
                    if (told.isDone()) {
                        throw new Unavailable("a ballot for a failed write, whose client has been told");
                    }
                    open.add(subject);
                    return Optional.of(last.with(subject, row));
                }));
    }
}
