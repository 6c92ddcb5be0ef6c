package dev.decant.store.replica;

import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.ShardRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads one page of a replica's logs for a feed. It blocks. */
final class EntryReader {
    private record Unread(long log, long micros) {}

    private final Snapshot snapshot;
    private final List<Unread> unread = new ArrayList<>();
    private final LogCalls.AskEntries ask;
    private final List<LogCalls.Series> found = new ArrayList<>();
    private LogVector reached = LogVector.EMPTY;
    private int wanted;
    private long room;
    private boolean isCut;
    private boolean isTooLate;

    /** @param pageBytes bounds what is passed over too */
    EntryReader(Snapshot snapshot, LogCalls.AskEntries ask, int pageBytes) {
        this.snapshot = snapshot;
        this.ask = ask;
        this.wanted = Math.max(1, ask.limit());
        this.room = pageBytes;
    }

    LogCalls.Entries read() {
        isTooLate = snapshot.trimmedBeyond(ask.since()).stream().anyMatch(this::isWanted);
        findUnread();
        long oldest = unread.isEmpty() ? 0 : unread.get(0).micros;
        while (!unread.isEmpty() && !isCut && !isTooLate) {
            long log = unread.remove(0).log;
            snapshot.chunks(log, ask.since().at(log), (last, chunk) -> take(log, last, chunk));
        }
        return isTooLate
                ? LogCalls.Entries.TOO_LATE
                : new LogCalls.Entries(found, isCut ? reached : snapshot.vector(), isCut, false, oldest);
    }

    /** The oldest first, as a later log's milestones count only once the earlier ones are read. A wrong clock only makes them count later. */
    private void findUnread() {
        for (long log : snapshot.heldLogs()) {
            if (ask.since().at(log) < snapshot.vector().at(log)) {
                snapshot.chunks(
                        log, ask.since().at(log), (last, chunk) -> !unread.add(new Unread(log, chunk.micros())));
            }
        }
        unread.sort(Comparator.comparingLong(Unread::micros));
    }

    /** Whoever has read all that the replica had logged by then may adopt its vector, as at the end of the logs. */
    private boolean isReached(LogVector milestone) {
        return unread.stream().allMatch(it -> ask.since().at(it.log) >= milestone.at(it.log));
    }

    private boolean isWanted(ShardRecord shard) {
        return isWanted(shard, ask.tablePrefix());
    }

    static boolean isWanted(ShardRecord shard, String tablePrefix) {
        return shard.table().isEmpty() || shard.table().startsWith(tablePrefix);
    }

    private boolean take(long log, long last, LogChunk chunk) {
        if (wanted == 0 || room <= 0) {
            isCut = true;
            return false;
        }
        reached = reached.raise(chunk.milestone().filter(this::isReached).orElse(LogVector.EMPTY));
        room -= Commit.weight(chunk);
        boolean isNews = isWanted(snapshot.shard(chunk.shard())) && !chunk.isEchoWithin(ask.since());
        List<RowHead> heads = isNews ? chunk.beyond(ask.since().at(log), last) : List.of();
        int count = Math.min(wanted, heads.size());
        if (count > 0) {
            found.add(new LogCalls.Series(chunk.shard(), log, last - heads.size() + 1, heads.subList(0, count)));
        }
        wanted -= count;
        reached = reached.raise(LogVector.of(log, last - heads.size() + count));
        isCut = count < heads.size();
        isTooLate = isNews
                && chunk.echo().filter(it -> !ask.since().covers(it.lost())).isPresent();
        return !isCut && !isTooLate;
    }
}
