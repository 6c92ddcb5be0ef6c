package dev.decant.store.transfer;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the catalog keeps, for good, of each collecting move of one table. Replicas that were away go by it: see {@link LateRows}. */
public record CollectionNotes(MetadataStore metadata, String name) {
    private static final int PAGE_LINES = 256;

    // The stamps of a note. Release 0.6.0 stamped one that has a list with 2.
    private static final long WITHOUT_LIST = 1;

    private static final long LIST_DROPPED = 3;

    /**
     * @param target the id of the storage that the move made
     * @param earlierFloor the table's before this move
     * @param list 0, unless release 0.6.0 has listed digests of the markers' keys in the catalog, and the list is still there
     */
    public record Note(
            @Tag(1) String target,

            @Tag(3) long floor,
            @Tag(4) long earlierFloor,
            @Tag(5) long list) {}

    public CollectionNotes(MetadataStore metadata, String table, int incarnation) {
        this(metadata, nameOf(table, incarnation));
    }

    static String nameOf(String table, int incarnation) {
        return table + "/" + incarnation;
    }

    /** The earliest first. */
    public CompletableFuture<List<Note>> read() {
        return MetadataReads.all(metadata::read, partition(), PAGE_LINES)
                .thenApply(rows -> rows.stream()
                        .map(it -> Tagged.decode(Note.class, it.value()))
                        .toList());
    }

    /** Done once every site has it. */
    public CompletableFuture<Void> record(String target, long floor, long earlierFloor) {
        return write(new Note(target, floor, earlierFloor, 0), WITHOUT_LIST);
    }

    /** Nothing reads the lists of release 0.6.0 any more, but an erasure must leave no trace of the keys. */
    public CompletableFuture<Void> dropListsUpTo(String target) {
        return read().thenCompose(all -> Async.forEach(
                all.stream()
                        .filter(it -> it.list != 0 && it.target.compareTo(target) <= 0)
                        .toList(),
                1,
                note -> write(new Note(note.target, note.floor, note.earlierFloor, 0), LIST_DROPPED)
                        .thenCompose(unused ->
                                metadata.erase(MetadataPartition.everywhere("markers/" + note.target), "0", "g", 1))));
    }

    private CompletableFuture<Void> write(Note note, long stamp) {
        return metadata.write(partition(), List.of(new MetadataRow(note.target, stamp, Tagged.encode(note))))
                .thenCompose(written -> metadata.settle(partition(), note.target, 1))
                .thenAccept(settled -> {});
    }

    private MetadataPartition partition() {
        return MetadataPartition.inGroup("collected", name);
    }
}
