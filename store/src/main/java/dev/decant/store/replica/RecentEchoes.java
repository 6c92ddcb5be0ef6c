package dev.decant.store.replica;

import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What one run of a replica has echoed last. Behind a backlog, each stream brings the same entries before any vector tells of them. */
final class RecentEchoes {
    private static final int MOST = 1 << 13;

    /** @param entry a head, or the vector of a loss */
    private record Echoed(Shard shard, Object entry) {}

    private final Set<Echoed> echoed = new LinkedHashSet<>();

    /** Empty if the log has or had all of it. */
    Optional<LogChunk> newsIn(LogChunk chunk) {
        List<RowHead> heads = chunk.heads().stream()
                .filter(it -> !echoed.contains(new Echoed(chunk.shard(), it)))
                .toList();
        LogVector lost = chunk.echo().orElseThrow().lost();
        return heads.isEmpty() && (lost.isEmpty() || echoed.contains(new Echoed(chunk.shard(), lost)))
                ? Optional.empty()
                : Optional.of(chunk.withHeads(heads));
    }

    void add(LogChunk chunk) {
        chunk.heads().forEach(it -> echoed.add(new Echoed(chunk.shard(), it)));
        echoed.add(new Echoed(chunk.shard(), chunk.echo().orElseThrow().lost()));
        for (Iterator<Echoed> oldest = echoed.iterator(); echoed.size() > MOST; oldest.remove()) {
            oldest.next();
        }
    }
}
