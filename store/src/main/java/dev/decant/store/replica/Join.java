package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Term;
import dev.decant.store.format.Voice;
import dev.decant.store.replica.Meetings.Met;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a replica that may have forgotten something to get back all that it ever acknowledged.
 *
 * <p>Each such write is on a neighbour too, or still on its way there. So each neighbour first syncs the new term, after which
 * no answer of an earlier run makes a quorum with its own, and the replica then takes all that the neighbour has.
 */
final class Join {
    private final Core core;
    private final Links links;
    private final Follower follower;
    private final MissedFills fills;
    private final OwnRemains remains;
    private final Supplier<Voice> voice;
    private final ReplicaId self;
    private final List<Answer<?>> answers = new ArrayList<>();

    /** Of the other admitted holders that it has met. */
    private final Map<Holder, LossSigns> signs = new LinkedHashMap<>();

    private LossSigns ownSigns = LossSigns.NONE;

    private final List<ShardRecord> missed = new ArrayList<>();
    private Supplier<String> waitingFor = () -> "";
    private final Meetings meetings;

    Join(
            Core core,
            Links links,
            Follower follower,
            MissedFills fills,
            OwnRemains remains,
            Witnesses witnesses,
            Supplier<Voice> voice) {
        this.remains = remains;
        this.core = core;
        this.links = links;
        this.follower = follower;
        this.fills = fills;
        this.voice = voice;
        this.self = core.self().id();
        this.meetings = new Meetings(core, links, follower, fills, witnesses);
    }

    /** Empty unless it is in a step that may last. */
    String waitingFor() {
        return waitingFor.get();
    }

    /**
     * Gives the term in which the replica may vote.
     *
     * @param hasVoted whether this run has, and so has forgotten no lease since
     */
    CompletableFuture<Term> run(boolean hasVoted) {

        Group view = core.roster().group();
        return chooseNeighbours(view)
                .thenCompose(neighbours -> meetAllOrTakeOver(view, neighbours))
                .thenAccept(all -> all.forEach(met -> {
                    answers.add(met.answer());
                    noteSigns(met);
                    missed.addAll(met.fills());
                }))
                .thenCompose(met -> recordMissedShards())
                .thenCompose(met -> isInDoubt()
                        ? remains.takeBack(Optional.empty())
                                .thenCompose(taken -> lookFurther())
                                .thenCompose(looked -> recordAnyLoss())
                        : Async.done())
                .thenRun(this::requireQuorums)
                .thenCompose(agreed ->
                        core.context().isAdmitted(view) && !core.roster().owesAdmission() ? Async.done() : admit())
                .thenCompose(admitted -> hasVoted ? Async.done() : stayShut())
                .thenApply(open -> {
                    meetings.requireLatestTerm();
                    fills.copyWhileVoting(missed);
                    return meetings.term();
                });
    }

    /** Its disk began empty, but lacks nothing now. If it stopped between its admission and its vote, the signs would make that a lost one. */
    private CompletableFuture<Void> admit() {
        return core.queue()
                .submit(Commit::dropLossSigns)
                .thenCompose(synced -> core.roster().admit());
    }

    /** Any choice is safe. But only with the latest holders whose terms are out can the answers make a quorum. */
    private CompletableFuture<List<Holder>> chooseNeighbours(Group view) {
        List<Holder> others = core.context().neighbours();
        if (core.context().isAdmitted(view) && others.stream().allMatch(Holder::admitted)) {
            return CompletableFuture.completedFuture(latestBegun(others, List.of()));
        }
        List<Answer<?>> heard = new ArrayList<>();
        return Async.map(others, it -> Async.bestEffort(ping(it).thenAccept(heard::add)))
                .thenCompose(asked -> {
                    List<Holder> chosen = latestBegun(others, heard);
                    return (core.context().isAdmitted(view) || isOut(self, heard)
                                    ? Async.done()
                                    : prepareToSucceed(view, chosen, isAbandoned(view, heard)))
                            .thenApply(ready -> chosen);
                });
    }

