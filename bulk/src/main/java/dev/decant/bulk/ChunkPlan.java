package dev.decant.bulk;

import dev.decant.bulk.BulkNode.Sample;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;

/** The start of a range that one call takes on: who holds it at both ends, and about how much is in it. */
record ChunkPlan(ReplicaReader source, ReplicaReader target, HashRange range, long rows, long bytes) {
    /** Hashes are uniform, so a few rows tell how far a number of bytes will go. Only the cost rests on the estimate. */
    private record Density(double rowsPerHash, double bytesPerHash) {
        static Density of(ReplicaReader storage) {
            RangeOwnership.Run first = storage.layout().runs().get(0);
            Sample sample = storage.nodes()
                    .askAny(first.holders().replicas(), node -> node.sample(storage.ref(), first.range()));
            double sampled = sample.end() - first.range().from();
            // One more, or a sample that met no row would promise that there are none.
            Tally met = sample.tally().plus(new Tally(1, 0));
            // The first rows may be much smaller than the rest. Files never mislead that way, but hold old versions
            // too.
            double inFiles = sample.shardBytes()
                    / 2.0
                    / storage.ref().storage().rangeOf(0).to();
            return new Density(met.rows() / sampled, Math.max(met.weight() / sampled, inFiles));
        }

        Density max(Density other) {
            return new Density(Math.max(rowsPerHash, other.rowsPerHash), Math.max(bytesPerHash, other.bytesPerHash));
        }
    }

    static ChunkPlan ofLoad(ReplicaReader source, ReplicaReader target, HashRange range, long bytes) {
        return of(source, target, range, bytes, Density.of(source));
    }

    /** A comparison reads both storages, and either may have far more rows than the other. */
    static ChunkPlan ofComparison(ReplicaReader source, ReplicaReader target, HashRange range, long bytes) {
        return of(source, target, range, bytes, Density.of(source).max(Density.of(target)));
    }

    private static ChunkPlan of(
            ReplicaReader source, ReplicaReader target, HashRange range, long bytes, Density density) {
        Storage to = target.ref().storage();
        double rowsPerHash = density.rowsPerHash();
        double bytesPerHash = density.bytesPerHash();
        long end = Math.min(source.layout().end(), target.layout().end());
        long width = end - range.from();
        // Taking up to half as much again spares a last call, and a last file, for a sliver.
        if (width * bytesPerHash > 1.5 * bytes) {
            width = Math.min(width - 1, (long) (bytes / bytesPerHash));
            // A shard that is cut in two would lie in two files.
            long wholeShards = to.rangeOf(to.shardOf(range.from() + width)).from() - range.from();
            width = wholeShards > 0 ? wholeShards : Math.max(1, width);
        }
        return new ChunkPlan(source, target, range.endingAt(range.from() + width), (long) (width * rowsPerHash), (long)
                (width * bytesPerHash));
    }
}
