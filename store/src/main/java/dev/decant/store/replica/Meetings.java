package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** How one attempt at a join takes from other replicas of its site what they have. */
final class Meetings {
    /** @param fills the other's shards in which its lineage had more, once it had synced the term */
    record Met(Answer<PeerCalls.Known> answer, List<ShardRecord> fills) {
        boolean votes() {
            return answer.voice().voting();
        }
    }

    private final Core core;
    private final Links links;
    private final Follower follower;
    private final MissedFills fills;
    private final Witnesses witnesses;
    private final Term term;
    private final Set<Holder> told = new HashSet<>();

    Meetings(Core core, Links links, Follower follower, MissedFills fills, Witnesses witnesses) {
        this.core = core;
        this.links = links;
        this.follower = follower;
        this.fills = fills;
        this.witnesses = witnesses;
        this.term = core.state().terms().own();
    }

    Term term() {
        return term;
    }

    boolean mayKnowTheTerm(Holder other) {
        return told.contains(other);
    }

    /** The term that this one has replaced, if that neighbour voted until then. */
    Optional<Term> replacedAccordingTo(Met neighbour) {
        return witnesses.replacedBy(term, neighbour.answer);
    }

    /** Has the other sync this term, covers its vector as of then, and takes its terms. */
    CompletableFuture<Met> meet(Holder other) {
        int own = core.self().seat();
        told.add(other);
        return links.call(other, PeerCalls.ANNOUNCE, new PeerCalls.Announce(own, term))
                .thenCompose(answer -> {
                    witnesses.note(term, answer);
                    return answer.body().terms().get(own).isAfter(term)
                            ? CompletableFuture.completedFuture(new Met(answer, List.of()))
                            : listAndFollow(answer).thenApply(lacking -> new Met(answer, lacking));
                })
                .thenCompose(met -> core.queue()
                        .submit(commit -> {
                            for (int seat = 0; seat < Group.FULL_SEATS; seat++) {
                                commit.learn(seat, met.answer.body().terms().get(seat));
                            }
                            commit.learn(met.answer.body().foretold());
                        })
                        .thenApply(learnt -> {
                            requireLatestTerm();
                            return met;
                        }));
    }

    /** Without telling it of the term. */
    CompletableFuture<Void> takeAllOf(Answer<?> other) {
        return listAndFollow(other).thenCompose(lacking -> copy(other, lacking));
    }

    CompletableFuture<Void> takeFillsOf(Answer<?> other) {
        return fills.lacking(other).thenCompose(lacking -> copy(other, lacking));
    }

    /** The list comes first, so that a shard which it leaves out as sealed is sealed here too. */
    private CompletableFuture<List<ShardRecord>> listAndFollow(Answer<?> other) {
        return (Safeguard.JOIN_COPIES_FILLS.holds()
                        ? fills.lacking(other)
                        : CompletableFuture.completedFuture(List.<ShardRecord>of()))
                .thenCompose(lacking -> follow(other).thenApply(covered -> lacking));
    }

    CompletableFuture<Void> copyFillsOf(Met other) {
        return copy(other.answer, other.fills);
    }

    /**
     * A fill that both neighbours have is on a quorum, so this replica may vote as if it had only been too slow for it. Any other
     * may have been on this disk and on just one more.
     */
    CompletableFuture<Void> copyFillsThatCannotWait(List<Met> neighbours) {
        if (neighbours.size() < 2 || !neighbours.stream().allMatch(Met::votes)) {
            return Async.forEach(neighbours, 1, this::copyFillsOf);
        }
        Met first = neighbours.get(0);
        Met second = neighbours.get(1);
        return Safeguard.FILL_IS_ON_TWO_DISKS.holds()
                ? awaitSecondCopy(first, second).thenCompose(done -> awaitSecondCopy(second, first))
                : Async.done();
    }

    /** Mostly the other neighbour is about to end the same fill, long before this replica could have copied it. */
    private CompletableFuture<Void> awaitSecondCopy(Met owner, Met other) {
        List<ShardRecord> single = lackingAlsoIn(other.fills, owner.fills);
        CompletableFuture<Void> doubled = new CompletableFuture<>();
        Futures.relay(copy(owner.answer, single), doubled);
        int[] looks = {0};
        Async.detach(Async.repeatWhile(
                () -> !doubled.isDone(),
                () -> fills.lacking(other.answer).thenCompose(theirs -> {
                    if (lackingAlsoIn(theirs, single).isEmpty()) {
                        doubled.complete(null);
                    }
                    return Async.sleep(core.loop(), core.restAfter(looks[0]++));
                })));
        return doubled;
    }

    private List<ShardRecord> lackingAlsoIn(List<ShardRecord> theirs, List<ShardRecord> wanted) {
        Map<Shard, Lineage> lineages = new HashMap<>();
        theirs.forEach(it -> lineages.put(it.shard(), it.lineage()));
        return wanted.stream()
                .filter(fills::lacks)
                .filter(it -> {
                    Lineage had = lineages.get(it.shard());
                    return had == null || !had.covers(it.lineage());
                })
                .toList();
    }

    /** The second round shows that the copies came from the same run, and brings the seal of a shard that was not copied. */
    private CompletableFuture<Void> copy(Answer<?> other, List<ShardRecord> records) {
        return records.stream().anyMatch(fills::lacks)
                ? fills.copy(other.from(), records, true).thenCompose(copied -> follow(other))
                : Async.done();
    }

    private CompletableFuture<Void> follow(Answer<?> other) {
        return follower.catchUp(other.from()).thenAccept(answer -> Links.requireSameRun(other, answer));
    }

    void requireLatestTerm() {
        if (!core.state().terms().known().get(core.self().seat()).equals(term)) {
            throw new Unavailable("a neighbour knows of a later run of this replica");
        }
    }
}
