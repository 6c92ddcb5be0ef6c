package dev.decant.bulk;

import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.Sample;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;

/** The start of a span that one call takes on: who holds it at both ends, and about how much is in it. */
record Reach(Replicas source, Replicas target, Span span, long rows, long bytes) {
    /** Hashes are uniform, so a few rows tell how far {@code bytes} will go. Only the cost rests on the estimate. */
    static Reach of(Ring fromRing, Storage from, Ring toRing, Storage to, Span span, long bytes) {
        Replicas source = fromRing.locate(from, span);
        Replicas target = toRing.locate(to, span);
        Layout.Run first = source.layout().runs().get(0);
        Sample sample =
                source.nodes().askAny(first.holders().replicas(), node -> node.sample(source.shelf(), first.span()));

        double sampled = sample.end() - span.from();
        // One more, or a sample that met no row would promise that there are none.
        Tally met = sample.tally().plus(new Tally(1, 0));
        double rowsPerHash = met.rows() / sampled;
        double bytesPerHash = met.weight() / sampled;
        long end = Math.min(source.layout().end(), target.layout().end());
        // Large shards go one by one: a file of one partition overlaps no other, and need not be compacted soon.
        Span shard = to.spanOf(to.shardOf(span.from()));
        if ((shard.to() - shard.from()) * bytesPerHash > Math.max(bytes / 3.0, Load.SMALL_BYTES)) {
            end = Math.min(end, shard.to());
        }
        long width = end - span.from();
        // Taking up to half as much again spares a last call, and a last file, for a sliver.
        if (width * bytesPerHash > 1.5 * bytes) {
            width = Math.min(width, Math.max(1, (long) (bytes / bytesPerHash)));
        }
        return new Reach(source, target, span.endingAt(span.from() + width), (long) (width * rowsPerHash), (long)
                (width * bytesPerHash));
    }
}
