package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Voice;
import dev.decant.store.replica.PeerCalls.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The step of a join that takes what the other sites have, since two replicas here may have forgotten the same write. In each
 * site it covers two replicas that vote, or else all: one that does not vote may have forgotten it too.
 */
final class OtherSites {
    enum Need {
        /** As after a loss of power, which must not wait for a dead node. */
        TWO_VOTERS("another replica of its site may have lost writes too, so it must first hear from "),
        /** The same, but no operator's word counts until one site has given it. A new site would not know that it is joining. */
        FIRST_CATALOG("its site has no copy of the catalog, so it must first hear from "),
        /** Any one of them may have the last copy of a write that this site has acknowledged. */
        EVERY_REPLICA("two disks of its site have lost rows, so it must first hear from every replica in ");

        private final String reason;

        Need(String reason) {
            this.reason = reason;
        }
    }

    private final Need need;
    private final Core core;
    private final Links links;
    private final Follower follower;
    private final CompletableFuture<Void> covered = new CompletableFuture<>();
    /** The sites that are not covered yet, each with its last failure. */
    private final Map<String, String> missing = new TreeMap<>();

    private final Map<String, Answer<?>> lastHeard = new TreeMap<>();

    private boolean hasCoveredVoters;
    private boolean isGoingOn;

    OtherSites(Core core, Links links, Follower follower, Need need) {
        this.need = need;
        this.core = core;
        this.links = links;
        this.follower = follower;
    }

    /** It goes on trying until it is done, or the caller ends the future. */
    CompletableFuture<Void> cover() {
        core.roster().otherSites().forEach(site -> missing.put(site, ""));
        watchRoster();
        List.copyOf(missing.keySet()).forEach(site -> attempt(site, 0));
        return covered;
    }

    /** One replica of each site that has answered. */
    List<Answer<?>> heard() {
        return List.copyOf(lastHeard.values());
    }

    String waitingFor() {
        if (covered.isDone()) {
            return "";
        }
        return need.reason
                + missing.entrySet().stream()
                        .map(it -> it.getKey() + it.getValue())
                        .collect(Collectors.joining(", "));
    }

    private void watchRoster() {
        missing.keySet().retainAll(core.roster().otherSites());
        if (missing.isEmpty()) {
            covered.complete(null);
        } else if (!covered.isDone()) {
            if (!isGoingOn
                    && core.roster().isToldToGoOn()
                    && (need != Need.FIRST_CATALOG || hasCoveredVoters)
                    && missing.keySet().stream().allMatch(core.roster()::hears)) {
                coverThoseThatAnswer();
            }
            core.after(core.limits().probeEvery(), this::watchRoster);
        }
    }

    /** An operator's word spares the replicas that are silent, and no others. */
    private void coverThoseThatAnswer() {
        isGoingOn = true;
        List<Answer<Position>> heard = new ArrayList<>();
        CompletableFuture<Void> asked = Async.bestEffort(Async.map(
                missing.keySet().stream()
                        .flatMap(site -> admittedIn(site).stream())
                        .toList(),
                holder -> links.call(holder, PeerCalls.PING, Call.NOTHING).thenAccept(heard::add)));
        core.after(core.limits().callTimeout().dividedBy(2), () -> asked.complete(null));
        Async.whenEnded(
                asked.thenCompose(waited -> Async.forEach(List.copyOf(heard), 1, this::cover)), (done, failure) -> {
                    if (failure == null) {
                        covered.complete(null);
                    } else {
                        core.reportIfBug(failure);
                        isGoingOn = false;
                    }
                });
    }

    private List<Holder> admittedIn(String site) {
        Group group = core.roster().group();
        return IntStream.range(0, group.seats())
                .mapToObj(seat -> group.admitted(site, seat))
                .toList();
    }

    private void attempt(String site, int failures) {
        if (covered.isDone() || !missing.containsKey(site)) {
            return;
        }
        Async.whenEnded(Async.call(() -> coverSite(site)), (done, failure) -> {
            if (failure != null) {
                core.reportIfBug(failure);
                missing.replace(site, " (" + Async.cause(failure).getMessage() + ")");
                core.after(core.restAfter(failures), () -> attempt(site, failures + 1));
            } else if (missing.remove(site) != null && missing.isEmpty()) {
                covered.complete(null);
            }
        });
    }

    private CompletableFuture<Void> cover(Answer<Position> mark) {
        lastHeard.put(mark.from().site(), mark);
        return core.state().vector().covers(mark.body().vector())
                ? Async.done()
                : follower.catchUp(mark.from()).thenAccept(answer -> Links.requireSameRun(mark, answer));
    }

    /** The third replica is not needed unless it has foretold rows that this one lacks, but may be the only one to show that disks here are old. */
    private CompletableFuture<Void> coverSite(String site) {
        CompletableFuture<List<Answer<Position>>> enough = new CompletableFuture<>();
        List<Answer<Position>> heard = new ArrayList<>();
        CompletableFuture<List<Answer<Position>>> all = Async.map(
                admittedIn(site),
                holder -> links.call(holder, PeerCalls.PING, Call.NOTHING).thenApply(answer -> {
                    heard.stream()
                            .filter(it -> need != Need.EVERY_REPLICA && areEnough(it.voice(), answer.voice()))
                            .findFirst()
                            .ifPresent(it -> enough.complete(List.of(it, answer)));
                    heard.add(answer);
                    return answer;
                }));
        Futures.relay(all, enough);
        return enough.thenCompose(marks -> Async.forEach(marks, 1, this::cover)
                        .thenRun(() -> hasCoveredVoters |=
                                marks.stream().anyMatch(it -> it.voice().voting())))
                .thenCompose(taken -> CompletableFuture.anyOf(
                        Async.bestEffort(all),
                        Async.sleep(core.loop(), core.limits().probeEvery())))
                .thenCompose(waited -> Async.bestEffort(Async.forEach(List.copyOf(heard), 1, this::cover)))
                .thenCompose(tried -> mayLackForetoldRows(heard)
                        ? all.thenCompose(marks -> Async.forEach(marks, 1, this::cover))
                        : Async.done());
    }

    /**
     * Whether a replica that has not been covered was about to store rows from a part of this site's logs that no disk here has now.
     * A loss of power alone never leads to that, as the neighbours then have every vector that they have ever sent.
     */
    private boolean mayLackForetoldRows(List<Answer<Position>> heard) {
        LogVector own = core.state().vector();
        return heard.stream()
                .flatMap(it -> it.body().foretold().stream())
                .filter(notice -> !own.covers(notice.vector()))
                .anyMatch(notice -> heard.stream()
                        .noneMatch(it -> it.from().seat() == notice.seat()
                                && own.covers(it.body().vector())));
    }

    private static boolean areEnough(Voice one, Voice other) {
        return !Safeguard.TWO_VOTERS_OR_ALL.holds() || (one.voting() && other.voting() && one.agreesWith(other));
    }
}