    private List<Holder> latestBegun(List<Holder> others, List<Answer<?>> heard) {
        Map<Integer, Holder> bySeat = new TreeMap<>();
        for (Holder other : others) {
            boolean isKnown = core.state().terms().known().get(other.seat()).rank()
                    == other.id().rank();
            if (other.seat() != self.seat() && (other.admitted() || isKnown || isOut(other.id(), heard))) {
                // Each seat begins with the next, so that the replicas of a node that returns do not all read from one.
                bySeat.put(Math.floorMod(other.seat() - self.seat(), Group.FULL_SEATS), other);
            }
        }
        return List.copyOf(bySeat.values());
    }

    private static boolean isOut(ReplicaId id, List<Answer<?>> heard) {
        return heard.stream()
                .anyMatch(it -> !it.from().id().equals(id)
                        && it.voice().terms().get(id.seat()).rank() == id.rank());
    }

    /** Whether an earlier successor has ended the seat's vote, and does not vote itself. If it is lost, no neighbour can join before this one begins. */
    private boolean isAbandoned(Group view, List<Answer<?>> heard) {
        long admitted = view.admitted(self.site(), self.seat()).id().rank();
        return heard.stream().anyMatch(it -> it.voice().terms().get(self.seat()).rank() > admitted)
                && heard.stream()
                        .noneMatch(it ->
                                it.from().seat() == self.seat() && it.voice().voting());
    }

    /** A successor's term ends its predecessor's vote. So it first gets the rows, and begins only while the others vote, or that vote is lost anyway. */
    private CompletableFuture<Void> prepareToSucceed(Group view, List<Holder> neighbours, boolean isAbandoned) {
        Holder predecessor = view.admitted(self.site(), self.seat());
        Holder source = neighbours.isEmpty() ? predecessor : neighbours.get(0);
        return ping(source)
                .thenCompose(meetings::takeAllOf)
                // Whatever is left until the term is out lengthens the moment in which neither of the two votes.
                .thenCompose(taken -> Async.forEach(
                        neighbours, 1, it -> Async.bestEffort(ping(it).thenCompose(meetings::takeFillsOf))))
                .thenCompose(taken -> allVote(neighbours))
                .thenCompose(vote ->
                        vote || isAbandoned ? CompletableFuture.completedFuture(true) : isTooFullToJoin(predecessor))
                .thenAccept(mayBegin -> {
                    if (!mayBegin) {
                        throw new Unavailable("it takes over only while both of its neighbours vote");
                    }
                    if (sharesItsNode()) {
                        throw new Unavailable("its node has been given another seat of its group");
                    }
                });
    }

    /** Its neighbours may be so too, and then none of them ever votes. The join beside them is one in doubt, which meets the predecessor. */
    private CompletableFuture<Boolean> isTooFullToJoin(Holder predecessor) {
        return core.peers()
                .call(
                        predecessor.node(),
                        NodeCalls.REPORT,
                        Call.NOTHING,
                        core.limits().probeEvery())
                .thenApply(report -> report.isTooFullToJoin(predecessor.id()))
                .exceptionally(failure -> {
                    core.reportIfBug(failure);
                    return false;
                });
    }

    /** It may have been passed over so that its node can take another seat, and one machine should not hold a quorum. */
    private boolean sharesItsNode() {
        List<Holder> latest = core.roster().group().latestIn(self.site());
        return latest.stream().noneMatch(it -> it.id().equals(self))
                && latest.stream()
                        .anyMatch(it -> it.seat() != self.seat()
                                && it.node().name().equals(core.self().node().name()));
    }

    private CompletableFuture<Answer<PeerCalls.Position>> ping(Holder holder) {
        return links.call(holder, PeerCalls.PING, Call.NOTHING);
    }

