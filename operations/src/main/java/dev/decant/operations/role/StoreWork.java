package dev.decant.operations.role;

import dev.decant.mover.agreement.AgreementBoard;
import dev.decant.mover.agreement.AgreementRounds;
import dev.decant.mover.config.Settings;
import dev.decant.mover.copy.Checkpoints;
import dev.decant.mover.copy.PassRunner;
import dev.decant.mover.groups.BarrierRepair;
import dev.decant.mover.groups.Copies;
import dev.decant.mover.groups.FillChunks;
import dev.decant.mover.groups.GroupSteps;
import dev.decant.mover.groups.GroupTidier;
import dev.decant.mover.groups.LostShards;
import dev.decant.mover.groups.Replicas;
import dev.decant.mover.groups.RivalCreations;
import dev.decant.mover.groups.StorageOwners;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.pacing.Pacer;
import dev.decant.mover.purge.TwoPassPurger;
import dev.decant.mover.repair.RepairScheduler;
import dev.decant.mover.repair.Repairs;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.move.RingSteps;
import dev.decant.protocol.move.StepWork;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.transfer.Barriers;
import java.util.List;

/** The parts of a mover that depend on which store holds the rows. */
record StoreWork(StepWork steps, PassRunner passes, Repairs repairs, List<PeriodicTask> routines) {
    /** The parts that do not. */
    record Parts(
            Ports ports,
            Ports batched,
            Settings settings,
            Catalog batchedCatalog,
            MoverMembership membership,
            BackgroundControl background,
            Pacer moves) {
        Pacer pacer(WorkPriority priority) {
            return new Pacer(ports, settings.limits(), background, priority);
        }

        Catalog catalog() {
            return new Catalog(ports, settings.limits());
        }
    }

    static StoreWork onRings(Parts parts) {
        PassRunner passes = new PassRunner(parts.ports, parts.settings, parts.membership, parts.moves);
        PassRunner handovers =
                new PassRunner(parts.ports, parts.settings, parts.membership, parts.pacer(WorkPriority.HANDOVER));
        TwoPassPurger purge = new TwoPassPurger(
                parts.batched, parts.settings, parts.membership, parts.pacer(WorkPriority.COMPACTION));
        return new StoreWork(
                new RingSteps(
                        parts.ports,
                        parts.settings,
                        parts.batchedCatalog,
                        // No client waits for the work of these.
                        step -> step == Step.CREATED || step.isAtLeast(Step.DROPPED) ? passes : handovers,
                        purge),
                passes,
                new RepairScheduler(parts.ports, parts.settings, parts.catalog(), parts.membership, parts.background),
                List.of(passes.helping(), purge.routine()));
    }

    static StoreWork onGroups(Parts parts, StoreClient store) {
        Ports ports = parts.ports;
        Settings settings = parts.settings;
        Replicas replicas = new Replicas(store);
        Barriers barriers = new Barriers(store.quorums(), store.limits());
        PassRunner passes = new PassRunner(
                ports,
                settings,
                parts.membership,
                parts.moves,
                new Checkpoints(ports, settings),
                new FillChunks(replicas, settings)::of);
        Copies copies = new Copies(replicas, new StorageOwners(ports), passes);
        LostShards lost = new LostShards(ports, settings, parts.catalog(), copies);
        parts.batchedCatalog.onLoad(new RivalCreations(ports, settings, replicas)::notice);
        return new StoreWork(
                new GroupSteps(
                        ports, settings, copies, barriers, lost, parts.moves, parts.pacer(WorkPriority.HANDOVER)),
                passes,
                new AgreementRounds(
                        ports,
                        settings,
                        parts.membership,
                        new AgreementBoard(ports, settings, store),
                        barriers,
                        new GroupTidier(ports, settings, parts.catalog(), copies, lost),
                        (id, tables, wanted) ->
                                new BarrierRepair(ports, settings, copies, barriers).run(id, tables, wanted)),
                List.of(passes.helping(), lost.routine()));
    }
}
