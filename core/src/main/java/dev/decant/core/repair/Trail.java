package dev.decant.core.repair;

import dev.decant.core.Limits;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import dev.decant.core.row.Key;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Which keys a server has lately written, so that {@link TrailRepair} knows where to look first. It is one line in its
 * own site each period, written after the fact. It may have gaps, so nothing rests on it but speed.
 */
public final class Trail {
    /** The latest lines come first. */
    static final Sheet SHEET = Sheet.ofSite("trail").keptFor(Duration.ofHours(2));

    private static final int MARKS_PER_LINE = 8192;

    /** More is an import. That is cheaper to repair as a whole table, and must not bury what clients wrote beside it. */
    private static final int MARKS_PER_TABLE = 1024;

    /** The keys of one hash in one table. */
    record Mark(String table, long hash) {}

    private final Ports ports;
    private final String run;
    private final Routine publishing;
    private Map<String, SortedSet<Long>> hashes = new HashMap<>();
    private int marks;

    public Trail(Ports ports, Limits limits, String run) {
        this.ports = ports;
        this.run = run;
        this.publishing = new Routine(ports, limits::trailPeriod, this::publish);
    }

    public Routine routine() {
        return publishing;
    }

    public void note(String table, Key key) {
        if (marks < MARKS_PER_LINE) {
            SortedSet<Long> ofTable = hashes.computeIfAbsent(table, first -> new TreeSet<>());
            // Early, so that there is room for what comes while the last line is on its way.
            if (ofTable.size() <= MARKS_PER_TABLE && ofTable.add(key.hash()) && ++marks == MARKS_PER_LINE / 2) {
                publishing.hurry();
            }
        }
    }

    private CompletableFuture<Void> publish() {
        Map<String, SortedSet<Long>> noted = new TreeMap<>(hashes);
        hashes = new HashMap<>();
        marks = 0;
        noted.values().removeIf(ofTable -> ofTable.size() > MARKS_PER_TABLE);
        if (noted.isEmpty()) {
            return Async.done();
        }
        byte[] value = encode(noted);
        long now = ports.loop().wallMicros();
        return ports.ledger().write(SHEET, List.of(new Line((Long.MAX_VALUE - now) + " " + run, now, value)));
    }

    static List<Mark> marksOf(Line line) {
        return Wire.read(line.value(), in -> in.list(Trail::marksOfTable)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<Mark> marksOfTable(Wire.In in) {
        String table = in.text();
        return in.list(it -> new Mark(table, it.number()));
    }

    private static byte[] encode(Map<String, ? extends Collection<Long>> noted) {
        return Wire.out()
                .list(noted.entrySet(), (out, it) -> out.text(it.getKey()).list(it.getValue(), Wire.Out::number))
                .seal();
    }
}
