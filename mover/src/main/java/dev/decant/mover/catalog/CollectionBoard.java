package dev.decant.mover.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** What the sites tell each other of one collecting move, beside its facts. It outlasts those, as the erasure may end much later. */
public record CollectionBoard(MetadataStore metadata, String target) {
    private static final int PAGE_LINES = 256;
    private static final String WAITS = "waits ";

    /** What one site has done. */
    public enum Stage {
        /** Its servers refuse writes below the floor, and it has stored its baseline. */
        BASELINE("baseline"),
        /** It may have begun its fill, so no baseline may be taken any more. The stamp is the floor. */
        FILLING("filling"),
        /** Its copies have no old marker, and its feeds have read the entries that are to go. */
        CHECKED("checked"),
        /** Its nodes have erased their files. */
        WIPED("wiped"),
        /** It has seen that all sites have. */
        ERASED("erased"),
        /** It has found old markers in the table, or the table has returned to the copy after an undoing, so this move will never be erased. */
        KEPT("kept"),
        /** It has seen the table go back to a copy from before the move, so this move will never be erased. */
        UNDONE("undone");

        private final String word;

        Stage(String word) {
            this.word = word + " ";
        }
    }

    /** The board at one moment. */
    public record Reading(List<MetadataRow> rows) {
        public Optional<Long> stampOf(Stage stage) {
            return rows.stream()
                    .filter(it -> it.key().startsWith(stage.word))
                    .map(MetadataRow::stamp)
                    .findFirst();
        }

        /** Of any site. */
        public boolean has(Stage stage) {
            return stampOf(stage).isPresent();
        }

        /** Whether the move is erased, or never will be. */
        public boolean hasEnded() {
            return has(Stage.ERASED) || has(Stage.KEPT) || has(Stage.UNDONE);
        }

        public List<String> shortOf(Stage stage, List<String> sites) {
            return sites.stream()
                    .filter(site -> row(stage.word + site).isEmpty())
                    .toList();
        }

        /** Whether the old copies are gone, as a mover has come to the erasure. */
        public boolean isErasing() {
            return has(Stage.CHECKED)
                    || has(Stage.KEPT)
                    || rows.stream().anyMatch(it -> it.key().startsWith(WAITS));
        }

        /** What the erasure waits for, in words for an operator. */
        public Optional<String> obstacle(List<String> sites) {
            if (has(Stage.ERASED)) {
                return Optional.empty();
            }
            if (has(Stage.KEPT)) {
                return Optional.of("another collecting move, as this one had to keep some old markers");
            }
            List<String> unchecked = shortOf(Stage.CHECKED, sites);
            String waits = (unchecked.isEmpty() ? shortOf(Stage.WIPED, sites) : unchecked)
                    .stream()
                            .map(site -> site + " to erase"
                                    + row(WAITS + site)
                                            .map(it -> ": " + RecordCodec.read(it.value(), RecordCodec.In::text))
                                            .orElse(""))
                            .collect(Collectors.joining("; "));
            return Optional.of(waits.isEmpty() ? "every site to erase, also any that is being added" : waits);
        }

        private Optional<MetadataRow> row(String key) {
            return rows.stream().filter(it -> it.key().equals(key)).findFirst();
        }
    }

    public CompletableFuture<Reading> read() {
        return MetadataReads.all(metadata::read, partition(), PAGE_LINES).thenApply(Reading::new);
    }

    /** At a quorum of every site, each of which then has all of it. */
    public CompletableFuture<Reading> settle() {
        return MetadataReads.all(metadata::settle, partition(), PAGE_LINES).thenApply(Reading::new);
    }

    public CompletableFuture<Void> record(Stage stage, String site, long floor) {
        return metadata.write(partition(), List.of(new MetadataRow(stage.word + site, floor, new byte[0])));
    }

    public CompletableFuture<Void> noteObstacle(String site, String obstacle, long micros) {
        return metadata.write(partition(), List.of(new MetadataRow(WAITS + site, micros, encode(obstacle))));
    }

    private static byte[] encode(String obstacle) {
        return RecordCodec.out().text(obstacle).seal();
    }

    private MetadataPartition partition() {
        return MetadataPartition.inGroup("collections", target);
    }
}
