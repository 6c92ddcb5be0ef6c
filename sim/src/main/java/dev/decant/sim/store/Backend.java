package dev.decant.sim.store;

import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.machine.EventQueue;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.machine.Trace;
import dev.decant.store.replica.ReplicaSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** What a world stores its rows in, as its faults and checkers see it. */
public abstract class Backend {
    public static final String CATALOG = "catalog";

    private long linesRead;

    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(2);

    /** A call to a port takes about so many steps on real nodes, each of which may stall. */
    private static final int STEPS_PER_CALL = 8;

    final EventQueue timeline;
    final SeededRandom random;
    final Trace trace;
    final int sites;

    private final List<Runnable> parked = new ArrayList<>();
    private FaultRates faultRates = FaultRates.NONE;
    private FaultInjector faultInjector = call -> Optional.empty();
    private Consumer<Call> onWrite = call -> {};
    private Consumer<Call> onStored = call -> {};
    private Consumer<Storage> onPurge = storage -> {};
    private @Nullable ObjIntConsumer<String> onScanned;
    private BiConsumer<String, List<Fact>> onFactsLost = (table, left) -> {};

    protected Backend(EventQueue timeline, SeededRandom random, Trace trace, int sites) {
        this.timeline = timeline;
        this.random = random;
        this.trace = trace;
        this.sites = sites;
    }

    /** In order, the catalog's among them. */
    public abstract List<String> ringNames();

    /** The least that a read of the key in the site can return. */
    public abstract Optional<Row> assured(int site, Storage storage, Key key);

    /** Whether some quorum of the site has the key's shard. If not, a read fails. */
    public abstract boolean isReadable(int site, Storage storage, Key key);

    /** The most that a scan in the site can return. */
    public abstract List<Row> visible(int site, Storage storage);

    public abstract List<MetadataRow> visible(int site, MetadataPartition partition);

    /** Every storage that a call has ever named, in that order. */
    public abstract Set<Storage> storages();

    /** Whether any site has fenced this one, on any ring. */
    public abstract boolean isFenced(int site);

    /** Whether it was fenced while it had no catalog, and so has nobody to get one from. It then owes nothing, and knows nothing. */
    public abstract boolean isAbandoned(int site);

    /** Whether what the first site sends is lost. The other direction is a link of its own. */
    public abstract void setCut(int from, int to, boolean isCut);

    /** What other sites send from now on takes this much longer to reach the ring in this site. */
    public abstract void setLag(String ring, int site, long nanos);

    /** Ends every cut, lag and outage. What was lost stays lost. */
    public abstract void heal();

    /** Failed writes to the site's catalog may show from now on. */
    public abstract void stirCatalog(int site);

    /** Whatever is still under way arrives, and every half-written fact shows. */
    public abstract void surfaceAll();

    /** All that any of the site's replicas has. */
    public TableFacts factsOf(String table, int site) {
        return TableFacts.of(
                table,
                visible(site, Catalog.partitionOf(table)).stream().map(Fact::of).toList());
    }

    /** Sets both directions between the site and all others. */
    public void cutOff(int site, boolean outward, boolean inward) {
        for (int other = 0; other < sites; other++) {
            setCut(site, other, outward);
            setCut(other, site, inward);
        }
    }

    public EventQueue timeline() {
        return timeline;
    }

    public SeededRandom random() {
        return random;
    }

    public Trace trace() {
        return trace;
    }

    /** How long one step of a node stalls, which is mostly not at all. */
    public long hitch() {
        return random.chance(faultRates.ragged() / STEPS_PER_CALL)
                ? 1 + random.nextLong(faultRates.stall().toNanos())
                : 0;
    }

    public FaultRates faultRates() {
        return faultRates;
    }

    public void setFaultRates(FaultRates newFaultRates) {
        faultRates = newFaultRates;
    }

    public void setFaultInjector(FaultInjector injector) {
        faultInjector = injector;
    }

    /** Deals the call its outcome. It may pause the caller. */
    public CallOutcome outcomeOf(Call call) {
        Machine.Link link = call.caller().link();
        if (link != Machine.Link.UP) {
            return link == Machine.Link.MUTE ? CallOutcome.REFUSED : CallOutcome.UNANSWERED;
        }
        return faultInjector.outcomeOf(call).orElseGet(() -> outcomeByFaultRates(call.caller()));
    }

    private CallOutcome outcomeByFaultRates(Machine machine) {
        if (random.chance(faultRates.pauses())) {
            machine.pause(random.between(SHORTEST_PAUSE, faultRates.longestPause()));
            return random.oneOf(CallOutcome.HELD, CallOutcome.SMOOTH);
        }
        if (random.chance(faultRates.failures())) {
            return random.oneOf(CallOutcome.REFUSED, CallOutcome.UNANSWERED, CallOutcome.GHOST, CallOutcome.SCATTERED);
        }
        return random.chance(faultRates.ragged()) ? CallOutcome.RAGGED : CallOutcome.SMOOTH;
    }

    /** Told of every write as its process makes it, whatever becomes of it. */
    public void onWrite(Consumer<Call> listener) {
        onWrite = onWrite.andThen(listener);
    }

    /** Told of every write that succeeds, once a quorum of its site has it. */
    public void onStored(Consumer<Call> listener) {
        onStored = onStored.andThen(listener);
    }

    /** Told whenever a purge lands on any replica. */
    public void onPurge(Consumer<Storage> listener) {
        onPurge = onPurge.andThen(listener);
    }

    /** Told the storage's id and the site, for each row that a scan of any disk passes. */
    public void onScanned(ObjIntConsumer<String> listener) {
        onScanned = listener;
    }

    public void scanned(byte[] rowKey, int site) {
        if (onScanned != null) {
            onScanned.accept(ReplicaSnapshot.storageOf(rowKey), site);
        }
    }

    /** The listener is shown the table's facts that are left on any disk. */
    public void onFactsLost(BiConsumer<String, List<Fact>> listener) {
        onFactsLost = listener;
    }

    public boolean hasParked() {
        return !parked.isEmpty();
    }

    public void releaseParked() {
        parked.forEach(call -> timeline.after(0, call));
        parked.clear();
    }

    public void park(Runnable rest) {
        parked.add(rest);
    }

    public List<MetadataRow> noteRead(List<MetadataRow> lines) {
        linesRead += lines.size();
        return lines;
    }

    /** Of the catalog, by all servers and movers so far. */
    public long linesRead() {
        return linesRead;
    }

    public void sent(Call write) {
        onWrite.accept(write);
    }

    public void stored(Call write) {
        onStored.accept(write);
    }

    public void purged(Storage storage) {
        onPurge.accept(storage);
    }

    public void factsLost(String table, List<Fact> left) {
        onFactsLost.accept(table, left);
    }
}
