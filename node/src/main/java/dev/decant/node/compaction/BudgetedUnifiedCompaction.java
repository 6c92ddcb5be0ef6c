package dev.decant.node.compaction;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.port.WorkPriority;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.UnifiedCompactionStrategy;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/** The catalog's compaction: Cassandra's own, within the node's budget. */
public final class BudgetedUnifiedCompaction extends UnifiedCompactionStrategy {
    public BudgetedUnifiedCompaction(ColumnFamilyStore store, Map<String, String> options) {
        super(store, options);
    }

    @Override
    public ScannerList getScanners(Collection<SSTableReader> files, Collection<Range<Token>> ranges) {
        if (ranges != null) {
            // The validation for a replica that is catching up, which goes on during a hold.
            return super.getScanners(files, ranges);
        }
        return new ScannerList(files.stream()
                .<ISSTableScanner>map(file -> new BudgetedScanner(
                        file,
                        List.of(file.getPositionsForFullRange()),
                        () -> BackgroundBudget.NODE.admit(WorkPriority.COMPACTION, 0)))
                .toList());
    }
}
