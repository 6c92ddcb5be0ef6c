package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.archive.Block;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Provenance;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.replica.PendingRows.Place;
import dev.decant.store.replica.StoredRow.Logged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one sync changes, and the rules by which a replica changes at all. Rows, their entries and the vector go in one
 * batch, so whatever moment a disk is put back to, its vector tells the truth about its rows.
 */
final class Commit {
    private record Source(Shard shard, Origin origin) {}

    private final ReplicaState state;
    private final PendingRows pending;
    private final int apartBytes;

    /** Not while an earlier release may still open this disk, as that would let logs grow without noting their eras. */
    private final boolean notesEras;

    private final DiskBatch batch = new DiskBatch();
    /** Each changed row as the disk has it. */
    private final Map<PendingRows.Slot, Optional<StoredRow>> before = new LinkedHashMap<>();

    private final Map<Source, Map<Key, Row>> entries = new LinkedHashMap<>();
    private final List<LogTail.Appended> appended = new ArrayList<>();
    private final List<Shard> seals = new ArrayList<>();
    private final List<LogChunk> echoes = new ArrayList<>();
    private final Map<Shard, ShardRecord> records = new LinkedHashMap<>();
    private final Map<Shard, Long> lastLogged = new LinkedHashMap<>();
    private final Map<Long, Layout.LogState> logs = new TreeMap<>();
    private final Set<Shard> withChangedDeadlines = new LinkedHashSet<>();
    private Layout.Terms terms;
    private Optional<Layout.BackstopCursor> backstop = Optional.empty();
    private long amendedBytes;

    Commit(ReplicaState state, PendingRows pending, int apartBytes, boolean notesEras) {
        this.notesEras = notesEras;
        this.state = state;
        this.pending = pending;
        this.apartBytes = apartBytes;
        terms = state.terms();
    }

    ShardRecord shard(Shard shard) {
        ShardRecord changed = records.get(shard);
        return changed == null ? state.shard(shard) : changed;
    }

    boolean isSealed(Shard shard) {
        return shard(shard).state().isSealed();
    }

    void requireUnsealed(Shard shard) {
        if (isSealed(shard)) {
            throw new Unavailable("its shard of storage " + shard.storage() + " is sealed");
        }
    }

    /**
     * A row that a fill brought is logged even if the write adds nothing to it. Otherwise this replica's vector would come to
     * cover the write, and a follower would adopt that vector without ever hearing of the key.
     */
    void write(Shard shard, Row row, Origin origin) {
        PendingRows.Slot slot = pending.slot(new Place(shard, row.key()));
        StoredRow old = slot.stored;
        Row merged = old == null ? row : old.row().merge(row);
        amendedBytes += merged.isAmended() ? merged.bytes() : 0;
        if (old == null
                || !merged.equals(old.row())
                || (old.logged() != Logged.NOW && Safeguard.LOG_WHAT_MEETS_UNLOGGED.holds())) {
            store(slot, merged, Logged.NOW);
            entries.computeIfAbsent(new Source(shard, origin), it -> new LinkedHashMap<>())
                    .put(row.key(), merged);
        }
    }

    /** Of the amended rows that it has merged, each of which it may have walked through name by name. */
    long amendedBytes() {
        return amendedBytes;
    }

    /** With all changes so far, synced or not. */
    Optional<Row> row(Place place) {
        return Optional.ofNullable(pending.slot(place).stored).map(StoredRow::row);
    }

    void writeUnlogged(Shard shard, Row row) {
        PendingRows.Slot slot = pending.slot(new Place(shard, row.key()));
        StoredRow old = slot.stored;
        if (old == null) {
            store(slot, row, Logged.NEVER);
        } else if (!old.row().covers(row)) {
            store(slot, old.row().merge(row), old.logged() == Logged.NEVER ? Logged.NEVER : Logged.EARLIER);
        }
    }

    /** Like the rows of a fill, they are dropped if the shard is sealed. */
    void refer(Shard shard, List<Disk.Entry> blocks) {
        if (!isSealed(shard)) {
            know(shard);
            blocks.forEach(it -> batch.put(Column.ROWS, it.key(), it.value()));
        }
    }

    /** Only beside those that replace them. */
    void dropBlocks(List<Block> blocks) {
        blocks.forEach(it -> batch.delete(Column.ROWS, Layout.blockKey(it.last())));
    }

