package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode.ReadPosition;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.NodeConnections;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.row.HashRange;
import java.util.List;

/** Reads a load's pages: from this node if it holds them, and else from another replica. */
record SourceReader(LocalRingView site, NodeConnections nodes, DigestCache digests) {
    /** @param choice keeps one load to one replica, so that no bucket's digests are split between two */
    ReadPosition read(
            StorageRef ref, List<RpcAddress> replicas, int choice, List<HashRange> ranges, ReusableBuffer page) {
        boolean isLocal = replicas.contains(site.self());
        ReadPosition reached = isLocal
                ? readLocal(ref, ranges, page.clear(), RowTable.SCAN_BYTES)
                : nodes.askPreferring(
                        replicas.get(Math.floorMod(choice, replicas.size())),
                        replicas,
                        node -> node.read(ref, ranges, page));
        BackgroundBudget.NODE.admit(isLocal ? 0 : page.size());
        return reached;
    }

    ReadPosition readLocal(StorageRef ref, List<HashRange> ranges, ReusableBuffer page, int pageBytes) {
        return LocalScanner.ask(site, ref, ranges, rows -> rows.read(ranges, page, pageBytes, digests));
    }
}
