package dev.decant.protocol.catalog;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * "This table should live in that storage."
 *
 * @param from the primary as the order's writer knew it. It only helps to list old storages, whose own orders
 *     may be unknown or pruned: which one is the primary, the facts say
 * @param target absent for a deletion
 * @param spared the old copies that earlier orders still retain, and that this one therefore does not retire
 * @param versionFloor 0, or a timestamp that all new writes go above, as the table is restored with versions up to it.
 *     Every later order repeats it, since the creation is pruned
 * @param markerFloor 0, or the timestamp up to which this order or an earlier one collects deletion markers. It is repeated too
 * @param restore empty, or for a creation, the point in a bucket that fills the table: see {@link TableRestore}
 */
public record Order(
        OrderRank rank,
        Kind kind,
        Optional<Storage> from,
        Optional<Storage> target,
        Terms terms,
        Origin origin,
        List<Spared> spared,
        long versionFloor,
        long markerFloor,
        String restore) {
    private static final String CANCEL_BY_BATCH = "batch-cancel-";

    /** Begins the author of a cancel that no operator has asked for, and its cause follows. No token's name begins so. */
    public static final String UNASKED = "(unasked) ";

    /** An old copy, and the order whose {@code retain} it is kept for. */
    public record Spared(Storage storage, OrderRank by) {}

    public Order(
            OrderRank rank, Kind kind, Optional<Storage> from, Optional<Storage> target, Terms terms, Origin origin) {
        this(rank, kind, from, target, terms, origin, List.of());
    }

    public Order(
            OrderRank rank,
            Kind kind,
            Optional<Storage> from,
            Optional<Storage> target,
            Terms terms,
            Origin origin,
            List<Spared> spared) {
        this(rank, kind, from, target, terms, origin, spared, 0);
    }

    public Order(
            OrderRank rank,
            Kind kind,
            Optional<Storage> from,
            Optional<Storage> target,
            Terms terms,
            Origin origin,
            List<Spared> spared,
            long versionFloor) {
        this(rank, kind, from, target, terms, origin, spared, versionFloor, 0);
    }

    public Order(
            OrderRank rank,
            Kind kind,
            Optional<Storage> from,
            Optional<Storage> target,
            Terms terms,
            Origin origin,
            List<Spared> spared,
            long versionFloor,
            long markerFloor) {
        this(rank, kind, from, target, terms, origin, spared, versionFloor, markerFloor, "");
    }

    /** Why the order was given. */
    public enum Kind implements Coded {
        CREATION(1),
        MOVE(2),
        CANCEL(3),
        ROLLBACK(4),
        /** Stands in for a cancel or rollback that came too late. */
        REPLACEMENT(5),
        DELETION(6),
        /** Retires a spared copy whose time is over. Operators do not see it. */
        EXPIRY(7);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /**
     * What the operator asked for. All but the last only delay steps.
     *
     * @param priority the greater leaves the queue first
     * @param batch the batch that the order is part of, or empty
     * @param collect the age beyond which the target gets no deletion marker
     */
    public record Terms(Duration retain, boolean hold, int priority, String batch, Optional<Duration> collect) {
        public Terms(Duration retain, boolean hold, int priority, String batch) {
            this(retain, hold, priority, batch, Optional.empty());
        }

        public static Terms retaining(Duration retain) {
            return new Terms(retain, false, 0, "");
        }
    }

    /**
     * Where the order came from.
     *
     * @param site its home: the site that lets it out of the queue, purges first and tidies up
     * @param idempotencyKey a digest of the request's key, or a {@link #keyOfCancelByBatch}, or empty
     */
    public record Origin(String site, String by, long micros, String idempotencyKey) {}

    public Order withVersionFloor(long micros) {
        return new Order(rank, kind, from, target, terms, origin, spared, micros, markerFloor, restore);
    }

    /** It only raises the floor. */
    public Order withMarkerFloor(long micros) {
        return new Order(
                rank, kind, from, target, terms, origin, spared, versionFloor, Math.max(markerFloor, micros), restore);
    }

    public Order restoring(String source) {
        return new Order(rank, kind, from, target, terms, origin, spared, versionFloor, markerFloor, source);
    }

    public boolean collects() {
        return terms.collect.isPresent();
    }

    /** Whether gets may ask the primary alone for a while: see {@link TableIncarnation#mayReadPrimaryAloneIn}. */
    public boolean letsGetsSkipMirror() {
        return kind == Kind.MOVE && !collects();
    }

    public Order withTarget(Storage other) {
        return new Order(
                rank, kind, from, Optional.of(other), terms, origin, spared, versionFloor, markerFloor, restore);
    }

    public String moveId() {
        return rank.moveId();
    }

    public boolean isDeletion() {
        return kind == Kind.DELETION;
    }

    /** Marks a batch's cancel of this move. No digest looks like it. */
    public String keyOfCancelByBatch() {
        return CANCEL_BY_BATCH + moveId();
    }

    /** Unlike an operator's cancel, it is meant only for a move that is not promoted. */
    public boolean isCancelByBatch() {
        return origin.idempotencyKey.startsWith(CANCEL_BY_BATCH);
    }

    /** Why a mover gave this cancel by itself, if one did. It is of a batch's kind. */
    public Optional<String> unaskedBecause() {
        return Optional.of(origin.by)
                .filter(it -> isCancelByBatch() && it.startsWith(UNASKED))
                .map(it -> it.substring(UNASKED.length()));
    }

    /** Whether its target hashes keys as that storage does, and has their conditions decided in the same site. */
    public boolean canShareRowsWith(Storage storage) {
        return target.stream()
                .allMatch(it -> it.separator().equals(storage.separator())
                        && (it.firstHome().equals(storage.firstHome()) || !Safeguard.OTHER_HOME_IS_VOID.holds()));
    }

    public boolean targets(Storage storage) {
        return target.isPresent() && target.get().equals(storage);
    }

    /** Whether this order gives the storage up, once it has expired. */
    public boolean retires(Storage storage) {
        return rank.isAboveMakerOf(storage)
                && !targets(storage)
                && spared.stream().noneMatch(it -> it.storage.equals(storage));
    }

    RecordCodec.Out write(RecordCodec.Out out) {
        out.code(kind)
                .optional(from, RecordCodec.Out::storage)
                .optional(target, RecordCodec.Out::storage)
                .number(terms.retain.toMillis())
                .flag(terms.hold)
                .number(terms.priority)
                .text(terms.batch)
                .text(origin.site)
                .text(origin.by)
                .number(origin.micros)
                .text(origin.idempotencyKey)
                .list(spared, (each, it) -> each.storage(it.storage).text(it.by.key()));
        if (markerFloor != 0 || !restore.isEmpty()) {
            out.number(versionFloor)
                    .number(markerFloor)
                    .optional(terms.collect, (to, age) -> to.number(age.toMillis()));
            return restore.isEmpty() ? out : out.text(restore);
        }
        return versionFloor == 0 ? out : out.number(versionFloor);
    }

    static Order read(OrderRank rank, RecordCodec.In in) {
        Order plain = new Order(
                rank,
                in.code(Kind.class),
                in.optional(RecordCodec.In::storage),
                in.optional(RecordCodec.In::storage),
                new Terms(Duration.ofMillis(in.number()), in.flag(), in.integer(), in.text()),
                new Origin(in.text(), in.text(), in.number(), in.text()),
                in.list(each -> new Spared(each.storage(), new OrderRank(each.text()))),
                in.hasMore() ? in.number() : 0);
        return in.hasMore()
                ? plain.withMarkerFloor(in.number())
                        .collecting(in.optional(it -> Duration.ofMillis(it.number())))
                        .restoring(in.hasMore() ? in.text() : "")
                : plain;
    }

    private Order collecting(Optional<Duration> age) {
        Terms all = new Terms(terms.retain, terms.hold, terms.priority, terms.batch, age);
        return new Order(rank, kind, from, target, all, origin, spared, versionFloor, markerFloor, restore);
    }
}