    /** Of a sealed shard. */
    void dropBlocks(Shard shard) {
        Layout.Span rows = Layout.spans(shard).get(0);
        batch.deleteRange(Column.ROWS, Layout.blockKey(rows.from()), Layout.blockKey(rows.to()));
    }

    void forget(Shard shard, RowHead head) {
        PendingRows.Slot slot = pending.slot(new Place(shard, head.key()));
        if (slot.stored != null && slot.stored.row().head().equals(head)) {
            before.putIfAbsent(slot, Optional.of(slot.stored));
            slot.stored = null;
        }
    }

    private void store(PendingRows.Slot slot, Row row, Logged logged) {
        if (isSealed(slot.place.shard())) {
            throw new IllegalStateException("a sealed shard takes no row");
        }
        know(slot.place.shard());
        before.putIfAbsent(slot, Optional.ofNullable(slot.stored));
        slot.stored = new StoredRow(row, logged, row.cell().length >= apartBytes);
    }

    /** A shard must have its record before it has a row, or nobody would ever purge it. */
    void know(Shard shard) {
        if (!state.knows(shard) && !records.containsKey(shard)) {
            if (shard.group() != state.group() || !Layout.isStorageId(shard.storage())) {
                throw new Unavailable("its group can have no such shard: " + shard);
            }
            records.put(shard, ShardRecord.firstHeardOf(shard, notesEras ? era() : 0));
        }
    }

    void learn(Shard shard, Provenance provenance) {
        ShardRecord old = shard(shard);
        if (old.state() == ShardState.UNFILLED && old.told().isEmpty()) {
            know(shard);
            records.put(shard, shard(shard).with(provenance));
        }
    }

    void markFilled(Shard shard, String table, Lineage lineage) {
        requireUnsealed(shard);
        ShardRecord old = shard(shard);
        change(
                old,
                ShardState.FILLED,
                table.isEmpty() ? old.table() : table,
                old.lineage().raise(lineage));
    }

    void seal(Shard shard) {
        ShardRecord old = shard(shard);
        if (!old.state().isSealed()) {
            change(old, ShardState.SEALED, old.table(), old.lineage());
            seals.add(shard);
        }
    }

    /** See {@link LogChunk.Echo}. */
    void echo(LogChunk entries) {
        know(entries.shard());
        echoes.add(entries.above(shard(entries.shard()).erasedUpTo()));
    }

    /** The shard's entries stay until they are trimmed: a feed may have yet to read them. */
    void purge(Shard shard) {
        ShardRecord old = shard(shard);
        if (!state.shard(shard).state().isSealed()) {
            throw new Unavailable("its shard of storage " + shard.storage() + " is not sealed");
        }
        if (old.state() != ShardState.PURGED) {
            change(old, ShardState.PURGED, old.table(), Lineage.NONE);
            Layout.spans(shard).forEach(it -> batch.deleteRange(Column.ROWS, it.from(), it.to()));
            state.lastLogged(shard).logs().forEach(log -> batch.delete(Column.STATE, Layout.lastLoggedKey(shard, log)));
        }
    }

    private void change(ShardRecord old, ShardState next, String table, Lineage lineage) {
        know(old.shard());
        Optional<LogVector> sealedAt = next == ShardState.SEALED && old.state() == ShardState.FILLED
                ? Optional.of(state.vector())
                : Optional.empty();
        ShardRecord changed = new ShardRecord(
                old.shard(),
                next,
                table,
                lineage,
                old.trimmed(),
                old.erasedUpTo(),
                old.wipedUpTo(),
                sealedAt,
                old.told().filter(it -> next != ShardState.PURGED),
                shard(old.shard()).firstEra());
        if (!changed.equals(old)) {
            records.put(old.shard(), changed);
        }
    }

    boolean covers(LogVector vector) {
        return state.vector().covers(vector)
                || vector.logs().stream().allMatch(log -> log(log).position() >= vector.at(log));
    }

    void adopt(LogVector vector) {
        for (long log : vector.logs()) {
            Layout.LogState old = log(log);
            if (vector.at(log) > old.position()) {
                logs.put(log, new Layout.LogState(vector.at(log), old.bytes()));
            }
        }
    }

    List<Term> knownTerms() {
        return terms.known();
    }

    void learn(int seat, Term term) {
        if (term.isAfter(terms.known().get(seat))) {
            List<Term> known = new ArrayList<>(terms.known());
            known.set(seat, term);
            terms = new Layout.Terms(
                    terms.own(), List.copyOf(known), terms.log(), terms.signs(), terms.foretold(), terms.bornMicros());
        }
    }

