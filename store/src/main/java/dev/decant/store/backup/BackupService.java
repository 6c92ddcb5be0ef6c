package dev.decant.store.backup;

import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.backup.BackupCalls.MaybeLoaded;
import dev.decant.store.backup.BackupCalls.MaybeSaved;
import dev.decant.store.backup.BackupCalls.Saved;
import dev.decant.store.call.Handlers;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.NodePorts;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.transfer.Transfers;

/** Answers the calls of backups, on one node. */
public final class BackupService {
    /** Of saves, and as many of loads. One can use the budget while the other waits for the bucket. */
    public static final int FILES_AT_ONCE = 2;

    private final NodePorts ports;
    private final StoreClient store;
    private final Transfers transfers;
    private final ConcurrencyLimiter saving = new ConcurrencyLimiter(() -> FILES_AT_ONCE);
    private final ConcurrencyLimiter loading = new ConcurrencyLimiter(() -> FILES_AT_ONCE);

    public BackupService(NodePorts ports, StoreClient store, Transfers transfers) {
        this.ports = ports;
        this.store = store;
        this.transfers = transfers;
    }

    public void serve(Handlers nodeHandlers) {
        RepeatedWork<String> loads = new RepeatedWork<>(ports.loop(), store.limits());
        nodeHandlers.on(
                BackupCalls.LOAD_FILE,
                (site, load) -> loads.ask(
                                load.id(), wanted -> loading.pass(new FileLoader(ports, store, load, wanted)::run))
                        .thenApply(damage -> new MaybeLoaded(damage.isPresent(), damage.orElse(""))));
    }

    /** Each run has its own saves: what an earlier one had covered, this one's disk may lack. */
    public void serve(LocalReplica run) {
        RepeatedWork<Saved> saves = new RepeatedWork<>(ports.loop(), store.limits());
        run.handlers()
                .on(
                        BackupCalls.SAVE,
                        (site, save) -> saves.ask(
                                        save.id(),
                                        wanted -> new ShardSaver(
                                                        ports.of(run.roster().group()),
                                                        store.limits(),
                                                        run,
                                                        save,
                                                        wanted)
                                                .save(transfers, saving))
                                .thenApply(MaybeSaved::new));
    }
}
