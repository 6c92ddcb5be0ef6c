package dev.decant.bulk;

import dev.decant.core.row.Span;
import java.util.ArrayList;
import java.util.List;

/** Where a span of a storage lies in this site, as adjoining runs of shards. On a ring of three that is one run. */
public record Layout(List<Run> runs) {
    public record Run(Span span, Holders holders) {}

    public long end() {
        return runs.get(runs.size() - 1).span().to();
    }

    public Run at(long hash) {
        int low = 0;
        int high = runs.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (runs.get(middle).span().to() <= hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return runs.get(low);
    }

    /** The spans, in the same order, cut wherever their holders change. */
    public List<Span> cut(List<Span> spans) {
        List<Span> pieces = new ArrayList<>();
        for (Span span : spans) {
            if (span.from() < runs.get(0).span().from() || span.to() > end()) {
                throw new IllegalArgumentException(span + " lies outside this layout");
            }
            for (long from = span.from(); from < span.to(); ) {
                long to = Math.min(span.to(), at(from).span().to());
                pieces.add(new Span(from, to));
                from = to;
            }
        }
        return pieces;
    }
}
