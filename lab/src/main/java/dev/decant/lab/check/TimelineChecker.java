package dev.decant.lab.check;

import static java.util.Objects.requireNonNull;

import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Verb;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Replays one key on one clock. Each site has <em>floors</em>: the greatest version acknowledged there, and the
 * greatest read there. An operation is held to the floors as they stood when it began, and raises them when it ends.
 * Versions order the writes, so nothing is searched for, and the cost is that of a sort.
 *
 * <p>A 404 has no version. It is given the least that could explain it: that of a delete, begun by then, at or above
 * the floor. A delete with an unknown outcome may have any version, so it counts as just above the floor. But it has only one version, so 404s
 * with a document between them need a delete each.
 */
final class TimelineChecker {

    /** A version, and the operation that showed it. The empty version is "never written". */
    private record Floor(String version, @Nullable Access shownBy) {
        static final Floor NONE = new Floor("", null);

        Floor max(Floor other) {
            return other.version.compareTo(version) > 0 ? other : this;
        }
    }

    /** An access or a settling, with the floors that it found. */
    private static final class Step {
        final @Nullable Access access;
        final long start;
        final long end;
        Floor acknowledged;
        Floor read;
        Floor settled;

        @SuppressWarnings("NullAway.Init") // the sweep sets the floors
        Step(@Nullable Access access, long start, long end) {
            this.access = access;
            this.start = start;
            this.end = end;
        }
    }

    /** A 404 that stands for a version above a floor, and below all that its site showed afterwards. */
    private record Absence(Access read, Floor above, String below) {
        Absence before(String version) {
            return version.compareTo(below) < 0 ? new Absence(read, above, version) : this;
        }
    }

    private static final String ABOVE_ALL = "\uffff";
    private static final String JUST_ABOVE = "\0";

    private final KeyHistory keyHistory;
    private final Map<Long, String> versionOfWrite;
    private final Verdict verdict;
    private final Floor[] acknowledged;
    private final Floor[] read;
    private final TreeSet<String> deletes = new TreeSet<>();

    /** By the version that each was given. */
    private final Map<String, Absence> absences = new TreeMap<>();

    private long unknownDeletes;
    private Floor acknowledgedAnywhere = Floor.NONE;
    private Floor settled = Floor.NONE;
    private Floor last = Floor.NONE;

    TimelineChecker(KeyHistory keyHistory, Map<Long, String> versionOfWrite, Verdict verdict) {
        this.keyHistory = keyHistory;
        this.versionOfWrite = versionOfWrite;
        this.verdict = verdict;
        acknowledged = new Floor[keyHistory.header().sites().size()];
        Arrays.fill(acknowledged, Floor.NONE);
        read = acknowledged.clone();
        Access any = keyHistory.accesses().get(0);
        if (keyHistory.header().preloaded()
                && any.key() < keyHistory.header().tables().get(any.table()).docs()) {
            settled = new Floor(JUST_ABOVE, null);
        }
    }

    /** Lets this delete explain a 404 from now on. */
    void allow(Access delete) {
        if (delete.outcome() == Outcome.DONE) {
            deletes.add(delete.version());
        } else if (delete.outcome().mayLand()) {
            unknownDeletes++;
        }
    }

    void allowAnyDelete() {
        unknownDeletes += Integer.MAX_VALUE;
    }

    void check() {
        List<Step> byEnd = new ArrayList<>();
        keyHistory.accesses().forEach(access -> byEnd.add(new Step(access, access.start(), access.end())));
        for (Settled settling : keyHistory.settlings()) {
            byEnd.add(new Step(null, settling.start(), settling.end()));
        }
        List<Step> byStart = new ArrayList<>(byEnd);
        byStart.sort(Comparator.comparingLong(step -> step.start));
        // The sort is stable, which keeps a batch's operations in their order.
        byEnd.sort(Comparator.comparingLong(step -> step.end));
        int begun = 0;
        for (Step ending : byEnd) {
            while (begun < byStart.size() && byStart.get(begun).start <= ending.end) {
                begin(byStart.get(begun++));
            }
            end(ending);
        }
        countUnknownDeletes();
    }

