package dev.decant.mover.catalog;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * By idempotency key, the answers to calls that gave no order. They stay for good: another try of such a call may arrive
 * when it would be obeyed.
 */
public final class AnswerArchive {
    private static final String FOUND = "idle";
    private static final String REFUSED = "refused";
    private static final int ROWS_PER_KEY = 2;
    private static final int SPREAD_AT_ONCE = 32;
    private static final long STAMP = 1;

    /** @param incarnation the table that a creation found. For a deletion that found none, 8daf97dd stored the next */
    public record Answer(Optional<Integer> incarnation, Optional<RequestRefused> refusal) {
        public static final Answer NONE = new Answer(Optional.empty(), Optional.empty());
    }

    private final MetadataStore metadata;

    AnswerArchive(MetadataStore metadata) {
        this.metadata = metadata;
    }

    public CompletableFuture<Void> fileFound(String table, String key, int incarnation) {
        return metadata.write(partitionOf(table, key), List.of(foundRow(incarnation)));
    }

    public CompletableFuture<Void> fileRefusal(String table, String key, RequestRefused refusal) {
        return metadata.write(
                partitionOf(table, key),
                List.of(refusalRow(refusal.kind(), refusal.code(), requireNonNull(refusal.getMessage()))));
    }

    public CompletableFuture<Answer> find(String table, String key) {
        return metadata.read(partitionOf(table, key), "", ROWS_PER_KEY).thenApply(AnswerArchive::read);
    }

    /** Afterwards every site has it. */
    public CompletableFuture<Answer> findInAnySite(String table, String key) {
        return metadata.settle(partitionOf(table, key), "", ROWS_PER_KEY).thenApply(AnswerArchive::read);
    }

    /** Lists an answer that is filed, for {@link #spread}. */
    public CompletableFuture<Void> listForNextTable(String table, String key) {
        return metadata.write(unspreadOf(table), List.of(new MetadataRow(key, STAMP, new byte[0])));
    }

    /** Gives every site the answers that this one has listed. */
    CompletableFuture<Void> spread(String table) {
        return MetadataReads.walk(
                (from, limit) -> metadata.read(unspreadOf(table), from, limit),
                "",
                SPREAD_AT_ONCE,
                page -> Async.map(
                                page,
                                listed -> findInAnySite(table, listed.key())
                                        .thenCompose(everywhere ->
                                                metadata.erase(unspreadOf(table), listed.key(), listed.key(), STAMP)))
                        .thenApply(spread -> true));
    }

    private static MetadataRow foundRow(int incarnation) {
        return new MetadataRow(FOUND, incarnation, RecordCodec.out().seal());
    }

    private static MetadataRow refusalRow(RequestRefused.Kind kind, String code, String message) {
        return new MetadataRow(
                REFUSED,
                STAMP,
                RecordCodec.out().code(kind).text(code).text(message).seal());
    }

    private static Answer read(List<MetadataRow> rows) {
        return new Answer(
                rows.stream().filter(row -> row.key().equals(FOUND)).findFirst().map(row -> (int) row.stamp()),
                rows.stream()
                        .filter(row -> row.key().equals(REFUSED))
                        .findFirst()
                        .map(row -> RecordCodec.read(
                                row.value(),
                                in -> new RequestRefused(in.code(RequestRefused.Kind.class), in.text(), in.text()))));
    }

    private static MetadataPartition partitionOf(String table, String key) {
        return OrderArchive.partitionOf(table, "idle " + key);
    }

    private static MetadataPartition unspreadOf(String table) {
        return MetadataPartition.inGroup("unspread-answers", table);
    }
}
