package dev.decant.store.replica;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.replica.PeerCalls.Compared;
import dev.decant.store.replica.PeerCalls.Fetched;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers those {@link PeerCalls} that only read. */
final class PeerAnswers {
    private final Core core;

    PeerAnswers(Core core) {
        this.core = core;
    }

    void serve(Handlers handlers) {
        handlers.on(
                PeerCalls.PING,
                (site, nothing) -> CompletableFuture.completedFuture(new PeerCalls.Position(
                        core.state().vector(),
                        core.state().terms().foretold().stream()
                                .filter(it -> it.site().equals(site))
                                .toList())));
        handlers.on(PeerCalls.FETCH, (site, fetch) -> {
            boolean withVector =
                    core.isFar(site) && core.context().quorums().level().hasReached(FormatLevel.V4);
            return core.read(snapshot -> fetch(snapshot.local(), fetch, withVector))
                    .thenApply(fetched -> {
                        core.requireMayTellSeals(site, !fetched.seals().isEmpty());
                        return fetched;
                    });
        });
        handlers.on(
                PeerCalls.COMPARE,
                (site, compare) -> core.read(snapshot -> compare(snapshot.local(), compare))
                        .thenApply(compared -> {
                            core.requireMayTellSeals(site, compared.sealed());
                            return compared;
                        }));
        handlers.on(PeerCalls.FILLS, (site, ask) -> CompletableFuture.completedFuture(fills(ask)));
    }

    private Fetched fetch(Snapshot snapshot, PeerCalls.Fetch fetch, boolean withVector) {
        Optional<LogVector> vector = withVector ? Optional.of(snapshot.vector()) : Optional.empty();
        List<PeerCalls.Changes> changes = new ArrayList<>();
        List<Shard> seals = new ArrayList<>();
        int answered = 0;
        long room = core.limits().pageBytes();
        for (PeerCalls.Wanted wanted : fetch.wanted()) {
            if (snapshot.shard(wanted.shard()).state().isSealed()) {
                seals.add(wanted.shard());
                answered += wanted.keys().size();
                continue;
            }
            List<Row> rows = new ArrayList<>();
            changes.add(new PeerCalls.Changes(
                    wanted.shard(),
                    wanted.origin(),
                    rows,
                    List.of(),
                    snapshot.shard(wanted.shard()).provenance()));
            for (Key key : wanted.keys()) {
                Optional<Row> row = snapshot.get(wanted.shard(), key);
                row.ifPresent(rows::add);
                answered++;
                room -= row.isPresent() ? Rows.weight(row.get()) : 0;
                if (room <= 0) {
                    return new Fetched(changes, seals, answered, vector);
                }
            }
        }
        return new Fetched(changes, seals, answered, vector);
    }

    /** Keys that only fills have brought are left out, as a log that had never been trimmed would not have them either. */
    private Compared compare(Snapshot snapshot, PeerCalls.Compare compare) {
        Shard shard = compare.shard();
        if (snapshot.shard(shard).state().isSealed()) {
            return new Compared(List.of(), Optional.empty(), true, true);
        }
        List<RowHead> heads = new ArrayList<>();
        List<Key> next = new ArrayList<>(1);
        int whole = core.limits().pageBytes();
        long[] room = {compare.mostBytes() > 0 ? Math.min(whole, compare.mostBytes()) : whole};
        snapshot.rows().scan(shard, compare.from(), shard.range().to(), (key, value) -> {
            if (room[0] <= 0) {
                next.add(key);
                return false;
            }
            // What is only read counts for less than what is sent, but bounds the call's time all the same.
            room[0] -= Rows.weight(key) + value.length / 16;
            if (Layout.logged(value) != StoredRow.Logged.NEVER) {
                heads.add(Layout.head(key, value));
            }
            return true;
        });
        return new Compared(heads, next.stream().findFirst(), false, true);
    }

    private PeerCalls.Fills fills(PeerCalls.AskFills ask) {
        List<ShardRecord> filled = core.state()
                .shards(it -> it.state() == ShardState.FILLED
                        && core.state().fills().mayDiffer(it.shard(), ask.buckets())
                        && (ask.from().isEmpty() || ask.from().get().compareTo(it.shard()) <= 0));
        int count = 0;
        for (long bytes = 0; count < filled.size() && bytes < core.limits().pageBytes(); count++) {
            bytes += Tagged.encode(filled.get(count)).length;
        }
        return new PeerCalls.Fills(
                filled.subList(0, count),
                filled.stream().skip(count).findFirst().map(ShardRecord::shard));
    }
}
