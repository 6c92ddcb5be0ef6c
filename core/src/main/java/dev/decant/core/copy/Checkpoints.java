package dev.decant.core.copy;

import dev.decant.core.Settings;
import dev.decant.core.catalog.Tally;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How far each slice of a pass has come. Every checkpoint is true by itself, and losing one only costs time. */
public final class Checkpoints {
    private static final Duration KEEP = Duration.ofDays(14);

    /**
     * Slice {@code index} of {@code slices} is done up to the hash {@code next}.
     *
     * @param share the part of the table that the site's whole pass covers
     */
    public record Checkpoint(String site, double share, int slices, int index, long next, Tally tally) {
        Checkpoint advance(long end, Tally more) {
            return new Checkpoint(site, share, slices, index, end, tally.plus(more));
        }
    }

    private final Ports ports;
    private final Settings settings;

    public Checkpoints(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
    }

    Checkpoint start(Pass pass, int slices, int index) {
        return new Checkpoint(
                settings.site(),
                pass.span().fraction(),
                slices,
                index,
                pass.slice(index, slices).from(),
                Tally.NONE);
    }

    private static byte[] encode(Checkpoint at) {
        Wire.Out value = Wire.out()
                .text(at.site())
                .number(Double.doubleToLongBits(at.share()))
                .number(at.slices())
                .number(at.index())
                .number(at.next());
        return at.tally().write(value).seal();
    }

    CompletableFuture<Void> save(Pass pass, Checkpoint at) {
        Line line = new Line(keyOf(pass, at.slices(), at.index()), 1 + (at.next() >> 14), encode(at));
        return ports.ledger().write(sheetOf(pass.job()), List.of(line));
    }

    CompletableFuture<Checkpoint> of(Pass pass, int slices, int index) {
        return Sheets.line(ports, sheetOf(pass.job()), keyOf(pass, slices, index))
                .thenApply(line -> line.map(Checkpoints::read).orElse(start(pass, slices, index)));
    }

    /** Into how many slices the pass has been cut, if it has begun. */
    CompletableFuture<Optional<Integer>> slicesOf(Pass pass) {
        String prefix = prefixOf(pass);
        return ports.ledger()
                .read(sheetOf(pass.job()), prefix, 1)
                .thenApply(lines -> lines.stream()
                        .filter(line -> line.key().startsWith(prefix))
                        .map(line -> read(line).slices())
                        .findFirst());
    }

    /** Every site's checkpoints of the job's passes with this label. */
    public CompletableFuture<List<Checkpoint>> everywhere(String job, String label) {
        List<Checkpoint> found = new ArrayList<>();
        Sheets.Pages pages = (from, limit) -> ports.ledger().read(sheetOf(job), from, limit);
        return Sheets.walk(pages, label + "/", settings.limits().sheetPageLines(), page -> {
                    List<Line> ours = page.stream()
                            .filter(line -> line.key().startsWith(label + "/"))
                            .toList();
                    ours.forEach(line -> found.add(read(line)));
                    return CompletableFuture.completedFuture(ours.size() == page.size());
                })
                .thenApply(ended -> found);
    }

    private String prefixOf(Pass pass) {
        return String.join(
                "/",
                pass.label(),
                settings.site(),
                pass.kind().name(),
                pass.from().id(),
                pass.to().id(),
                "");
    }

    private String keyOf(Pass pass, int slices, int index) {
        return prefixOf(pass) + slices + "/" + index;
    }

    private static Checkpoint read(Line line) {
        return Wire.read(
                line.value(),
                in -> new Checkpoint(
                        in.text(),
                        Double.longBitsToDouble(in.number()),
                        in.integer(),
                        in.integer(),
                        in.number(),
                        Tally.read(in)));
    }

    private static Sheet sheetOf(String job) {
        return Sheet.everywhere("checkpoints/" + job).keptFor(KEEP);
    }
}
