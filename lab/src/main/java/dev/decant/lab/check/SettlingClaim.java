package dev.decant.lab.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.decant.lab.history.History;
import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Verb;
import java.util.List;
import java.util.Set;

/** That the sites had settled when an audit began. Nobody has promised it yet, so it goes on record only if the audit bears it out. */
public final class SettlingClaim {
    private SettlingClaim() {}

    public static boolean isRefuted(Settled claim, History history, Checker checker) {
        return showsLoss(claim, history, checker) || isOnItsWay(claim, history.all(Access.class));
    }

    /** Whether the sites differ in a way that the checker's verdict would excuse. */
    public static boolean hidesDifference(Settled claim, History history, Checker checker) {
        return isOnItsWay(claim, history.all(Access.class)) && !showsLoss(claim, history, checker);
    }

    private static boolean showsLoss(Settled claim, History history, Checker checker) {
        return checker.check(history.with(claim)).broken().containsKey(ViolationKind.LOST_WRITE);
    }

    /**
     * An unanswered delete excuses any 404. But while another site shows an acknowledged put, either that or the delete is still
     * on its way. Keys that were written meanwhile say nothing.
     */
    private static boolean isOnItsWay(Settled claim, List<Access> all) {
        Set<Long> acknowledged = all.stream()
                .filter(it -> it.verb() == Verb.PUT && it.outcome() == Outcome.DONE)
                .map(Access::write)
                .collect(toSet());
        return all.stream()
                .filter(it -> it.verb().writes() ? it.end() > claim.start() : it.start() >= claim.end())
                .collect(groupingBy(it -> List.of(it.table(), it.key())))
                .values()
                .stream()
                .anyMatch(ofKey -> ofKey.stream().noneMatch(it -> it.verb().writes())
                        && ofKey.stream().anyMatch(it -> it.outcome() == Outcome.ABSENT)
                        && ofKey.stream()
                                .anyMatch(it -> it.outcome() == Outcome.DONE && acknowledged.contains(it.write())));
    }
}
