package dev.decant.store.transfer;

import dev.decant.protocol.row.KeySpan;
import dev.decant.store.replica.Glance;
import dev.decant.store.transfer.TransferCalls.Leaf;
import java.util.ArrayList;
import java.util.List;

/** Makes the digests of a piece's rows as a scan passes them. {@link Pages#differing} compares them with another replica's. */
final class Leaves {
    private static final int OF_EACH_SIZE = 8;

    private final int mostRows;
    private final List<Leaf> leaves = new ArrayList<>();
    private int rows;
    private long lastHash;
    private long digest;

    Leaves(int mostRows) {
        this.mostRows = mostRows;
    }

    void add(Glance row) {
        // The first leaves are smaller, or one write would have each receiver read all of a small shard again.
        if (rows >= Math.min(mostRows, 1 + leaves.size() / OF_EACH_SIZE) && row.hash() != lastHash) {
            leaves.add(new Leaf(row.hash(), digest));
            rows = 0;
            digest = 0;
        }
        rows++;
        lastHash = row.hash();
        digest = row.digest(digest);
    }

    /** After the last row. */
    List<Leaf> upToEndOf(KeySpan span) {
        leaves.add(new Leaf(span.hashes().to(), digest));
        return leaves;
    }
}