    /** The fewest versions that explain all absences are found by putting each as high as it can be. */
    private void countUnknownDeletes() {
        long needed = 0;
        String explainedBelow = "";
        for (Absence absence : absences.values().stream()
                .sorted(Comparator.comparing(Absence::below))
                .toList()) {
            String known = deletes.ceiling(absence.above().version());
            if ((known == null || known.compareTo(absence.below()) >= 0)
                    && absence.above().version().compareTo(explainedBelow) >= 0) {
                explainedBelow = absence.below();
                if (++needed > unknownDeletes) {
                    report(ViolationKind.STALE_READ, absence.read(), absence.above());
                }
            }
        }
    }

    private void showsAfterAbsence(Step step, String version) {
        if (version.compareTo(step.read.version()) > 0) {
            absences.computeIfPresent(step.read.version(), (given, absence) -> absence.before(version));
        }
    }

    private void begin(Step step) {
        if (step.access == null) {
            step.acknowledged = acknowledgedAnywhere;
            return;
        }
        step.acknowledged = acknowledged[step.access.site()];
        step.read = read[step.access.site()];
        step.settled = settled;
        if (step.access.verb() == Verb.DELETE) {
            allow(step.access);
        }
    }

    private void end(Step step) {
        if (step.access == null) {
            settled = settled.max(step.acknowledged);
        } else if (step.access.verb().writes()) {
            endWrite(step);
        } else if (step.access.outcome().succeeded()) {
            endRead(step);
        }
    }

    private void endWrite(Step step) {
        Access write = requireNonNull(step.access);
        boolean done = write.outcome() == Outcome.DONE;
        // An unanswered put shows its version only if someone reads it.
        String version = done ? write.version() : versionOfWrite.get(write.write());
        if (version == null) {
            return;
        }
        showsAfterAbsence(step, version);
        Floor known = step.acknowledged.max(step.read);
        if (version.compareTo(known.version()) <= 0) {
            report(ViolationKind.LOW_VERSION, write, known);
        } else if (done && version.compareTo(earlierInBatch(write).version()) <= 0) {
            report(ViolationKind.BATCH_ORDER, write, last);
        }
        if (done) {
            last = new Floor(version, write);
            acknowledged[write.site()] = acknowledged[write.site()].max(last);
            acknowledgedAnywhere = acknowledgedAnywhere.max(last);
        }
    }

    private void endRead(Step step) {
        Access access = requireNonNull(step.access);
        Floor inBatch = earlierInBatch(access);
        if (isBelow(access, step.acknowledged)) {
            report(ViolationKind.STALE_READ, access, step.acknowledged);
        } else if (isBelow(access, step.read)) {
            report(ViolationKind.READ_WENT_BACK, access, step.read);
        } else if (isBelow(access, step.settled)) {
            report(ViolationKind.LOST_WRITE, access, step.settled);
        } else if (isBelow(access, inBatch)) {
            report(ViolationKind.BATCH_ORDER, access, inBatch);
        }
        Floor floor = step.acknowledged.max(step.read).max(step.settled).max(inBatch);
        last = new Floor(versionSeen(access, floor), access);
        if (access.outcome() == Outcome.DONE) {
            showsAfterAbsence(step, access.version());
        } else if (last.version().endsWith(JUST_ABOVE)) {
            absences.putIfAbsent(last.version(), new Absence(access, floor, ABOVE_ALL));
        }
        read[access.site()] = read[access.site()].max(last);
    }

    private boolean isBelow(Access access, Floor floor) {
        return versionSeen(access, floor).compareTo(floor.version()) < 0;
    }

    private String versionSeen(Access access, Floor floor) {
        return access.outcome() == Outcome.DONE ? access.version() : explainAbsence(floor.version());
    }

    /** The least version that a 404 can stand for, or "never written" if no delete is high enough. */
    private String explainAbsence(String floor) {
        if (floor.isEmpty() || deletes.contains(floor)) {
            return floor;
        }
        if (unknownDeletes > 0) {
            return floor.endsWith(JUST_ABOVE) ? floor : floor + JUST_ABOVE;
        }
        String delete = deletes.ceiling(floor);
        return delete == null ? "" : delete;
    }

    private Floor earlierInBatch(Access access) {
        boolean same = last.shownBy() != null && last.shownBy().request() == access.request();
        return same ? last : Floor.NONE;
    }

    private void report(ViolationKind rule, Access access, Floor floor) {
        verdict.breaks(
                rule,
                () -> keyHistory.describe(access) + "; after "
                        + (floor.shownBy() == null ? "the preload" : keyHistory.describe(floor.shownBy())));
    }
}
