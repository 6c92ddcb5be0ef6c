package dev.decant.core.move;

import dev.decant.core.ProtocolLimits;
import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Rank;
import dev.decant.core.catalog.Tally;
import dev.decant.core.changes.Marks;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import dev.decant.core.row.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What this site has found out about the two storages of each move of a table. Losing it only costs a full pass. */
final class Baselines {

    /**
     * Once it is {@code verified}, three things hold for good:
     *
     * <ul>
     *   <li>{@code to} has every row that this site's quorum of {@code from} had at {@code fromMarks};
     *   <li>{@code from} has every row that this site's quorum of {@code to} had at {@code toMarks}, for a rollback;
     *   <li>every site's {@code from} has the writes to it that this site had acknowledged at {@code fromMarks}.
     * </ul>
     *
     * Until then it only says that the load is done, and from which marks the verification goes on.
     */
    record Baseline(
            Rank rank, Storage from, Storage to, Tally tally, Marks fromMarks, Marks toMarks, boolean verified) {

        Baseline verifiedAt(Marks later) {
            return new Baseline(rank, from, to, tally, later, toMarks, true);
        }

        Line toLine() {
            Wire.Out value = Wire.out().storage(from).storage(to).flag(verified);
            toMarks.write(fromMarks.write(tally.write(value)));
            return new Line(rank.key() + from.id() + (verified ? "v" : "l"), Fact.STAMP, value.seal());
        }

        boolean leads(Storage source, Storage target) {
            return from.equals(source) && to.equals(target);
        }
    }

    private final Ports ports;
    private final ProtocolLimits limits;

    Baselines(Ports ports, ProtocolLimits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    /** The oldest order's first. */
    CompletableFuture<List<Baseline>> of(String table) {
        return Sheets.all(ports, sheetOf(table), limits.sheetPageLines())
                .thenApply(lines -> lines.stream().map(Baselines::read).toList());
    }

    CompletableFuture<Void> save(String table, Baseline baseline) {
        return ports.ledger().write(sheetOf(table), List.of(baseline.toLine()));
    }

    /** Forgets those of a finished order, and of the orders of its life below it. */
    CompletableFuture<Void> forget(String table, Rank finished) {
        return ports.ledger().erase(sheetOf(table), Rank.lifeKey(finished.life()), finished.key() + '~', Fact.STAMP);
    }

    private static Baseline read(Line line) {
        return Wire.read(line.value(), in -> {
            Rank rank = new Rank(line.key().substring(0, Rank.KEY_LENGTH));
            Storage from = in.storage();
            Storage to = in.storage();
            boolean verified = in.flag();
            return new Baseline(rank, from, to, Tally.read(in), Marks.read(in), Marks.read(in), verified);
        });
    }

    private static Sheet sheetOf(String table) {
        return Sheet.ofSite("baselines#" + table);
    }
}