    private CompletableFuture<Boolean> allVote(List<Holder> holders) {
        return Async.map(holders, this::ping)
                .thenApply(all -> all.stream().allMatch(it -> it.voice().voting()));
    }

    private CompletableFuture<List<Met>> meetAllOrTakeOver(Group view, List<Holder> neighbours) {
        CompletableFuture<List<Met>> usual = meetAll(neighbours);
        if (core.context().isAdmitted(view) || view.seats() < Group.FULL_SEATS) {
            return usual;
        }
        Takeover takeover = new Takeover(core, meetings, view.admitted(self.site(), self.seat()));
        CompletableFuture<List<Met>> met = new CompletableFuture<>();
        CompletableFuture<Void> tried = CompletableFuture.anyOf(
                        Async.bestEffort(usual.thenAccept(met::complete)),
                        Async.sleep(core.loop(), core.limits().retryAfter()))
                .thenCompose(waited -> met.isDone()
                        ? Async.done()
                        : takeover.run(neighbours).thenAccept(witness -> {
                            if (met.complete(List.of(witness))) {
                                core.record(
                                        Event.SEAT_TAKEN_OVER,
                                        "from " + takeover.predecessor().node().name());
                            }
                        }));
        Async.detach(Async.bestEffort(tried).thenRun(() -> Futures.relay(usual, met)));
        return met;
    }

    private CompletableFuture<List<Met>> meetAll(List<Holder> neighbours) {
        if (neighbours.size() != core.roster().group().seats() - 1) {
            throw new IllegalStateException("a seat of " + core.self() + " has no admitted holder");
        }
        List<Met> met = new ArrayList<>();
        return (Safeguard.BOTH_NEIGHBOURS.holds() || neighbours.size() < 2
                        ? Async.forEach(neighbours, 1, it -> meetings.meet(it).thenAccept(met::add))
                        : meetings.meet(neighbours.get(0))
                                .exceptionallyCompose(silent -> meetings.meet(neighbours.get(1)))
                                .thenAccept(met::add))
                .thenCompose(all -> meetings.copyFillsThatCannotWait(met))
                .thenApply(copied -> met);
    }

    /** A damaged folder may have lost its shards' names, and is searched for those that the replica knows once it votes. */
    private CompletableFuture<Void> recordMissedShards() {
        return missed.stream().allMatch(it -> core.state().knows(it.shard()))
                ? Async.done()
                : core.queue().submit(commit -> missed.forEach(it -> commit.know(it.shard())));
    }

    /** A neighbour that does not vote, or does not exist, may lack the same writes as this replica. */
    private boolean isInDoubt() {
        return core.roster().group().seats() < Group.FULL_SEATS
                || answers.stream().anyMatch(it -> !it.voice().voting());
    }

    private CompletableFuture<Void> lookFurther() {
        return (Safeguard.JOIN_MEETS_PREDECESSORS.holds()
                        ? core.roster().readGroup().thenCompose(this::meetPredecessors)
                        : Async.done())
                .thenCompose(met -> Safeguard.JOIN_COVERS_OTHER_SITES.holds() ? coverOtherSites() : Async.done());
    }

    /** Otherwise two successors could join each other and the third, and leave a write behind on their two predecessors. */
    private CompletableFuture<Void> meetPredecessors(Group now) {
        if (now.isSuperseded(self)
                || answers.stream().anyMatch(it -> now.isSuperseded(it.from().id()))) {
            throw new Unavailable("a replica of its group has moved to another node");
        }
        List<Holder> predecessors = new ArrayList<>();
        // A neighbour counts as it was known before it answered: it may have been admitted only since.
        answers.stream()
                .map(Answer::from)
                .filter(it -> !it.admitted())
                .forEach(it -> predecessors.add(now.admitted(self.site(), it.seat())));
        if (!core.context().isAdmitted(now)) {
            predecessors.add(now.admitted(self.site(), self.seat()));
        }
        return Async.forEach(
                predecessors,
                1,
                it -> meetings.meet(it).thenApply(this::noteSigns).thenCompose(meetings::copyFillsOf));
    }

