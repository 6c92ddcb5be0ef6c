package dev.decant.lab.faults.scenario;

import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Op;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A table with a record of its own, and one move of it. The moment that the move shows {@code consistent}, every site
 * reads the table, with no second try, and must show all that any site acknowledged before it confirmed {@code mirroring}.
 */
final class WatchedMove implements AutoCloseable {

    private static final int KEYS = 200;

    private final ScenarioRun run;
    private final Table table;
    private final Optional<String> retain;
    private final Load load;
    private final ScenarioTable subject;
    private Traffic traffic;
    private Move move;
    private long written;
    private long promisedUpTo;
    private boolean audited;

    /** Returns when every site has the table's documents. */
    @SuppressWarnings("NullAway.Init") // set when it starts
    WatchedMove(ScenarioRun run, String name, Optional<String> retain) {
        this.run = run;
        this.table = new Table(name, "hot", 4, run.form().of(1_000, 100_000));
        this.retain = retain;
        this.load = run.besides(name, List.of(table));
        this.subject = run.subjectOf(load);
        load.createTables();
        load.preload();
        load.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
    }

    void startTrafficIn(List<String> sites) {
        traffic = load.start(sites.stream().map(this::clientIn).toList(), RequestMix.PLAIN, run.rate() / 10);
    }

    /** To the keys that traffic touches least, so that no later write or read brings them along by chance. */
    void writeIn(String site) {
        sendBatch(site, Verb.PUT);
        written = load.recorder().now();
        promisedUpTo = written;
    }

    Move start(String site, boolean hold) {
        move = subject.in(site).start("cold", retain, hold);
        return move;
    }

    Move status() {
        return subject.status(move);
    }

    /** Looks once, and says whether the move has been consistent. */
    boolean auditIfConsistent() {
        long asked = load.recorder().now();
        Move now = status();
        if (!now.reached("mirroring")) {
            promisedUpTo = asked;
        } else if (now.reached("consistent") && !audited) {
            readBatch(promisedUpTo);
            load.audit();
            audited = true;
        }
        return audited;
    }

    /** Wherever the move is, every site must now show the batch. */
    void auditBatch() {
        readBatch(written);
    }

    /** By key, since a scan of the table would come to these keys only many seconds later. */
    private void readBatch(long acknowledgedBy) {
        load.recorder().add(new Settled(acknowledgedBy, load.recorder().now()));
        run.sites().forEach(site -> sendBatch(site, Verb.GET));
    }

    private void sendBatch(String site, Verb verb) {
        List<Op> ops = IntStream.range(table.docs() - KEYS, table.docs())
                .mapToObj(key -> new Op(verb, 0, key))
                .toList();
        run.await(
                "a batch to be answered", () -> clientIn(site).send(ops).join().isEmpty());
    }

    void promote() {
        subject.tell(move, "promote");
    }

    /** Reads again once the old copy is out of use, or gone. */
    void awaitEnd() {
        subject.await(move, retain.isPresent() ? "purged" : "promoted");
        load.audit();
    }

    /** From now on, every site must show all that was ever acknowledged within this time. */
    void settleWithin(Duration patience) {
        traffic.close();
        load.settle(patience);
    }

    private Client clientIn(String site) {
        return load.clients().get(run.sites().indexOf(site));
    }

    @Override
    public void close() {
        if (traffic != null) {
            traffic.close();
        }
        run.note(table.name() + ": " + run.expectKept(load));
        load.close();
    }
}
