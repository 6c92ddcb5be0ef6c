package dev.decant.core.move;

import dev.decant.core.Settings;
import dev.decant.core.catalog.Standing;
import dev.decant.core.catalog.Step;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What each site's mover is waiting for, left where any server can tell an operator. A note fades unless renewed. */
public final class Notes {
    private static final Duration KEEP = Duration.ofSeconds(45);

    private record Note(String site, Step step, String text) {}

    private final Ports ports;
    private final Settings settings;
    private long stamp;

    public Notes(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
    }

    /** An empty text takes the note down. */
    void post(Turn turn, String text) {
        stamp = Math.max(stamp + 1, ports.loop().wallMicros());
        byte[] value = encode(turn.step(), text);
        Async.bestEffort(
                ports.ledger().write(sheetOf(turn.order().moveId()), List.of(new Line(settings.site(), stamp, value))));
    }

    /** The notes about steps that their sites have not got past. */
    public CompletableFuture<List<String>> about(Standing standing) {
        return Sheets.all(
                        ports,
                        sheetOf(standing.order().moveId()),
                        settings.limits().sheetPageLines())
                .thenApply(lines -> lines.stream()
                        .map(line ->
                                Wire.read(line.value(), in -> new Note(line.key(), in.code(Step.class), in.text())))
                        .filter(note -> !note.text().isEmpty()
                                && note.step().isAtLeast(standing.step())
                                && standing.confirmation(note.step(), note.site())
                                        .isEmpty())
                        .toList())
                .thenApply(Notes::inWords);
    }

    /** Sites mostly wait for the same thing, so each text is said once, with the sites that say it. */
    private static List<String> inWords(List<Note> notes) {
        Map<String, String> sitesByText = new TreeMap<>();
        notes.forEach(note -> sitesByText.merge(note.text(), note.site(), (some, more) -> some + ", " + more));
        return sitesByText.entrySet().stream()
                .map(said -> said.getKey() + " [" + said.getValue() + "]")
                .toList();
    }

    private static Sheet sheetOf(String moveId) {
        return Sheet.onShelf("notes", moveId).keptFor(KEEP);
    }

    private static byte[] encode(Step step, String text) {
        return Wire.out().code(step).text(text).seal();
    }
}
