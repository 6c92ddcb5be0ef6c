package dev.decant.protocol.rounds;

import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;

/**
 * The value of a ballot.
 *
 * @param subject absent once it is done
 * @param row what the table's live storages are to be given
 * @param rulings those of the key's latest requests. Earlier ones have been <em>filed</em>, each as a row of its own
 * @param filedUpTo no request of a later epoch has a filed ruling
 * @param closed the rulings of requests up to this epoch may have been dropped
 * @param stamps absent below format level 4, as release 0.6.0 could not read them
 */
record Proposal(
        Optional<Subject> subject,
        Optional<Row> row,
        List<Ruling> rulings,
        long filedUpTo,
        long closed,
        Optional<Stamps> stamps) {
    static final Proposal NONE = new Proposal(Optional.empty(), Optional.empty(), List.of(), 0, 0, Optional.empty());

    /** The same, but the table is to be given that row too. */
    Proposal with(Subject of, Row other) {
        return new Proposal(
                Optional.of(of), Optional.of(row.map(other::merge).orElse(other)), rulings, filedUpTo, closed, stamps);
    }

    Proposal done() {
        return new Proposal(Optional.empty(), Optional.empty(), rulings, filedUpTo, closed, stamps.map(Stamps::done));
    }

    Proposal doneAndFiled() {
        long latest = rulings.stream().mapToLong(it -> it.request().epoch()).reduce(filedUpTo, Math::max);
        return new Proposal(Optional.empty(), Optional.empty(), List.of(), latest, closed, stamps.map(Stamps::done));
    }

    private byte[] toBytes() {
        RecordCodec.Out record = RecordCodec.out()
                .optional(subject, Subject::write)
                .optional(row, (out, it) -> out.number(it.micros()).bytes(it.cell()))
                .list(rulings, Ruling::write)
                .number(filedUpTo)
                .number(closed);
        stamps.ifPresent(it -> it.writeTo(record));
        return record.seal();
    }

    Row under(Key record, long ballot) {
        return Row.document(
                record, new Version(ballot, subject.isPresent() ? BallotStore.UNDER_WAY : BallotStore.DONE), toBytes());
    }

    /** A value of a closed epoch that is still under way never had a quorum, and the value that replaced it may be forgotten. */
    static Proposal inheritedFrom(BallotStore.Verdict promise, ClusterLevel level) {
        long closed = promise.epochs().closed();
        Optional<Proposal> accepted = promise.accepted()
                .filter(it -> BallotStore.epochOf(it.micros()) > closed)
                .map(Proposal::of);
        Proposal last = accepted.orElse(NONE);
        return new Proposal(
                last.subject,
                last.row,
                last.rulings,
                last.filedUpTo,
                Math.max(closed, last.closed),
                accepted.isEmpty() && level.hasReached(FormatLevel.V4) ? Optional.of(Stamps.NONE) : last.stamps);
    }

    static Proposal of(Row accepted) {
        return RecordCodec.read(accepted.text(), in -> {
            Optional<Subject> subject = in.optional(Subject::read);
            return new Proposal(
                    subject,
                    in.optional(row -> new Row(subject.orElseThrow().key(), row.number(), row.bytes()).withOwnClaim()),
                    in.list(Ruling::read),
                    in.number(),
                    in.number(),
                    in.hasMore() ? Optional.of(Stamps.read(in)) : Optional.empty());
        });
    }
}
