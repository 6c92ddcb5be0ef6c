package dev.decant.server.api;

import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Storage;
import dev.decant.server.access.Grant;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A move as the API shows it. */
record MoveJson(
        String id,
        String table,
        @Nullable Storage from,
        Storage to,
        String state,
        boolean paused,
        @Nullable String waitingFor,
        MoveStatus.Progress progress,
        @Nullable Long etaMillis,
        boolean promotedEverywhere,
        Order.Kind kind,
        Step step,
        boolean undoable,
        boolean cancellable,
        boolean hold,
        boolean released,
        int priority,
        @Nullable String cancelledBecause,
        Duration retain,
        @Nullable Duration collect,
        boolean erased,
        boolean neverErased,
        @Nullable String batch,
        String orderedBy,
        String orderedIn,
        Instant orderedAt,
        List<Confirmation> timeline,
        List<String> sites) {

    record Confirmation(Step step, String site, Instant at) {
        static Confirmation of(Fact.Confirmed fact) {
            return new Confirmation(fact.step(), fact.site(), instant(fact.micros()));
        }
    }

    static MoveJson of(MoveStatus move, Grant reader) {
        Order.Terms terms = move.order().terms();
        Order.Origin origin = move.order().origin();
        return new MoveJson(
                move.id(),
                move.table(),
                move.isFromKnown() ? move.from() : null,
                move.to(),
                move.state(),
                move.paused(),
                move.waitingFor().map(reader::show).orElse(null),
                move.progress(),
                move.eta().map(Duration::toMillis).orElse(null),
                move.promotedEverywhere(),
                move.order().kind(),
                move.step(),
                move.undoable(),
                move.cancellable(),
                terms.hold(),
                move.released(),
                terms.priority(),
                move.cancelledBecause().orElse(null),
                terms.retain(),
                terms.collect().orElse(null),
                move.erased(),
                move.erasure() == MoveStatus.Erasure.NEVER,
                terms.batch().isEmpty() ? null : terms.batch(),
                move.order().unaskedBecause().isPresent() ? "a mover" : origin.by(),
                origin.site(),
                instant(origin.micros()),
                move.timeline().stream().map(Confirmation::of).toList(),
                move.sites());
    }

    private static Instant instant(long micros) {
        return Instant.ofEpochMilli(micros / 1000);
    }
}
