package dev.decant.core.move;

import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Step;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One action on one table, from the facts that called for it to its end. */
final class Turn {
    private final Facts facts;
    private final Life life;
    private final Action action;
    private Supplier<Optional<String>> obstacle = Optional::empty;
    private boolean wanted = true;

    Turn(Facts facts, Life life, Action action) {
        this.facts = facts;
        this.life = life;
        this.action = action;
    }

    Facts facts() {
        return facts;
    }

    String table() {
        return facts.table();
    }

    Life life() {
        return life;
    }

    Order order() {
        return life.top().order();
    }

    Action action() {
        return action;
    }

    /** The step that this turn works on. */
    Step step() {
        if (action instanceof Action.Admit) {
            return Step.CREATED;
        }
        if (action instanceof Action.Reach reach) {
            return reach.step();
        }
        return action instanceof Action.Confirm confirm
                ? confirm.step()
                : life.top().step();
    }

    /** Equal for two turns between which the table has not come any further. */
    Object point() {
        return List.of(order().rank(), step(), action.getClass());
    }

    String subject() {
        return table() + " " + order().moveId();
    }

    /** From now on, this says what the turn waits for, should it take long enough for anybody to ask. */
    void mayWaitFor(Supplier<Optional<String>> what) {
        obstacle = what;
    }

    Optional<String> obstacle() {
        return obstacle.get();
    }

    /** Only saves effort: a turn that goes on regardless does no harm. */
    void abandon() {
        wanted = false;
    }

    boolean isWanted() {
        return wanted;
    }
}
