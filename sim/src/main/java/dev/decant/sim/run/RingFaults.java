package dev.decant.sim.run;

import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.store.NodeLogs;
import dev.decant.sim.store.Ring;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** What befalls the rings of the model of Cassandra. */
record RingFaults(Nemesis nemesis, Deployment deployment, Store store, SeededRandom random) implements StoreFaults {
    @Override
    public List<Runnable> stirring() {
        return List.of(this::turnReads, this::repairRing);
    }

    @Override
    public List<Runnable> gentle() {
        return List.of(this::loseLogs, this::trimLogs, this::silenceLog);
    }

    @Override
    public List<Runnable> harsh() {
        return List.of(this::failRing, this::replaceNode, this::loseCatalog);
    }

    /** Without logs, nothing tells of a loss during a full pass. */
    @Override
    public boolean mayEmpty(Storage storage) {
        return store.ring(storage.placement()).offersBulk();
    }

    @Override
    public void empty(int site, Storage storage, boolean catchesUp) {
        store.loseDisks(site, storage, catchesUp);
    }

    @Override
    public boolean forgetOwnFacts(int site, String table) {
        boolean forgets = store.forgetOwnFacts(site, table);
        if (forgets) {
            store.replication().loseHints();
        }
        return forgets;
    }

    private void failRing() {
        Ring ring = random.pick(store.rings());
        int site = nemesis.anySite();
        Ring.Health health = random.oneOf(Ring.Health.DEAD, Ring.Health.FULL);
        nemesis.note(site, "has ring " + ring + " " + health);
        ring.setHealth(site, health);
        nemesis.later(nemesis.aWhile(), () -> {
            nemesis.note(site, "has ring " + ring + " back");
            ring.setHealth(site, Ring.Health.UP);
            store.replication().replayHints();
        });
    }

    private void turnReads() {
        int site = nemesis.anySite();
        nemesis.note(site, "turns its reads to other replicas");
        store.rings().forEach(ring -> ring.turnReads(site));
    }

    private void repairRing() {
        Ring ring = random.pick(store.rings());
        store.trace().note(ring, () -> "is REPAIRED by the store");
        ring.repair();
    }

    private void replaceNode() {
        Ring ring = random.pick(store.rings());
        int site = nemesis.anySite();
        nemesis.note(site, "loses a node of ring " + ring + ", and its hints");
        ring.replaceNode(site, random.nextInt(3));
        store.replication().loseHints();
    }

    /** What the protocol keeps in this site alone is gone. The catalog's nodes stay shut until every lease has lapsed. */
    private void loseCatalog() {
        Ring catalog = store.ring(Store.CATALOG);
        if (!catalog.isOpenEverywhere() || random.chance(0.5)) {
            return;
        }
        int site = nemesis.anySite();
        nemesis.note(site, "LOSES ITS CATALOG'S DISKS");
        Duration lease = deployment.shape().lease();
        catalog.setShut(site, true);
        store.loseSitePartitions(
                site, name -> name.matches("roster|movers|bulletin.*|baselines#.*|proofs#.*|disks#.*"));
        store.timeline().after(lease.plus(lease.dividedBy(5)).toNanos(), () -> catalog.setShut(site, false));
    }

    /** One node restarts uncleanly, or a whole site does. */
    private void loseLogs() {
        Ring ring = random.pick(store.rings());
        int site = nemesis.anySite();
        for (int node : someNodes()) {
            nemesis.note(site, "loses the change log of node " + node + " of ring " + ring);
            ring.logs().restartNode(site, node);
        }
    }

    private void trimLogs() {
        Ring ring = random.pick(store.rings());
        int site = nemesis.anySite();
        for (int node : someNodes()) {
            nemesis.note(site, "overflows the change log of node " + node + " of ring " + ring);
            ring.logs().trim(site, node);
        }
    }

    private void silenceLog() {
        Ring ring = random.pick(store.rings());
        int site = nemesis.anySite();
        int node = random.nextInt(NodeLogs.NODES_PER_SITE);
        nemesis.note(site, "cannot read the change log of node " + node + " of ring " + ring);
        ring.logs().setSilent(site, node, true);
        nemesis.later(nemesis.aWhile(), () -> ring.logs().setSilent(site, node, false));
    }

    private int[] someNodes() {
        return random.chance(0.5)
                ? new int[] {random.nextInt(NodeLogs.NODES_PER_SITE)}
                : IntStream.range(0, NodeLogs.NODES_PER_SITE).toArray();
    }
}
