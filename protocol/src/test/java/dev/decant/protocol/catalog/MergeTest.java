package dev.decant.protocol.catalog;

import static dev.decant.protocol.catalog.Orders.*;
import static dev.decant.protocol.catalog.Step.*;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MergeTest {
    private final Order created = creation(1, 0);
    private final Order first = move(2, 1);
    private final Order second = move(3, 2);
    private final Fact exists = reached(created, PROMOTED);

    @Test
    void aTargetIsNothingThenLiveThenThePrimary() {
        assertThat(facts(exists, reached(first, CREATED)).view().live()).containsExactly(target(created));
        assertThat(facts(exists, reached(first, MIRRORING)).view().live())
                .containsExactly(target(created), target(first));
        assertThat(facts(exists, reached(first, PROMOTED)).view().live()).containsExactly(target(first));
    }

    @Test
    void aSupersededTargetStaysLiveAsItsPromotionMayYetSurface() {
        TableFacts facts = facts(exists, reached(first, MIRRORING), reached(second, MIRRORING));
        assertThat(facts.view().live()).containsExactlyInAnyOrder(target(created), target(first), target(second));
    }

    @Test
    void aPromotionThatSurfacesLateLosesToALaterMove() {
        TableFacts facts = facts(exists, reached(second, PROMOTED), reached(first, PROMOTED));
        assertThat(facts.view().live()).containsExactly(target(second));
    }

    @Test
    void aPromotionThatSurfacesLateDoesNotEndTheRetentionOfWhatALaterMoveSweptFrom() {
        Order retaining = new Order(
                second.rank(),
                second.kind(),
                created.target(),
                second.target(),
                Order.Terms.retaining(Duration.ofDays(1)),
                second.origin());
        Fact swept = new Fact.Confirmed(
                retaining.rank(), MIRRORING, "east", 0, target(created).id(), CopyTotals.NONE);
        TableFacts facts = facts(exists, swept, reached(retaining, PROMOTED), reached(first, PROMOTED));

        assertThat(facts.current().orElseThrow().stillRetained(List.of("east")))
                .extracting(Order.Spared::storage)
                .contains(target(created), target(first));
    }

    @Test
    void aRollbackIsVoidOnlyOnceItsTargetHasExpired() {
        Order rollback = backTo(created, 3, 2);
        TableFacts inTime = facts(exists, reached(first, PROMOTED), reached(rollback, CREATED));
        assertThat(inTime.current().orElseThrow().isVoid(rollback)).isFalse();
        assertThat(inTime.with(reached(first, EXPIRED)).current().orElseThrow().isVoid(rollback))
                .isTrue();
    }

    @Test
    void anExpiryThatLostToARollbackDoesNotExpireThePrimary() {
        TableFacts facts = facts(exists, reached(first, EXPIRED), reached(backTo(created, 3, 2), PROMOTED));
        assertThat(facts.current().orElseThrow().hasExpired(target(created))).isFalse();
    }

    @Test
    void aRestoresCreationThatLostARaceIsKeptUntilAnOrderRepeatsItsFloor() {
        Fact restores = reached(created.withVersionFloor(7), MIRRORING);

        assertThat(prunableOnceOver(creation(1, 1), restores)).isEmpty();
        assertThat(prunableOnceOver(first.withVersionFloor(7), restores)).contains(first.rank());
        assertThat(prunableOnceOver(deletion(1), restores)).isPresent();
    }

    private static Optional<OrderRank> prunableOnceOver(Order top, Fact below) {
        return facts(below, reached(top, PURGED), confirmed(top, PURGED, "a"), confirmed(top, PURGED, "b"))
                .incarnations()
                .get(0)
                .prunableBelow(SITES);
    }

    @Test
    void aReplacementRanksBetweenItsVoidOrderAndAnyOther() {
        OrderRank replacement = first.rank().justAbove(-1);
        assertThat(replacement).isGreaterThan(first.rank()).isLessThan(rank(1, 2, 2));
        assertThat(replacement.justAbove(0)).isGreaterThan(replacement);
        assertThat(replacement.moveId()).isNotEqualTo(first.moveId());
    }

    @Test
    void aReplacementThatSurfacesUnderAnExpiryIsNotTheLatestMove() {
        Order finished = followUp(first, Order.Kind.REPLACEMENT, 1);
        TableFacts facts = facts(
                exists,
                reached(finished, PURGED),
                confirmed(finished, PURGED, "a"),
                confirmed(finished, PURGED, "b"),
                reached(followUp(first, Order.Kind.REPLACEMENT, 2), CREATED));
        TableIncarnation incarnation = facts.with(reached(followUp(finished, Order.Kind.EXPIRY, 0), EXPIRED))
                .current()
                .orElseThrow();
        assertThat(incarnation.latestMove(SITES).order()).isEqualTo(finished);
    }

    @Test
    void aReplacementThatSurfacesAfterItsRollbackWasPromotedIsVoid() {
        Order rollback = backTo(created, 3, 2);
        Order replacement = new Order(
                rollback.rank().justAbove(1),
                Order.Kind.REPLACEMENT,
                first.target(),
                first.target(),
                first.terms(),
                first.origin());
        TableFacts facts =
                facts(exists, reached(first, EXPIRED), reached(rollback, CREATED), reached(replacement, CREATED));
        assertThat(facts.current().orElseThrow().isVoid(replacement)).isFalse();

        TableIncarnation rolledBack =
                facts.with(reached(rollback, PROMOTED)).current().orElseThrow();
        assertThat(rolledBack.isVoid(replacement)).isTrue();
        assertThat(rolledBack.primaryBelow(replacement.rank())).contains(target(created));
    }

    @Test
    void theFactsOfAForgottenIncarnationMeanNothing() {
        Fact forgotten = Fact.of(new Fact.Forgotten(2).toRow());
        TableFacts facts = facts(exists, reached(creation(2, 7), PROMOTED));
        assertThat(facts.lackingDeletion()).hasSize(1);
        assertThat(facts.with(forgotten).incarnations())
                .extracting(TableIncarnation::number)
                .containsExactly(2);
    }

    @Test
    void aDeletionOutranksEveryOrderOfItsIncarnationAndNoneOfTheNext() {
        TableFacts deleted = facts(exists, reached(deletion(1), PROMOTED), reached(move(999, 1), PROMOTED));
        assertThat(deleted.current()).isEmpty();
        assertThat(deleted.view()).isEqualTo(TableView.NONE);

        Order again = creation(2, 7);
        assertThat(deleted.with(reached(again, PROMOTED)).view().live()).containsExactly(target(again));
    }

    @Test
    void aConfirmationCountsForNothingWithoutItsOrder() {
        assertThat(facts(exists, confirmed(first, MIRRORING, "b")).orders()).hasSize(1);
    }

    @Test
    void aStorageIsListedUntilEverySiteHasPurgedIt() {
        TableFacts almost = facts(exists, reached(first, PURGED), confirmed(first, PURGED, "a"));
        assertThat(almost.current().orElseThrow().storages(SITES)).contains(target(created));
        assertThat(almost.with(confirmed(first, PURGED, "b"))
                        .current()
                        .orElseThrow()
                        .storages(SITES))
                .containsExactly(target(first));
    }
}
