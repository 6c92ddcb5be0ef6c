package dev.decant.lab.check;

import dev.decant.lab.history.Entry.Access;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks one key: first the rules that need no clock, then each recorder's {@link TimelineChecker}. */
final class KeyChecker {

    private record Sent(KeyHistory strand, Access put) {}

    private final List<KeyHistory> strands;
    private final boolean whole;
    private final Verdict verdict;
    private final Map<Long, Sent> puts = new HashMap<>();
    private final Map<Long, String> versionOfWrite = new HashMap<>();
    private final Map<String, Access> firstWithVersion = new HashMap<>();

    KeyChecker(List<KeyHistory> strands, boolean whole, Verdict verdict) {
        this.strands = strands;
        this.whole = whole;
        this.verdict = verdict;
    }

    void check() {
        for (KeyHistory strand : strands) {
            for (Access access : strand.accesses()) {
                if (access.verb() == Verb.PUT || access.verb() == Verb.BAD_PUT) {
                    puts.put(access.write(), new Sent(strand, access));
                }
            }
        }
        strands.forEach(this::checkAnswers);
        for (KeyHistory strand : strands) {
            TimelineChecker timeline = new TimelineChecker(strand, versionOfWrite, verdict);
            deletesBeside(strand).forEach(timeline::allow);
            if (!whole && Table.isDeletable(strand.accesses().get(0).key())) {
                timeline.allowAnyDelete();
            }
            timeline.check();
        }
    }

    private void checkAnswers(KeyHistory strand) {
        Set<Long> scans = new HashSet<>();
        for (Access access : strand.accesses()) {
            if (access.verb() == Verb.SCAN && !scans.add(access.request())) {
                verdict.breaks(Rule.SCANNED_TWICE, () -> strand.describe(access));
            }
            switch (access.outcome()) {
                case GARBLED -> verdict.breaks(Rule.GARBLED, () -> strand.describe(access));
                case NO_TABLE -> verdict.breaks(Rule.TABLE_VANISHED, () -> strand.describe(access));
                case DONE -> checkSuccess(strand, access);
                default -> {}
            }
        }
    }

    private void checkSuccess(KeyHistory strand, Access access) {
        if (access.verb() == Verb.BAD_PUT) {
            verdict.breaks(Rule.REFUSED_WRITE_LANDED, () -> strand.describe(access));
        }
        if (!access.verb().writes()) {
            checkSource(strand, access);
        }
        Access first = firstWithVersion.putIfAbsent(access.version(), access);
        if (first != null && (first.write() != access.write() || access.verb() == Verb.DELETE)) {
            verdict.breaks(Rule.CHANGED_VERSION, () -> strand.describe(access) + "; also " + strand.describe(first));
        }
        String version =
                access.verb() == Verb.DELETE ? null : versionOfWrite.putIfAbsent(access.write(), access.version());
        if (version != null && !version.equals(access.version())) {
            verdict.breaks(Rule.CHANGED_VERSION, () -> strand.describe(access) + "; it also had version " + version);
        }
    }

    private void checkSource(KeyHistory strand, Access read) {
        Sent sent = puts.get(read.write());
        if (sent == null) {
            if (whole) {
                verdict.breaks(Rule.PHANTOM, () -> strand.describe(read));
            }
        } else if (!sent.put().outcome().mayLand()) {
            verdict.breaks(
                    Rule.REFUSED_WRITE_LANDED, () -> strand.describe(read) + "; from " + strand.describe(sent.put()));
        } else if (sent.strand() == strand && read.end() < sent.put().start()) {
            verdict.breaks(Rule.PHANTOM, () -> strand.describe(read) + "; before " + strand.describe(sent.put()));
        }
    }

    /** Other recorders' deletes. Their clocks say nothing here, so any of them may have come first. */
    private List<Access> deletesBeside(KeyHistory strand) {
        List<Access> deletes = new ArrayList<>();
        for (KeyHistory other : strands) {
            if (other != strand) {
                other.accesses().stream()
                        .filter(access -> access.verb() == Verb.DELETE)
                        .forEach(deletes::add);
            }
        }
        return deletes;
    }
}
