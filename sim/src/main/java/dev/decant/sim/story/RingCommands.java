package dev.decant.sim.story;

import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.store.NodeLogs;
import dev.decant.sim.store.Replicas;
import dev.decant.sim.store.Ring;
import dev.decant.sim.store.Store;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The commands of a story that act on the model of Cassandra. */
record RingCommands(StoryWorld stage) {
    void run(StoryCommand words) {
        Store store = stage.world().store();
        switch (words.verb()) {
            case "kill" -> store.ring(words.word(1)).setHealth(stage.site(words.after("in")), Ring.Health.DEAD);
            case "lose-logs" ->
                IntStream.range(0, words.number("replicas", 1))
                        .forEach(replica ->
                                store.ring(words.word(1)).logs().restart(stage.site(words.after("in")), replica));
            case "lose-site-catalog" ->
                store.loseSitePartitions(
                        stage.site(words.after("in")),
                        name -> name.startsWith(words.option("only").orElse("")));
            case "lose-disks" -> store.loseDisks(stage.site(words.after("in")), storageOf(words.word(1)), false);
            case "copy-disks" -> store.copyDisks(stage.site(words.after("in")), storageOf(words.word(1)));
            case "put-back" -> store.putBackDisks();
            case "lose-replica" -> store.loseReplica(stage.site(words.after("in")), storageOf(words.word(1)));
            case "silence-replica" -> store.silenceReplica(stage.site(words.after("in")), storageOf(words.word(1)));
            case "catch-up" ->
                store.catchUpReplica(
                        storageOf(words.word(1)), stage.site(words.after("from")), stage.site(words.after("in")));
            case "empty-last-replica" ->
                store.emptyLastReplica(stage.site(words.after("in")), storageOf(words.word(1)));
            case "stray" ->
                store.stray(
                        storageOf(words.after("in")),
                        Key.of(words.word(1)),
                        stage.site(words.after("from")),
                        stage.site(words.after("to")));
            case "doomed" -> putDoomed(Key.of(words.word(1)), words.after("in"), stage.site(words.after("from")));
            case "forget-facts" -> store.forgetOwnFacts(stage.site(words.after("in")), StoryWorld.TABLE);
            case "slow-store-clocks" -> store.setClocksBack();
            case "lose-hints" -> store.replication().loseHints();
            case "silence" -> eachLog(words, (logs, site, node) -> logs.setSilent(site, node, true));
            case "overflow" -> eachLog(words, NodeLogs::trim);

            case "surface" -> store.ring(words.word(1)).repair();
            case "spoil" -> spoil(Key.of(words.word(1)), words.after("in"));
            default -> throw new IllegalArgumentException("no such command: " + words.verb());
        }
    }

    /** Nothing, if no server of the site could acknowledge a write. */
    private void putDoomed(Key key, String shapes, int site) {
        if (!factsIn(site).view().live().isEmpty()) {
            Row row = stage.invariantChecker().history(StoryWorld.TABLE).doomed(site, 1, key);
            Stream.of(shapes.split(",")).forEach(shape -> stage.world().store().plantIn(site, storageOf(shape), row));
        }
    }

    private TableFacts factsIn(int site) {
        return stage.world().backend().factsOf(StoryWorld.TABLE, site);
    }

    /** Damages the row's last byte, on every replica. */
    private void spoil(Key key, String shape) {
        Store store = stage.world().store();
        Storage storage = storageOf(shape);
        Row row = store.assured(0, storage, key).orElseThrow();
        byte[] cell = row.cell().clone();
        cell[cell.length - 1]++;
        store.plant(storage, new Row(key, row.micros(), cell));
    }

    private Storage storageOf(String shape) {
        Stream<Storage> ordered = factsIn(0).orders().flatMap(it -> it.order().target().stream());
        return Stream.concat(stage.world().backend().storages().stream(), ordered)
                .filter(it -> StoryWorld.nameOf(it).equals(shape))
                .findFirst()
                .orElseThrow();
    }

    private interface LogFault {
        void strike(NodeLogs logs, int site, int node);
    }

    private void eachLog(StoryCommand words, LogFault fault) {
        NodeLogs logs = stage.world().store().ring(words.word(1)).logs();
        int nodes = words.number("nodes", 2 * words.number("replicas", Replicas.PER_SITE));
        for (int node = 0; node < nodes; node++) {
            fault.strike(logs, stage.site(words.after("in")), node);
        }
    }
}
