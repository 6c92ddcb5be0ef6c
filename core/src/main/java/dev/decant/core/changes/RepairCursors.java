package dev.decant.core.changes;

import dev.decant.core.Limits;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.ChangeLog.Mark;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * How far the repair has followed each of this site's change logs. Moves start from here to compare the sites.
 *
 * <p>A cursor says: for each local write that the node took before this mark, the key was afterwards read at a quorum
 * of every site. A write's last replica logs it no sooner than it is on a quorum, so an acknowledged write is in every
 * site once it is behind the cursors of all its replicas. That stays true, so any cursor that was ever stored is safe.
 */
public final class RepairCursors {
    private final Ports ports;
    private final Limits limits;

    public RepairCursors(Ports ports, Limits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    /** By node. One that is missing has not been followed yet, and stands at {@link Mark#BEGINNING}. */
    public CompletableFuture<Map<String, Mark>> load(String placement) {
        return Sheets.all(ports, sheetOf(placement), limits.sheetPageLines()).thenApply(lines -> {
            Map<String, Mark> cursors = new TreeMap<>();
            lines.forEach(line ->
                    cursors.put(line.key(), Wire.read(line.value(), in -> new Mark(in.number(), in.number()))));
            return cursors;
        });
    }

    public CompletableFuture<Void> advance(String placement, String node, Mark mark) {
        return ports.ledger()
                .write(sheetOf(placement), List.of(new Line(node, ports.loop().wallMicros(), encode(mark))));
    }

    private static byte[] encode(Mark mark) {
        return Wire.out().number(mark.log()).number(mark.position()).seal();
    }

    private static Sheet sheetOf(String placement) {
        return Sheet.ofSite("repair-cursors/" + placement);
    }
}
