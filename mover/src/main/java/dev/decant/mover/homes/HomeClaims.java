package dev.decant.mover.homes;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.HomeClaim;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes claims, and keeps the index by which the movers of every site find those that are not open yet. */
public record HomeClaims(Ports ports, ProtocolLimits limits, Catalog catalog) {
    private static final MetadataPartition OPEN = MetadataPartition.everywhere("home-claims");

    /** A line of the index. It says all that the claim's fact does, so a mover can write that if its maker has died. */
    record Entry(String table, int incarnation, HomeClaim claim) {
        Fact.OfHome fact() {
            return new Fact.OfHome(incarnation, claim, Fact.OfHome.Stage.MADE, List.of());
        }

        String key() {
            return table + " " + incarnation + " " + claim.number() + " " + claim.site();
        }

        static Entry of(MetadataRow row) {
            String[] words = row.key().split(" ", -1);
            return new Entry(words[0], Integer.parseInt(words[1]), new HomeClaim(Integer.parseInt(words[2]), words[3]));
        }
    }

    /** Gives the facts afterwards. The index comes first, or a death in between would leave a claim that nobody works on. */
    public CompletableFuture<TableFacts> make(TableFacts facts, TableIncarnation incarnation, String site) {
        Entry entry = new Entry(
                facts.table(),
                incarnation.number(),
                facts.homeOf(incarnation).latest().next(site));
        return ports.metadata()
                .write(OPEN, List.of(new MetadataRow(entry.key(), Fact.STAMP, new byte[0])))
                .thenCompose(listed -> catalog.record(facts.table(), List.of(entry.fact())))
                .thenApply(recorded -> facts.with(entry.fact()));
    }

    CompletableFuture<List<Entry>> open() {
        return MetadataReads.all(ports.metadata()::poll, OPEN, limits.partitionPageLines())
                .thenApply(rows -> rows.stream().map(Entry::of).toList());
    }

    /** Every site gets the table's facts first, so that no loss of one site's catalog reopens a claim that the index has lost. */
    CompletableFuture<Void> close(String table, List<Entry> entries) {
        return entries.isEmpty()
                ? Async.done()
                : catalog.settle(table)
                        .thenCompose(settled -> Async.forEach(
                                entries, 1, it -> ports.metadata().erase(OPEN, it.key(), it.key(), Fact.STAMP)));
    }
}
