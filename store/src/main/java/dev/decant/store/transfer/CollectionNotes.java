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

    // The stamps of a note. One site's list overrules another's word that it needs none.
    private static final long WITHOUT_LIST = 1;
    private static final long WITH_LIST = 2;
    private static final long LIST_DROPPED = 3;

    /**
     * @param target the id of the storage that the move made
     * @param earlierFloor the table's before this move
     * @param list the id of its {@link MarkerList}, or 0
     */
    public record Note(
            @Tag(1) String target,

            @Tag(3) long floor,
            @Tag(4) long earlierFloor,
            @Tag(5) long list) {
        public Note withList(long id) {
            return new Note(target, floor, earlierFloor, id);
        }

        public boolean hasList() {
            return list != 0;
        }
    }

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

    /** Done once every site has it. Each has the whole list before that. */
    public CompletableFuture<Void> record(Note note) {
        return note.hasList()
                ? listOf(note).settle().thenCompose(settled -> write(note, WITH_LIST))
                : write(note, WITHOUT_LIST);
    }

    /** Drops the lists of that move and the earlier ones, once no replica of the copies before it is still away. */
    public CompletableFuture<Void> dropListsUpTo(String target) {
        return read().thenCompose(all -> Async.forEach(
                all.stream()
                        .filter(it -> it.hasList() && it.target.compareTo(target) <= 0)
                        .toList(),
                1,
                note -> write(note.withList(0), LIST_DROPPED)
                        .thenCompose(unused -> listOf(note).erase())));
    }

    MarkerList listOf(Note note) {
        return new MarkerList(metadata, note.target, note.list);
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
