package dev.decant.upgrade.plugin;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.support.Async;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** While tables are read from the old rings, a site is retired only once those have fenced it too. */
final class BothFences implements SiteFence {
    private final ProtocolLoop loop;
    private final SiteFence own;
    private final Consumer<List<String>> old;
    private final BooleanSupplier isDone;
    private final Executor thread = Executors.newSingleThreadExecutor(new DefaultThreadFactory("old-fence", true));

    /** @param old may block */
    BothFences(ProtocolLoop loop, SiteFence own, Consumer<List<String>> old, BooleanSupplier isDone) {
        this.loop = loop;
        this.own = own;
        this.old = old;
        this.isDone = isDone;
    }

    /** The store's comes first, so that the command sees the retirement, and can say what a ring waits for. */
    @Override
    public CompletableFuture<Void> fence(Collection<String> sites) {
        List<String> retired = List.copyOf(sites);
        return own.fence(retired)
                .thenCompose(fenced -> isDone.getAsBoolean()
                        ? Async.done()
                        : CompletableFuture.runAsync(() -> old.accept(retired), thread)
                                .whenCompleteAsync((ended, failure) -> {}, loop));
    }

    @Override
    public CompletableFuture<Void> writeTo(String site, MetadataPartition partition, MetadataRow row) {
        return own.writeTo(site, partition, row);
    }
}
