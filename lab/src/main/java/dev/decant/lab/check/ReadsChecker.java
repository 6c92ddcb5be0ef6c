package dev.decant.lab.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.lab.history.ReadsHistory;
import dev.decant.lab.history.ReadsHistory.Awaited;
import dev.decant.lab.history.ReadsHistory.Fed;
import dev.decant.lab.history.ReadsHistory.Listed;
import dev.decant.lab.history.ReadsHistory.State;
import dev.decant.lab.history.ReadsHistory.Wrote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds reads with {@code atLeast}, listings by prefix and feeds to their promises. */
public final class ReadsChecker {
    private final NavigableMap<String, List<Wrote>> writes = new TreeMap<>();
    private final long repaired;
    private final Verdict verdict;

    private ReadsChecker(ReadsHistory history, long repaired) {
        this.repaired = repaired;
        this.verdict = new Verdict(
                (long) history.reads().size()
                        + history.listings().size()
                        + history.feeds().size(),
                history.writes().size());
        history.writes()
                .forEach(it -> writes.computeIfAbsent(it.state().key(), first -> new ArrayList<>())
                        .add(it));
    }

    /** @param repaired when a repair ended that began after the last write. From then on every site owes every write */
    public static Verdict check(ReadsHistory history, long repaired) {
        ReadsChecker checker = new ReadsChecker(history, repaired);
        history.reads().forEach(checker::checkRead);
        history.listings().forEach(checker::checkListing);
        history.feeds().stream()
                .collect(Collectors.groupingBy(Fed::site))
                .values()
                .forEach(checker::checkFeed);
        return checker.verdict;
    }

    private void checkRead(Awaited read) {
        if (!isAsNew(read.key(), read.found(), read.atLeast())) {
            verdict.breaks(ViolationKind.NOT_AT_LEAST, read::toString);
        }
    }

    private void checkListing(Listed listing) {
        Map<String, State> found = new HashMap<>();
        byte[] last = null;
        for (State state : listing.found()) {
            byte[] key = state.key().getBytes(UTF_8);
            boolean isInOrder = last == null || Arrays.compareUnsigned(key, last) * (listing.descending() ? -1 : 1) > 0;
            if (!isInOrder || !state.key().startsWith(listing.prefix())) {
                verdict.breaks(ViolationKind.OUT_OF_ORDER, () -> "a listing of " + listing.prefix() + " has " + state);
            }
            found.put(state.key(), expectWritten(state));
            last = key;
        }
        writes.tailMap(listing.prefix()).keySet().stream()
                .takeWhile(key -> key.startsWith(listing.prefix()))
                .forEach(key -> expectFresh(listing.site(), listing.began(), key, found.get(key)));
    }

    private void checkFeed(List<Fed> answers) {
        Map<String, String> reported = new HashMap<>();
        for (Fed answer : answers) {
            for (State change : answer.changes()) {
                expectFresh(answer.site(), answer.began(), change.key(), change);
                reported.merge(change.key(), change.version(), BinaryOperator.maxBy(Comparator.naturalOrder()));
            }
            for (String key : answer.caughtUp() ? writes.keySet() : Set.<String>of()) {
                String owed = owed(answer.site(), answer.began(), key);
                if (reported.getOrDefault(key, "").compareTo(owed) < 0) {
                    verdict.breaks(
                            ViolationKind.CHANGE_NOT_REPORTED,
                            () -> "%s lacks %s at %s".formatted(answer.site(), key, owed));
                }
            }
        }
    }

    private void expectFresh(String site, long began, String key, @Nullable State found) {
        String owed = owed(site, began, key);
        if (!isAsNew(key, found, owed)) {
            verdict.breaks(
                    began > repaired ? ViolationKind.LOST_WRITE : ViolationKind.STALE_READ,
                    () -> "%s owed %s at %s, and gave %s".formatted(site, key, owed, found));
        }
    }

    /** Empty if nothing is. */
    private String owed(String site, long began, String key) {
        return writesOf(key)
                .filter(it -> began > repaired || (it.site().equals(site) && it.ended() < began))
                .map(it -> it.state().version())
                .max(Comparator.naturalOrder())
                .orElse("");
    }

    /** An absence has no version, so any deletion that may be new enough explains it. */
    private boolean isAsNew(String key, @Nullable State found, String version) {
        if (found != null) {
            return expectWritten(found).version().compareTo(version) >= 0;
        }
        return version.isEmpty()
                || writesOf(key)
                        .map(Wrote::state)
                        .anyMatch(it -> it.json() == null
                                && (it.version().isEmpty() || it.version().compareTo(version) >= 0));
    }

    private State expectWritten(State found) {
        if (writesOf(found.key())
                .map(Wrote::state)
                .noneMatch(it -> Objects.equals(it.json(), found.json())
                        && (it.version().isEmpty() || it.version().equals(found.version())))) {
            verdict.breaks(ViolationKind.PHANTOM, found::toString);
        }
        return found;
    }

    private Stream<Wrote> writesOf(String key) {
        return writes.getOrDefault(key, List.of()).stream();
    }
}
