package dev.decant.core.copy;

import dev.decant.core.flow.Coded;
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
    public enum Kind implements Coded {
        /** Fills the target in this site alone, through the bulk port. */
        LOAD(1),
        /** Fills the target in every site, through ordinary writes. */
        COPY(2),
        /** Makes sure that this site's quorum of each storage has all that its quorum of the other has. */
        SWEEP(3),
        /** Makes sure that every site's quorum of one storage has all that any site's has. */
        SETTLE(4);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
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
                .code(kind)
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
                in.code(Kind.class),
                in.storage(),
                in.storage(),
                new Span(in.number(), in.number()));
    }
}