    private Met noteSigns(Met met) {
        if (met.answer().from().admitted()) {
            met.answer().body().signs().ifPresent(it -> signs.put(met.answer().from(), it));
        }
        return met;
    }

    /** What two replicas of each site have may be what shows the loss. */
    private CompletableFuture<Void> coverOtherSites() {
        OtherSites voters = new OtherSites(
                core, links, follower, lacksCatalog() ? OtherSites.Need.FIRST_CATALOG : OtherSites.Need.TWO_VOTERS);
        return cover(voters)
                .thenCompose(covered -> hearWitnesses())
                .thenCompose(covered -> {
                    if (disksThatLostRows() < 2) {
                        return CompletableFuture.completedFuture(false);
                    }
                    CompletableFuture<Boolean> isInUse = isInUse(voters.heard());
                    endIfNewAndUnused(isInUse, false);
                    return isInUse;
                })
                .thenCompose(mayLack -> mayLack ? coverEveryReplica() : Async.done());
    }

    /** A neighbour that has begun to vote has dropped its signs, but has taken whatever they called for. */
    private CompletableFuture<Void> hearWitnesses() {
        return CompletableFuture.allOf(
                new Testimony(core).signs().thenAccept(own -> ownSigns = own),
                Async.map(
                        List.copyOf(signs.keySet()),
                        other -> Async.bestEffort(
                                links.call(other, PeerCalls.SIGNS, Call.NOTHING).thenCompose(answer -> {
                                    signs.merge(other, answer.body(), LossSigns::and);
                                    return answer.voice().voting()
                                            ? follower.catchUp(other).thenAccept(taken -> {})
                                            : Async.done();
                                }))));
    }

    private CompletableFuture<Void> coverEveryReplica() {
        CompletableFuture<Void> covered = cover(new OtherSites(core, links, follower, OtherSites.Need.EVERY_REPLICA));
        if (signsOfAdmitted()
                        .filter(it -> it.hasVoted() && it.showLoss(core.state().vector()))
                        .count()
                < 2) {
            endIfSiteIsNew(covered, 0);
        }
        return covered;
    }

    /** A node that has restarted cannot tell a new site's disks from lost ones. It asks the others in turn, until one answers. */
    private void endIfSiteIsNew(CompletableFuture<Void> covered, int failures) {
        List<String> others = core.roster().otherSites();
        if (covered.isDone() || others.isEmpty()) {
            return;
        }
        Async.whenEnded(core.roster().isSiteNewTo(others.get(failures % others.size())), (isNew, failure) -> {
            if (failure != null) {
                core.reportIfBug(failure);
                core.after(core.restAfter(failures), () -> endIfSiteIsNew(covered, failures + 1));
            } else if (isNew) {
                covered.complete(null);
            }
        });
    }

    private boolean lacksCatalog() {
        return core.state().group() == Group.CATALOG
                && signsOfAdmitted().filter(LossSigns::wasEmpty).count()
                        >= core.roster().group().seats();
    }

    /** The disks of a new group are empty too. */
    private CompletableFuture<Boolean> isInUse(List<Answer<?>> elsewhere) {
        ReplicaState state = core.state();
        if (!state.vector().isEmpty() || Group.isCatalog(state.group())) {
            return CompletableFuture.completedFuture(!state.vector().isEmpty());
        }
        return Async.map(elsewhere, fills::lacking)
                .thenApply(all -> state.shardCount() > 0 || all.stream().anyMatch(it -> !it.isEmpty()));
    }

    /** Before it votes, so that nobody takes what the group lacks for something that never was. */
    private CompletableFuture<Void> recordAnyLoss() {
        long group = core.state().group();
        if (disksThatLostRows() < Math.min(2, core.roster().group().seats())) {
            return Async.done();
        }
        if (Group.isCatalog(group)) {
            return Group.isOfBallots(group) ? BallotKeeper.recordLoss(core) : Async.done();
        }
        return isInUse(List.of()).thenCompose(isInUse -> isInUse ? core.roster().recordLoss() : Async.done());
    }

