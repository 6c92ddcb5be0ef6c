package dev.decant.mover.schedule;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What each site's mover is waiting for, left where any server can tell an operator. A note fades unless renewed. */
public final class WaitReasons {
    private static final Duration KEEP = Duration.ofSeconds(45);

    private record Note(String site, Step step, String text) {}

    private final Ports ports;
    private final Settings settings;
    private long stamp;

    public WaitReasons(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
    }

    /** An empty text takes the note down. */
    void post(MoveTask task, String text) {
        stamp = Math.max(stamp + 1, ports.loop().wallMicros());
        byte[] value = encode(task.step(), text);
        Async.detach(ports.metadata()
                .write(partitionOf(task.order().moveId()), List.of(new MetadataRow(settings.site(), stamp, value))));
    }

    /** The notes about steps that their sites have not got past. */
    public CompletableFuture<List<String>> about(OrderState orderState) {
        return MetadataReads.all(
                        ports,
                        partitionOf(orderState.order().moveId()),
                        settings.limits().partitionPageLines())
                .thenApply(rows -> rows.stream()
                        .map(row -> RecordCodec.read(
                                row.value(), in -> new Note(row.key(), in.code(Step.class), in.text())))
                        .filter(note -> !note.text().isEmpty()
                                && note.step().isAtLeast(orderState.step())
                                && orderState
                                        .confirmation(note.step(), note.site())
                                        .isEmpty())
                        .toList())
                .thenApply(WaitReasons::inWords);
    }

    /** Whether the site is among those that said this, one of {@link #about}'s texts. */
    public static boolean isFrom(String site, String text) {
        return List.of(text.substring(text.lastIndexOf('[') + 1, text.length() - 1)
                        .split(", "))
                .contains(site);
    }

    /** Sites mostly wait for the same thing, so each text is said once, with the sites that say it. */
    private static List<String> inWords(List<Note> notes) {
        Map<String, String> sitesByText = new TreeMap<>();
        notes.forEach(note -> sitesByText.merge(note.text(), note.site(), (some, more) -> some + ", " + more));
        return sitesByText.entrySet().stream()
                .map(said -> said.getKey() + " [" + said.getValue() + "]")
                .toList();
    }

    private static MetadataPartition partitionOf(String moveId) {
        return MetadataPartition.inGroup("notes", moveId).keptFor(KEEP);
    }

    private static byte[] encode(Step step, String text) {
        return RecordCodec.out().code(step).text(text).seal();
    }
}
