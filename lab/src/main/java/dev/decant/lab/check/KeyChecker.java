package dev.decant.lab.check;

import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks one key: first the rules that need no clock, then each recorder's {@link TimelineChecker}. */
@SuppressWarnings("ReferenceEquality") // a strand is known by its identity
final class KeyChecker {

    private record Sent(KeyHistory keyHistory, Access put) {}

    private final List<KeyHistory> keyHistories;
    private final boolean whole;
    private final Verdict verdict;
    private final Map<Long, Sent> puts = new HashMap<>();
    private final Map<Long, String> versionOfWrite = new HashMap<>();
    private final Map<String, Access> firstWithVersion = new HashMap<>();

    KeyChecker(List<KeyHistory> keyHistories, boolean whole, Verdict verdict) {
        this.keyHistories = keyHistories;
        this.whole = whole;
        this.verdict = verdict;
    }

    void check() {
        for (KeyHistory keyHistory : keyHistories) {
            for (Access access : keyHistory.accesses()) {
                if (access.verb() == Verb.PUT || access.verb() == Verb.BAD_PUT) {
                    puts.put(access.write(), new Sent(keyHistory, access));
                }
            }
        }
        keyHistories.forEach(this::checkAnswers);
        for (KeyHistory keyHistory : keyHistories) {
            TimelineChecker timeline = new TimelineChecker(keyHistory, versionOfWrite, verdict);
            deletesBeside(keyHistory).forEach(timeline::allow);
            if (!whole && Table.isDeletable(keyHistory.accesses().get(0).key())) {
                timeline.allowAnyDelete();
            }
            timeline.check();
        }
    }

    private void checkAnswers(KeyHistory keyHistory) {
        Set<Long> scans = new HashSet<>();
        for (Access access : keyHistory.accesses()) {
            if (access.verb() == Verb.SCAN && !scans.add(access.request())) {
                verdict.breaks(ViolationKind.SCANNED_TWICE, () -> keyHistory.describe(access));
            }
            switch (access.outcome()) {
                case GARBLED -> verdict.breaks(ViolationKind.GARBLED, () -> keyHistory.describe(access));
                case NO_TABLE -> verdict.breaks(ViolationKind.TABLE_VANISHED, () -> keyHistory.describe(access));
                case DONE -> checkSuccess(keyHistory, access);
                default -> {}
            }
        }
    }

    private void checkSuccess(KeyHistory keyHistory, Access access) {
        if (access.verb() == Verb.BAD_PUT) {
            verdict.breaks(ViolationKind.REFUSED_WRITE_LANDED, () -> keyHistory.describe(access));
        }
        if (!access.verb().writes()) {
            checkSource(keyHistory, access);
        }
        Access first = firstWithVersion.putIfAbsent(access.version(), access);
        if (first != null && (first.write() != access.write() || access.verb() == Verb.DELETE)) {
            verdict.breaks(
                    ViolationKind.CHANGED_VERSION,
                    () -> keyHistory.describe(access) + "; also " + keyHistory.describe(first));
        }
        String version =
                access.verb() == Verb.DELETE ? null : versionOfWrite.putIfAbsent(access.write(), access.version());
        if (version != null && !version.equals(access.version())) {
            verdict.breaks(
                    ViolationKind.CHANGED_VERSION,
                    () -> keyHistory.describe(access) + "; it also had version " + version);
        }
    }

    private void checkSource(KeyHistory keyHistory, Access read) {
        Sent sent = puts.get(read.write());
        if (sent == null) {
            if (whole) {
                verdict.breaks(ViolationKind.PHANTOM, () -> keyHistory.describe(read));
            }
        } else if (!sent.put().outcome().mayLand()) {
            verdict.breaks(
                    ViolationKind.REFUSED_WRITE_LANDED,
                    () -> keyHistory.describe(read) + "; from " + keyHistory.describe(sent.put()));
        } else if (sent.keyHistory() == keyHistory && read.end() < sent.put().start()) {
            verdict.breaks(
                    ViolationKind.PHANTOM,
                    () -> keyHistory.describe(read) + "; before " + keyHistory.describe(sent.put()));
        }
    }

    /** Other recorders' deletes. Their clocks say nothing here, so any of them may have come first. */
    private List<Access> deletesBeside(KeyHistory keyHistory) {
        List<Access> deletes = new ArrayList<>();
        for (KeyHistory other : keyHistories) {
            if (other != keyHistory) {
                other.accesses().stream()
                        .filter(access -> access.verb() == Verb.DELETE)
                        .forEach(deletes::add);
            }
        }
        return deletes;
    }
}
