package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The entries of one batch for which a follower stores no rows, as their shards are sealed. See {@link LogChunk.Echo}. */
final class Echoes {
    private final PeerCalls.Batch batch;
    private final List<LogChunk> entries;
    private final List<LogChunk> logged = new ArrayList<>();
    private final RecentEchoes lately;

    Echoes(PeerCalls.Batch batch, RecentEchoes lately) {
        this.lately = lately;
        this.batch = batch;
        this.entries = new ArrayList<>(batch.echoes());
    }

    /** For the shards that the sender had not sealed. It is asked once their rows have been stored, or passed over. */
    void addSealedAmong(List<PeerCalls.Changes> changes, Predicate<Shard> isSealed) {
        for (PeerCalls.Changes some : changes) {
            if (isSealed.test(some.shard())) {
                List<RowHead> heads = Stream.concat(
                                some.heads().stream(), some.rows().stream().map(Row::head))
                        .toList();
                entries.add(LogChunk.echoing(some.shard(), heads, batch.reaches(), LogVector.EMPTY));
            }
        }
    }

    /** In the commit that adopts the batch, just before it does. */
    void log(Commit commit) {
        for (PeerCalls.Trimmed trimmed : batch.trimmed()) {
            if (commit.isSealed(trimmed.shard())) {
                entries.add(LogChunk.echoing(trimmed.shard(), List.of(), trimmed.upTo(), trimmed.upTo()));
            }
        }
        for (LogChunk chunk : entries) {
            LogChunk.Echo echo = chunk.echo().orElseThrow();
            if (!echo.isKnownTo(commit::covers) && Safeguard.SEALED_ENTRIES_ECHO.holds()) {
                lately.newsIn(chunk).ifPresent(news -> {
                    commit.echo(news);
                    logged.add(news);
                });
            }
        }
    }

    /** Once that commit is synced. */
    void remember() {
        logged.forEach(lately::add);
    }
}
