package dev.decant.core.copy;

import dev.decant.core.flow.Wire;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;

/**
 * One site's way through a span of a table. Any part of it may be done twice, by any mover, at any time after its
 * owner first ran it.
 *
 * @param job the move or repair that it is for
 * @param label tells it from the job's other passes
 */
public record Pass(String table, String job, String label, Kind kind, Storage from, Storage to, Span span) {
    public enum Kind {
        /** Fills the target in this site alone, through the bulk port. */
        LOAD,
        /** Fills the target in every site, through ordinary writes. */
        COPY,
        /** Makes sure that this site's quorum of the target has all that its quorum of the source has. */
        SWEEP,
        /** Makes sure that every site's quorum of one storage has all that any site's has. */
        SETTLE
    }

    String subject() {
        return table + " " + job;
    }

    Span slice(int index, int count) {
        long width = (span.to() - span.from()) / count;
        return new Span(
                span.from() + index * width, index == count - 1 ? span.to() : span.from() + (index + 1) * width);
    }

    Wire.Out write(Wire.Out out) {
        return out.text(table)
                .text(job)
                .text(label)
                .number(kind.ordinal())
                .storage(from)
                .storage(to)
                .number(span.from())
                .number(span.to());
    }

    static Pass read(Wire.In in) {
        return new Pass(
                in.text(),
                in.text(),
                in.text(),
                Kind.values()[in.integer()],
                in.storage(),
                in.storage(),
                new Span(in.number(), in.number()));
    }
}
