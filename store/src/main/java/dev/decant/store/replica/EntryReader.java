package dev.decant.store.replica;

import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.ShardRecord;
import java.util.ArrayList;
import java.util.List;

/** Reads one page of a replica's logs for a feed. It blocks. */
final class EntryReader {
    private final Snapshot snapshot;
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
        for (long log : snapshot.heldLogs()) {
            if (!isCut && !isTooLate) {
                snapshot.chunks(log, ask.since().at(log), (last, chunk) -> take(log, last, chunk));
            }
        }
        return isTooLate
                ? LogCalls.Entries.TOO_LATE
                : new LogCalls.Entries(found, isCut ? reached : snapshot.vector(), isCut, false);
    }

    private boolean isWanted(ShardRecord shard) {
        return shard.table().isEmpty() || shard.table().startsWith(ask.tablePrefix());
    }

    private boolean take(long log, long last, LogChunk chunk) {
        if (wanted == 0 || room <= 0) {
            isCut = true;
            return false;
        }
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