    /** Goes above every term of its own rank that it has heard of. */
    void takeTerm(ReplicaId self, long tie, long log, LossSigns signs, long wallMicros) {
        Term own = new Term(self.rank(), terms.known().get(self.seat()).start() + 1, tie);
        terms = new Layout.Terms(
                own,
                terms.known(),
                log,
                Optional.of(terms.signs().map(signs::and).orElse(signs)),
                terms.foretold(),
                terms.own().equals(Term.NONE) ? wallMicros : terms.bornMicros());
        learn(self.seat(), own);
    }

    void dropLossSigns() {
        terms = new Layout.Terms(
                terms.own(), terms.known(), terms.log(), Optional.empty(), terms.foretold(), terms.bornMicros());
    }

    void learn(List<Foretold> notices) {
        terms = terms.with(Foretold.merge(
                Stream.concat(terms.foretold().stream(), notices.stream()).toList(), state.vector()));
    }

    void dropForetoldBy(int seat) {
        terms = terms.with(
                terms.foretold().stream().filter(it -> it.seat() != seat).toList());
    }

    /** It keeps no key of a sealed shard, which may have to be erased. */
    void moveBackstop(Layout.BackstopCursor wanted) {
        Layout.BackstopCursor to =
                isSealed(wanted.shard()) ? new Layout.BackstopCursor(wanted.shard(), Optional.empty()) : wanted;
        backstop = Optional.of(to);
        batch.put(Column.STATE, Layout.backstopKey(), Tagged.encode(to));
    }

    /** From now on, no echo brings the purged shard's entries up to the floor back into the log. */
    void beginErasure(Shard shard, long floor) {
        ShardRecord old = shard(shard);
        if (old.state() != ShardState.PURGED) {
            throw new Unavailable("it has yet to purge storage " + shard.storage());
        }
        records.put(shard, old.withErasure(floor, 0));
        state.backstop().filter(it -> it.shard().equals(shard)).ifPresent(this::moveBackstop);
    }

    void endErasure(Shard shard, long floor) {
        records.put(shard, shard(shard).withErasure(0, floor));
    }

    /** Puts a chunk with fewer entries in the place of one. */
    void thin(long log, long last, LogChunk chunk, LogChunk rest) {
        batch.put(Column.LOG, Layout.chunkKey(log, last), Tagged.encode(rest));
        logs.put(log, new Layout.LogState(log(log).position(), log(log).bytes() - weight(chunk) + weight(rest)));
    }

    /** Drops a log's oldest chunk. */
    void trim(long log, long last, LogChunk chunk) {
        // It may refuse, and a chunk must not go without its shard's record saying so.
        ShardRecord old = shard(chunk.shard());
        batch.delete(Column.LOG, Layout.chunkKey(log, last))
                .delete(Column.LOG, Layout.indexKey(chunk.shard(), log, last));
        logs.put(log, new Layout.LogState(log(log).position(), log(log).bytes() - weight(chunk)));
        LogVector trimmed = old.trimmed().raise(LogVector.of(log, last));
        records.put(
                old.shard(),
                new ShardRecord(
                        old.shard(),
                        old.state(),
                        old.table(),
                        old.lineage(),
                        trimmed,
                        old.erasedUpTo(),
                        old.wipedUpTo(),
                        old.sealedAt(),
                        old.told(),
                        old.firstEra()));
    }

    /** About a chunk's bytes with its keys. A log's sum of these is stored, so this must never change. */
    static long weight(LogChunk chunk) {
        long bytes = 128;
        for (RowHead head : chunk.heads()) {
            bytes += 40 + head.key().text().length();
        }
        return bytes;
    }

    private long era() {
        return state.vector().size();
    }

    private Layout.LogState log(long log) {
        Layout.LogState changed = logs.get(log);
        return changed == null ? new Layout.LogState(state.vector().at(log), state.logBytes(log)) : changed;
    }

    boolean hasLogged(Origin origin) {
        for (Source source : entries.keySet()) {
            if (source.origin == origin) {
                return true;
            }
        }
        return false;
    }

    void forEachLogged(BiConsumer<Shard, Row> visitor) {
        entries.forEach((source, rows) -> rows.values().forEach(row -> visitor.accept(source.shard, row)));
    }

