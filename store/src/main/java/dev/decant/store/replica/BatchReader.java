package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.replica.PeerCalls.Batch;
import dev.decant.store.replica.PeerCalls.Changes;
import dev.decant.store.replica.PeerCalls.Trimmed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads one page of a replica's logs beyond a follower's vector. From a disk, it blocks. */
final class BatchReader {
    private record Source(Shard shard, Origin origin) {}

    private record Gathered(Map<Key, Row> rows, Map<Key, List<RowHead>> heads) {}

    private final LogView snapshot;
    private final LogVector since;
    private final Optional<Origin> withRows;
    private final Map<Source, Gathered> gathered = new LinkedHashMap<>();
    private final Set<Shard> seals = new LinkedHashSet<>();
    private final List<LogChunk> echoes = new ArrayList<>();
    private long room;
    private int entriesLeft = Integer.MAX_VALUE;
    private long position;
    private boolean isCut;

    /** @param withRows the origin of the entries that go with their rows */
    BatchReader(LogView snapshot, LogVector since, Optional<Origin> withRows, int pageBytes) {
        this.snapshot = snapshot;
        this.since = since;
        this.withRows = withRows;
        this.room = pageBytes;
    }

    /** See {@link PeerCalls.Pull}. */
    BatchReader upTo(int mostEntries) {
        entriesLeft = mostEntries > 0 ? mostEntries : Integer.MAX_VALUE;
        return this;
    }

    Batch read() {
        List<Trimmed> trimmed = new ArrayList<>();
        for (ShardRecord record : snapshot.trimmedBeyond(since)) {
            if (record.state().isSealed()) {
                seals.add(record.shard());
                echoes.add(LogChunk.echoing(record.shard(), List.of(), record.trimmed(), record.trimmed()));
            } else {
                trimmed.add(new Trimmed(record.shard(), record.trimmed()));
            }
        }
        LogVector reached = snapshot.trimmed();
        LogVector unread = LogVector.EMPTY;
        for (long log : snapshot.heldLogs()) {
            if (!isCut) {
                position = since.at(log);
                snapshot.chunks(log, position, (last, chunk) -> take(log, last, chunk));
                reached = reached.raise(LogVector.of(log, position));
            }
            if (isCut) {
                unread = unread.raise(LogVector.of(log, snapshot.vector().at(log)));
            }
        }
        List<Changes> changes = new ArrayList<>();
        gathered.forEach((source, it) -> changes.add(new Changes(
                source.shard,
                source.origin,
                List.copyOf(it.rows.values()),
                it.heads.values().stream().flatMap(List::stream).toList(),
                it.rows.isEmpty()
                        ? Optional.empty()
                        : snapshot.shard(source.shard).provenance())));
        return new Batch(
                since,
                snapshot.vector(),
                isCut ? Optional.of(reached) : Optional.empty(),
                changes,
                List.copyOf(seals),
                trimmed,
                isCut ? reached.raise(unread) : LogVector.EMPTY,
                echoes);
    }

    private boolean take(long log, long last, LogChunk chunk) {
        Shard shard = chunk.shard();
        if (snapshot.shard(shard).state().isSealed()) {
            // The seal goes with the entries, since its own entry may lie beyond this batch.
            if (hasRoom()) {
                room--;
                seals.add(shard);
                echo(chunk, chunk.beyond(position, last), LogVector.of(log, last));
                position = last;
            }
            return !isCut;
        }
        List<RowHead> heads = chunk.beyond(position, last);
        for (int i = 0; i < heads.size() && hasRoom(); i++) {
            add(new Source(shard, chunk.origin()), heads.get(i));
            position = last - heads.size() + i + 1;
        }
        return !isCut;
    }

    private void echo(LogChunk chunk, List<RowHead> heads, LogVector end) {
        if (chunk.echo().isPresent() ? !chunk.isEchoWithin(since) : !heads.isEmpty()) {
            echoes.add(
                    chunk.echo().isPresent()
                            ? chunk.through(end)
                            : LogChunk.echoing(chunk.shard(), heads, end, LogVector.EMPTY));
            room -= Commit.weight(chunk);
        }
    }

    private boolean hasRoom() {
        isCut = room <= 0 || entriesLeft <= 0;
        return !isCut;
    }

    private void add(Source source, RowHead head) {
        Gathered into =
                gathered.computeIfAbsent(source, it -> new Gathered(new LinkedHashMap<>(), new LinkedHashMap<>()));
        room -= Rows.weight(head.key());
        entriesLeft--;
        if (!withRows.equals(Optional.of(source.origin))) {
            // The logs are not read in the order in which they were written, so a key's later entry may be the older.
            List<RowHead> heads = into.heads.computeIfAbsent(head.key(), key -> new ArrayList<>(1));
            if (heads.stream().noneMatch(it -> it.covers(head))) {
                heads.removeIf(head::covers);
                heads.add(head);
            }
        } else if (!into.rows.containsKey(head.key())) {
            snapshot.get(source.shard, head.key()).ifPresent(row -> {
                into.rows.put(row.key(), row);
                room -= row.bytes();
            });
        }
    }
}