    private long disksThatLostRows() {
        return signsOfAdmitted()
                .filter(it -> it.showLoss(core.state().vector()))
                .count();
    }

    private Stream<LossSigns> signsOfAdmitted() {
        boolean isAdmitted = core.context().isAdmitted(core.roster().group());
        return Stream.concat(
                core.state().terms().signs().filter(own -> isAdmitted).map(ownSigns::and).stream(),
                signs.values().stream());
    }

    private CompletableFuture<Void> cover(OtherSites sites) {
        waitingFor = sites::waitingFor;
        CompletableFuture<Void> covered = sites.cover();
        endIfNewAndUnused(covered, null);
        answers.stream().filter(it -> !it.voice().voting()).forEach(it -> takeAllOnceItVotes(it.from(), covered));
        if (core.roster().group().seats() == Group.FULL_SEATS) {
            giveUpOnceNeighboursVote(covered);
        }
        return covered;
    }

    /** Such a replica has forgotten nothing. Until it votes, its node cannot be drained, and that must need no other site. */
    private <T> void endIfNewAndUnused(CompletableFuture<T> ofOtherSites, @Nullable T instead) {
        core.after(core.limits().probeEvery(), () -> {
            if (core.roster().isNewAndUnused()) {
                ofOtherSites.complete(instead);
            } else if (!ofOtherSites.isDone()) {
                endIfNewAndUnused(ofOtherSites, instead);
            }
        });
    }

    /** It then has what the other sites had, and is near. From those, each page of a long log takes two round trips. */
    private void takeAllOnceItVotes(Holder neighbour, CompletableFuture<Void> covered) {
        core.after(core.limits().probeEvery(), () -> {
            if (!covered.isDone()) {
                Async.whenEnded(
                        ping(neighbour)
                                .thenCompose(heard -> heard.voice().voting()
                                        ? follower.catchUp(neighbour).thenApply(taken -> true)
                                        : CompletableFuture.completedFuture(false)),
                        (hasTaken, failure) -> {
                            if (failure != null || !hasTaken) {
                                takeAllOnceItVotes(neighbour, covered);
                            }
                        });
            }
        });
    }

    /** The next attempt then needs no other site. */
    private void giveUpOnceNeighboursVote(CompletableFuture<Void> covered) {
        core.after(core.limits().probeEvery(), () -> {
            if (!covered.isDone()) {
                Async.whenEnded(allVote(answers.stream().map(Answer::from).toList()), (vote, failure) -> {
                    if (failure == null && vote) {
                        covered.completeExceptionally(new Unavailable("its neighbours have just begun to vote"));
                    }
                    giveUpOnceNeighboursVote(covered);
                });
            }
        });
    }

    /** A neighbour may have lost its disk after it answered, and have joined again without what it had yet to pass on. */
    private void requireQuorums() {
        meetings.requireLatestTerm();
        List<Voice> voices = new ArrayList<>(List.of(voice.get()));
        for (Answer<?> answer : answers) {
            if (Safeguard.JOIN_ANSWERS_AGREE.holds() && !voices.stream().allMatch(answer.voice()::agreesWith)) {
                throw new Unavailable("a neighbour has started anew");
            }
            voices.add(answer.voice());
        }
    }

    private CompletableFuture<Void> stayShut() {
        if (!isInDoubt() || !Safeguard.CATALOG_STAYS_SHUT.holds()) {
            return Async.done();
        }
        waitingFor = () -> "it waits until every lease that it may have forgotten has run out";
        long began = core.nanos();
        return Async.repeatWhile(
                () -> core.isOpen()
                        && core.nanos() - began < core.roster().shutAfterDoubt().toNanos(),
                () -> Async.sleep(core.loop(), core.limits().retryAfter()));
    }
}