    /** Whether it has an entry of any kind for such a shard. Only once it is finished. */
    boolean hasEntryOf(Predicate<ShardRecord> wanted) {
        return appended.stream()
                .anyMatch(it -> wanted.test(state.records().inMemory(it.chunk().shard())));
    }

    List<Key> loggedKeys() {
        return entries.values().stream().flatMap(it -> it.keySet().stream()).toList();
    }

    /** Gives the entries their positions. Nothing may be changed after it. */
    DiskBatch finish(long micros) {
        before.forEach((slot, old) -> putRow(slot.place, old.orElse(null), slot.stored));
        entries.forEach((source, byKey) -> {
            List<Row> rows = List.copyOf(byKey.values());
            for (int from = 0; from < rows.size(); from += LogChunk.MOST_ENTRIES) {
                List<Row> part = rows.subList(from, Math.min(rows.size(), from + LogChunk.MOST_ENTRIES));
                lastLogged.put(source.shard, append(source, micros, part));
            }
        });
        echoes.forEach(echo -> echo.cutUp(micros).forEach(chunk -> append(chunk, List.of())));
        seals.forEach(shard -> append(new Source(shard, Origin.REPEATED), micros, List.of()));
        lastLogged.forEach((shard, last) ->
                batch.put(Column.STATE, Layout.lastLoggedKey(shard, terms.log()), Layout.number(last)));
        records.forEach((shard, record) -> batch.put(Column.STATE, Layout.recordKey(shard), Tagged.encode(record)));
        logs.replaceAll((log, changed) -> new Layout.LogState(
                changed.position(),
                changed.bytes(),
                changed.position() > state.vector().at(log)
                        ? era()
                        : state.eras().of(log)));
        logs.forEach((log, changed) -> batch.put(Column.STATE, Layout.logStateKey(log), Tagged.encode(changed)));
        if (!terms.equals(state.terms())) {
            batch.put(Column.STATE, Layout.termsKey(), Tagged.encode(terms));
        }
        return batch;
    }

    private void putRow(Place place, @Nullable StoredRow old, @Nullable StoredRow now) {
        byte[] key = Layout.rowKey(place.shard(), place.key());
        if (now == null) {
            batch.delete(Column.ROWS, key);
        } else {
            batch.put(Column.ROWS, key, Layout.value(now));
        }
        if (old != null) {
            Layout.deadlineKey(place.shard(), old.row()).ifPresent(it -> {
                batch.delete(Column.ROWS, it);
                withChangedDeadlines.add(place.shard());
            });
        }
        if (now != null) {
            Layout.deadlineKey(place.shard(), now.row()).ifPresent(it -> {
                batch.put(Column.ROWS, it, new byte[0]);
                withChangedDeadlines.add(place.shard());
            });
        }
        byte[] oldCell = old != null && old.isApart() ? old.row().cell() : null;
        byte[] cell = now != null && now.isApart() ? now.row().cell() : null;
        if (cell != null && !Arrays.equals(cell, oldCell)) {
            batch.put(Column.ROWS, Layout.cellKey(place.shard(), place.key()), cell);
        } else if (cell == null && oldCell != null) {
            batch.delete(Column.ROWS, Layout.cellKey(place.shard(), place.key()));
        }
    }

    private long append(Source source, long micros, List<Row> rows) {
        List<RowHead> heads = new ArrayList<>(rows.size());
        rows.forEach(it -> heads.add(it.head()));
        return append(new LogChunk(source.shard, source.origin, micros, heads), rows);
    }

    private long append(LogChunk chunk, List<Row> rows) {
        long log = terms.log();
        Layout.LogState old = log(log);
        long last = old.position() + chunk.size();
        batch.put(
                Column.LOG,
                Layout.chunkKey(log, last),
                Tagged.encode(chunk.loggedAfter(old.position(), state.vector())));
        batch.put(Column.LOG, Layout.indexKey(chunk.shard(), log, last), new byte[0]);
        logs.put(log, new Layout.LogState(last, old.bytes() + weight(chunk)));
        appended.add(new LogTail.Appended(last, chunk, rows));
        return last;
    }

    /** Shows what is now synced. */
    void publish(LogTail tail) {
        appended.forEach(it -> tail.add(terms.log(), it));
        state.put(terms);
        backstop.ifPresent(state::put);
        logs.forEach(state::put);
        lastLogged.forEach((shard, last) -> state.putLastLogged(shard, terms.log(), last));
        records.values().forEach(state::put);
        state.withChangedDeadlines().addAll(withChangedDeadlines);
    }
}
