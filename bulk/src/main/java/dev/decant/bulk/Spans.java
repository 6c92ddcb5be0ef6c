package dev.decant.bulk;

import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.ArrayList;
import java.util.List;

/** Two ways to regroup a list of spans. Both keep its order. */
public final class Spans {
    private Spans() {}

    /** Each span that begins where the one before it ends becomes part of that one. */
    public static List<Span> joined(List<Span> spans) {
        List<Span> joined = new ArrayList<>();
        for (Span span : spans) {
            int last = joined.size() - 1;
            if (last >= 0 && joined.get(last).to() == span.from()) {
                joined.set(last, joined.get(last).endingAt(span.to()));
            } else {
                joined.add(span);
            }
        }
        return joined;
    }

    /** Cut so that each lies in one shard. */
    public static List<Span> byShard(List<Span> spans, Storage storage) {
        List<Span> pieces = new ArrayList<>();
        for (Span span : spans) {
            for (long from = span.from(); from < span.to(); ) {
                long to = Math.min(
                        span.to(), storage.spanOf(storage.shardOf(from)).to());
                pieces.add(new Span(from, to));
                from = to;
            }
        }
        return pieces;
    }
}
