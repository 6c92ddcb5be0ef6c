package dev.decant.sim.store;

import dev.decant.protocol.port.ChangeLog.Change;
import dev.decant.protocol.port.ChangeLog.Excerpt;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The change logs of one ring's nodes. Each replica stands for two nodes here, one with the even shards and one with the
 * odd, so that a broken log leaves only part of a storage unknown.
 */
public final class NodeLogs {
    public static final int NODES_PER_SITE = 2 * Replicas.PER_SITE;

    private static final long FIRST_LOG = 1;

    private static final class Log {
        final List<Change> changes = new ArrayList<>();
        long id = FIRST_LOG;
        long start;
        boolean isSilent;
    }

    private final Log[] logs = new Log[Replicas.MOST_SITES * NODES_PER_SITE];

    NodeLogs() {
        for (int i = 0; i < logs.length; i++) {
            logs[i] = new Log();
        }
    }

    /** Both nodes of the replica lose their logs, and begin new ones. */
    public void restart(int site, int replica) {
        restartNode(site, 2 * replica);
        restartNode(site, 2 * replica + 1);
    }

    public void restartNode(int site, int node) {
        Log log = log(site, node);
        log.changes.clear();
        log.id++;
        log.start = 0;
    }

    /** The log has outgrown its room, and drops its older half. */
    public void trim(int site, int node) {
        Log log = log(site, node);
        int dropped = (log.changes.size() + 1) / 2;
        log.changes.subList(0, dropped).clear();
        log.start += dropped;
    }

    /** Nobody can ask the node about its log, though rows still reach it. */
    public void setSilent(int site, int node, boolean isSilent) {
        log(site, node).isSilent = isSilent;
    }

    void recover() {
        for (Log log : logs) {
            log.isSilent = false;
        }
    }

    public static boolean holds(int node, int shard) {
        return node % 2 == shard % 2;
    }

    static int replicaOf(int node) {
        return node / 2;
    }

    void append(int replicas, Storage storage, long hash, int sender) {
        ShardId shard = ShardId.of(storage, hash);
        HashRange range = sender == Partition.BY_FILE ? storage.rangeOf(shard.index()) : new HashRange(hash, hash + 1);
        for (int rest = replicas; rest != 0; rest &= rest - 1) {
            int replica = Integer.numberOfTrailingZeros(rest);
            Source source = sender == Partition.BY_FILE
                    ? Source.FILE
                    : sender == replica / Replicas.PER_SITE ? Source.LOCAL_WRITE : Source.REMOTE_WRITE;
            logs[2 * replica + shard.index() % 2].changes.add(new Change(shard, range, source));
        }
    }

    boolean isSilent(int site, int node) {
        return log(site, node).isSilent;
    }

    public Mark mark(int site, int node) {
        Log log = log(site, node);
        return new Mark(log.id, log.start + log.changes.size());
    }

    Optional<Excerpt> read(int site, int node, Predicate<ShardId> wanted, Mark from, int limit) {
        Log log = log(site, node);
        long id = from.equals(Mark.BEGINNING) ? FIRST_LOG : from.log();
        if (id != log.id || from.position() < log.start) {
            return Optional.empty();
        }
        List<Change> found = new ArrayList<>();
        int next = (int) (from.position() - log.start);
        for (; next < log.changes.size() && found.size() < limit; next++) {
            Change change = log.changes.get(next);
            if (wanted.test(change.shard())) {
                found.add(change);
            }
        }
        return Optional.of(new Excerpt(found, new Mark(log.id, log.start + next), next == log.changes.size()));
    }

    private Log log(int site, int node) {
        return logs[site * NODES_PER_SITE + node];
    }
}
