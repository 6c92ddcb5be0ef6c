package dev.decant.store.format;

import java.util.List;
import java.util.Optional;

/**
 * What a replica keeps about a shard, beside its rows and synced with them. Tag 68 was used until 0.6.0, and is skipped.
 *
 * @param table whose copy it is. Empty while only streams have told of it. The storage's id tells the order that made it
 * @param trimmed the last positions of this shard's entries that the log has dropped
 * @param erasedUpTo 0, or for a purged shard, the timestamp up to which the log takes none of its entries
 * @param wipedUpTo the same, once the files have been rewritten. For ballots, any number that grows with each erasure
 * @param sealedAt for a shard that was filled and is sealed, the replica's vector just before
 * @param told what came with its first rows, if it was not filled then
 * @param firstEra how many logs the replica's vector had when it first heard of the shard, or 0. It is noted from format level 6
 */
public record ShardRecord(
        @Tag(1) Shard shard,
        @Tag(2) ShardState state,
        @Tag(3) String table,
        @Tag(4) Lineage lineage,
        @Tag(5) LogVector trimmed,
        @Tag(64) long erasedUpTo,
        @Tag(65) long wipedUpTo,
        @Tag(67) Optional<LogVector> sealedAt,

        @Tag(75) Optional<Provenance> told,
        @Tag(80) long firstEra) {
    public ShardRecord(Shard shard, ShardState state, String table, Lineage lineage, LogVector trimmed) {
        this(shard, state, table, lineage, trimmed, 0, 0, Optional.empty(), Optional.empty(), 0);
    }

    public static ShardRecord unknown(Shard shard) {
        return new ShardRecord(shard, ShardState.UNFILLED, "", Lineage.NONE, LogVector.EMPTY);
    }

    public static ShardRecord firstHeardOf(Shard shard, long era) {
        return new ShardRecord(
                shard,
                ShardState.UNFILLED,
                "",
                Lineage.NONE,
                LogVector.EMPTY,
                0,
                0,
                Optional.empty(),
                Optional.empty(),
                era);
    }

    /** It only raises the two. */
    public ShardRecord withErasure(long erased, long wiped) {
        return new ShardRecord(
                shard,
                state,
                table,
                lineage,
                trimmed,
                Math.max(erased, erasedUpTo),
                Math.max(wiped, wipedUpTo),
                sealedAt,
                told,
                firstEra);
    }

    public ShardRecord with(Provenance known) {
        return new ShardRecord(
                shard, state, table, lineage, trimmed, erasedUpTo, wipedUpTo, sealedAt, Optional.of(known), firstEra);
    }

    /** Empty if it has only had rows from releases before 0.7.0, and no fill. */
    public Optional<Provenance> provenance() {
        if (told.isPresent() || table.isEmpty()) {
            return told;
        }
        List<Lineage.Part> parts = lineage.parts();
        return Optional.of(new Provenance(
                table, parts.isEmpty() ? "" : parts.get(parts.size() - 1).storage()));
    }

    /** Up to where a replica with this vector has all of the shard's rows. A sealed shard takes none, though the vector goes on. */
    public LogVector rowsUpTo(LogVector vector) {
        return state == ShardState.FILLED
                ? vector
                : sealedAt.filter(it -> state == ShardState.SEALED).orElse(LogVector.EMPTY);
    }

    /** All that the shard has on a replica with this vector. It means nothing once the shard is sealed. */
    public Lineage mark(LogVector vector) {
        return lineage.raise(shard.storage(), vector);
    }
}
