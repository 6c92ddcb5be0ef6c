package dev.decant.sim.store;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.support.Async;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Fences one ring after another, each with a call that may fail. Where calls can fail, fences also spread by chance. */
public record SimulatedSiteFence(StoreConnection session, List<String> sites) implements SiteFence {

    @Override
    public CompletableFuture<Void> fence(Collection<String> leaving) {
        Store store = session.store;
        return Async.forEach(
                store.rings(),
                1,
                ring -> session.<Void>send(
                        new Call(session.machine, Call.Verb.FENCE, ring.toString()), ring, exchange -> {
                            for (int site = 0; site < sites.size(); site++) {
                                boolean spreads = store.faultRates().failures() > 0
                                        && store.random.chance(0.5)
                                        && session.reaches(ring, site);
                                if (site == session.site || (spreads && !leaving.contains(sites.get(site)))) {
                                    for (String other : leaving) {
                                        ring.fence(site, sites.indexOf(other));
                                    }
                                }
                            }
                            exchange.answer(null);
                        }));
    }

    /** A simulated ring never forgets a fence. */
    @Override
    public CompletableFuture<Void> vouch(Supplier<CompletableFuture<List<String>>> retired) {
        return Async.done();
    }

    @Override
    public CompletableFuture<Void> writeTo(String name, MetadataPartition partition, MetadataRow row) {
        Store store = session.store;
        int site = sites.indexOf(name);
        return session.send(new Call(session.machine, Call.Verb.TELL, name), store.catalog(), exchange -> {
            if (session.reaches(store.catalog(), site)) {
                Partition.Cell<String, MetadataRow> cell =
                        new Partition.Cell<>(row.key(), row, row.stamp(), Partition.NEVER);
                store.lines(partition, site).put(Replicas.ofSite(site), cell, session.site);
                exchange.answer(null);
            } else {
                exchange.fail("timed out");
            }
        });
    }
}
