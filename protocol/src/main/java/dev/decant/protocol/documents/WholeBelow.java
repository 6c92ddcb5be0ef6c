package dev.decant.protocol.documents;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a storage had in every site when it was promoted. No later loss takes that away, unless it is in the storage's own groups.
 *
 * @param ofItsGroups their losses until then
 */
record WholeBelow(String storage, Losses ofItsGroups, List<Floor> floors) {
    /** It had, or had collected, each write up to that timestamp which is younger than those losses. */
    record Floor(long micros, Losses losses) {}

    /** Of two floors with the same losses the later says all, so there is at most one for each loss. */
    static List<Floor> adding(List<Floor> earlier, Floor latest) {
        return Stream.concat(earlier.stream().filter(it -> !it.losses.equals(latest.losses)), Stream.of(latest))
                .toList();
    }

    boolean had(DocumentVersion version) {
        long micros = Math.max(version.root().micros(), version.turn().micros());
        return floors.stream().anyMatch(it -> micros <= it.micros && it.losses.precede(version));
    }

    MetadataRow toRow(String table, long stamp) {
        return new MetadataRow(
                table,
                stamp,
                RecordCodec.out()
                        .text(storage)
                        .number(ofItsGroups.digest())
                        .list(floors, (out, it) -> out.number(it.micros).number(it.losses.digest()))
                        .seal());
    }

    static WholeBelow of(MetadataRow row) {
        return RecordCodec.read(
                row.value(),
                in -> new WholeBelow(
                        in.text(),
                        new Losses(in.number()),
                        in.list(each -> new Floor(each.number(), new Losses(each.number())))));
    }
}
