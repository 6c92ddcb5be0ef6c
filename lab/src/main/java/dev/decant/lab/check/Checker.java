package dev.decant.lab.check;

import dev.decant.lab.history.History;
import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.HistoryHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks histories of the same tables, key by key. Times are compared only within one history, so recorders on
 * different machines need no common clock.
 *
 * @param whole whether these histories hold every write to their tables. If not, a read of an unknown write is taken
 *     on trust (its bytes were checked when it was recorded), and so is a 404 for a deletable key
 * @param least how many answered reads, and how many acknowledged writes, each site that took part must show
 */
public record Checker(boolean whole, long least) {

    public Verdict check(History history) {
        return check(List.of(history));
    }

    public Verdict check(List<History> histories) {
        HistoryHeader header = histories.get(0).header();
        if (!histories.stream()
                .allMatch(history -> history.header().tables().equals(header.tables())
                        && history.header().sites().equals(header.sites()))) {
            throw new IllegalArgumentException("these histories are not of the same sites and tables");
        }
        Activity activity = new Activity(header.sites());
        Map<Long, List<KeyHistory>> keys = new HashMap<>();
        for (History history : histories) {
            List<Settled> settlings = history.all(Settled.class);
            byKey(history, activity)
                    .forEach((key, accesses) -> keys.computeIfAbsent(key, k -> new ArrayList<>(1))
                            .add(new KeyHistory(history.header(), accesses, settlings)));
        }
        Verdict verdict = activity.verdict(least);
        keys.values().parallelStream().forEach(keyHistories -> new KeyChecker(keyHistories, whole, verdict).check());
        histories.forEach(history -> PrimaryChecker.check(history, verdict));
        return verdict;
    }

    private static Map<Long, List<Access>> byKey(History history, Activity activity) {
        Map<Long, List<Access>> keys = new HashMap<>();
        for (Access access : history.all(Access.class)) {
            activity.count(access);
            // Long's hash folds the halves together, so an odd multiplier keeps tables from colliding.
            long id = ((long) access.table() << 32 | access.key()) * 0x9E3779B97F4A7C15L;
            keys.computeIfAbsent(id, key -> new ArrayList<>(4)).add(access);
        }
        return keys;
    }

    /** Counts what succeeded in each site: a history of failures breaks no promise, and proves none. */
    private static final class Activity {
        private final List<String> sites;
        private final long[] tried;
        private final long[] reads;
        private final long[] writes;

        Activity(List<String> sites) {
            this.sites = sites;
            tried = new long[sites.size()];
            reads = new long[sites.size()];
            writes = new long[sites.size()];
        }

        void count(Access access) {
            // Only writes show that a site had clients: an audit reads in the other sites too.
            tried[access.site()] += access.verb().writes() ? 1 : 0;
            (access.verb().writes() ? writes : reads)[access.site()] +=
                    access.outcome().succeeded() ? 1 : 0;
        }

        Verdict verdict(long least) {
            Verdict verdict = new Verdict(sum(reads), sum(writes));
            if (least > 0 && sum(tried) == 0) {
                verdict.breaks(ViolationKind.TOO_LITTLE, () -> "no client tried to write");
            }
            for (int site = 0; site < sites.size(); site++) {
                if (tried[site] > 0 && Math.min(reads[site], writes[site]) < least) {
                    String detail = "%s shows %d reads and %d writes; %d of each are needed"
                            .formatted(sites.get(site), reads[site], writes[site], least);
                    verdict.breaks(ViolationKind.TOO_LITTLE, () -> detail);
                }
            }
            return verdict;
        }

        private static long sum(long[] counts) {
            return Arrays.stream(counts).sum();
        }
    }
}
