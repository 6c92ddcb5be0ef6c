package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Group;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.format.Voice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whether a replica votes, and in which term. One that cannot prove that it has forgotten nothing joins until it may. */
final class Vote {
    /**
     * What the disk keeps in the machine's memory, beside its count of syncs.
     *
     * @param until the successor's term that has ended its vote
     */
    record Note(
            @Tag(1) Term term,
            @Tag(2) boolean voting,
            @Tag(64) Optional<Term> until) {
        Note(Term term, boolean voting) {
            this(term, voting, Optional.empty());
        }
    }

    static final byte[] NOT_VOTING = Tagged.encode(new Note(Term.NONE, false));

    /** An attempt that lasts longer has got past whatever ended the last one. */
    private static final int FAILS_WITHIN_TIMEOUTS = 6;

    private final Core core;
    private final OwnRemains remains;
    private final Reassurance reassurance;
    private final long run;
    private final Supplier<Join> joins;
    /** By seat, the term that the latest has replaced, if this run voted until then. */
    private final Map<Integer, Term> replaced = new HashMap<>();

    private Term joinedIn = Term.NONE;
    private @Nullable Join join;
    private boolean isJoining;
    private List<Term> lastKnown;
    private String lastFailure = "";
    private int failures;
    private long attempts;
    private long attemptBegan;

    Vote(Core core, OwnRemains remains, Supplier<Join> joins) {
        this.remains = remains;
        this.core = core;
        this.joins = joins;
        this.reassurance = new Reassurance(core);
        this.run = core.loop().random().nextLong();
        this.lastKnown = core.state().terms().known();
        core.queue().afterEachSync(commit -> noteTerms());
    }

    private void noteTerms() {
        List<Term> known = core.state().terms().known();
        if (known.equals(lastKnown)) {
            return;
        }
        boolean hasVoted = !joinedIn.equals(Term.NONE)
                && joinedIn.equals(lastKnown.get(core.self().seat()));
        for (int seat = 0; seat < Group.FULL_SEATS; seat++) {
            if (!known.get(seat).equals(lastKnown.get(seat))) {
                replaced.remove(seat);
                if (hasVoted) {
                    replaced.put(seat, lastKnown.get(seat));
                }
            }
        }
        lastKnown = known;
        if (hasVoted && latestOfOwnSeat().rank() > joinedIn.rank()) {
            core.disk().vouch(noteOfPredecessor());
        }
    }

    private byte[] noteOfPredecessor() {
        return Tagged.encode(new Note(core.state().terms().own(), false, Optional.of(latestOfOwnSeat())));
    }

    private boolean isProven(byte[] note) {
        return core.disk().proof().filter(it -> Arrays.equals(it, note)).isPresent();
    }

    private PeerCalls.Known answerTo(PeerCalls.Announce announce) {
        noteTerms();
        return new PeerCalls.Known(
                lastKnown,
                Optional.ofNullable(replaced.get(announce.seat()))
                        .filter(it -> lastKnown.get(announce.seat()).equals(announce.term())),
                core.state().terms().signs().filter(it -> !isVoting()),
                core.state().terms().foretold());
    }

    /** Done once the replica has a term in which it may answer. */
    CompletableFuture<Void> open() {
        Layout.Terms terms = core.state().terms();
        if (isProven(noteOfPredecessor())) {
            replaced.put(core.self().seat(), terms.own());
            return Async.done();
        }
        boolean isProven = isProven(Tagged.encode(new Note(terms.own(), true)));
        if (!terms.own().equals(Term.NONE) && !isOut() && (isProven || !Safeguard.VOTE_NEEDS_PROOF.holds())) {
            if (isProven) {
                // The note may have come back with the disk, from a snapshot of the whole machine.
                doubt();
            }
            vote(terms.own());
            return Async.done();
        }
        // A disk that was put back would otherwise give the positions of entries that it has lost to other rows.
        boolean keepsLog = terms.log() != 0 && !Safeguard.NEW_LOG_AT_JOIN.holds();
        return takeTerm(keepsLog ? terms.log() : core.loop().random().nextLong(1, Long.MAX_VALUE), signsAtOpening());
    }

    void doubt() {
        reassurance.doubt();
    }

    private LossSigns signsAtOpening() {
        Layout.Terms terms = core.state().terms();
        if (!terms.own().equals(Term.NONE)) {
            return LossSigns.ofEndedLog(terms.log(), core.state().vector())
                    .and(core.disk().isRefuted() ? LossSigns.CERTAIN : LossSigns.NONE);
        }
        return LossSigns.ofEmptyDisk(
                core.self().id().rank() == 0 && core.roster().isFirstRunEver());
    }

    private CompletableFuture<Void> takeTerm(long log, LossSigns signs) {
        core.disk().vouch(NOT_VOTING);
        long tie = core.loop().random().nextLong(Long.MAX_VALUE);
        return core.queue()
                .submit(commit -> commit.takeTerm(
                        core.self().id(), tie, log, signs, core.loop().wallMicros()));
    }

    private void vote(Term term) {
        // What it has learnt so far, it has learnt without a vote.
        noteTerms();
        core.disk().vouch(Tagged.encode(new Note(term, true)));
        joinedIn = term;
        Optional<LossSigns> past = core.state().terms().signs();
        Async.detach((past.isPresent() ? core.queue().submit(Commit::dropLossSigns) : Async.done())
                .thenRun(() -> new Testimony(core).tellOfVote(past.orElse(LossSigns.NONE))));
    }

    void serve(Handlers handlers) {
        handlers.on(PeerCalls.SIGNS, (site, nothing) -> new Testimony(core).signs());
        handlers.on(PeerCalls.ANNOUNCE, (site, announce) -> {
            if (core.isFar(site) || announce.seat() < 0 || announce.seat() >= Group.FULL_SEATS) {
                throw new Unavailable("only a neighbour can join it");
            }
            boolean isNews =
                    announce.term().isAfter(core.state().terms().known().get(announce.seat()));
            if (announce.term().rank()
                    > core.state().terms().known().get(announce.seat()).rank()) {
                core.context().quorums().groups().doubt(core.state().group());
            }
            // The neighbour is about to take all that this replica has, and may then vote without it.
            return (isVoting() ? Async.done() : remains.takeBack(Optional.of(announce)))
                    .thenCompose(taken -> core.queue().submit(commit -> commit.learn(announce.seat(), announce.term())))
                    .thenApply(synced -> {
                        if (isNews) {
                            // That neighbour may be the one for which this replica's own join has been waiting.
                            failures = 0;
                            Async.detach(joinIfNeeded());
                        }
                        return answerTo(announce);
                    });
        });
    }

    private Term latestOfOwnSeat() {
        return core.state().terms().known().get(core.self().seat());
    }

    boolean isVoting() {
        return core.isOpen() && joinedIn.equals(latestOfOwnSeat());
    }

    boolean hasSuccessor() {
        return latestOfOwnSeat().rank() > core.self().id().rank()
                || core.roster().group().isSuperseded(core.self().id());
    }

    private boolean isOut() {
        return hasSuccessor() || core.roster().isRemoved();
    }

    void resignIfReplaced() {
        if (isVoting() && isOut()) {
            joinedIn = Term.NONE;
            core.disk().vouch(NOT_VOTING);
        }
    }

    Voice voice() {
        Layout.Terms terms = core.state().terms();
        List<Term> told = terms.known();
        if (!terms.own().equals(latestOfOwnSeat())) {
            told = new ArrayList<>(told);
            told.set(core.self().seat(), terms.own());
        }
        return new Voice(core.self().seat(), told, isVoting(), run, core.loop().wallMicros(), reassurance.isUnsure());
    }

    String waitingFor() {
        if (isVoting()) {
            return "";
        }
        if (hasSuccessor()) {
            return "another node has taken its place";
        }
        if (core.roster().isRemoved()) {
            return "its node has been removed";
        }
        if (remains.isTaking()) {
            return "catching up: another replica of its site may have lost writes too, so it reads the folder that it set aside";
        }
        long lasted = join == null ? 0 : core.nanos() - attemptBegan;
        String obstacle =
                lasted > FAILS_WITHIN_TIMEOUTS * core.limits().callTimeout().toNanos()
                        ? "it is taking what the other replicas have"
                        : lastFailure;
        String reason = join == null || join.waitingFor().isEmpty() ? obstacle : join.waitingFor();
        return reason.isEmpty() ? "catching up" : "catching up: " + reason;
    }

    /** An announcement of an earlier run may reach a neighbour late. It then makes no quorum with this run, until that goes above it. */
    void heard(Voice neighbour) {
        int seat = core.self().seat();
        Term known = neighbour.terms().get(seat);
        if (neighbour.seat() != seat && known.isAfter(latestOfOwnSeat())) {
            Async.detach(
                    core.queue().submit(commit -> commit.learn(seat, known)).thenCompose(learnt -> joinIfNeeded()));
        }
        // One that has taken its seat over may never have announced itself here.
        if (isVoting()
                && neighbour.voting()
                && neighbour.seat() != seat
                && neighbour.term().isAfter(core.state().terms().known().get(neighbour.seat()))) {
            Async.detach(core.queue().submit(commit -> commit.learn(neighbour.seat(), neighbour.term())));
        }
    }

    /** Done once this attempt has ended, however. Others follow until the replica votes. */
    CompletableFuture<Void> joinIfNeeded() {
        if (isVoting() || isJoining || !core.isOpen() || hasSuccessor()) {
            return Async.done();
        }
        if (core.roster().isRemoved()) {
            // Its neighbours' joins still need an answer in its latest term.
            return Async.bestEffort(Async.call(this::goAboveRefusal));
        }
        isJoining = true;
        long number = ++attempts;
        attemptBegan = core.nanos();
        return Async.call(this::goAboveRefusal)
                .thenCompose(ready -> {
                    Join attempt = joins.get();
                    join = attempt;
                    return attempt.run(!joinedIn.equals(Term.NONE));
                })
                .thenAccept(this::vote)
                .handle((voted, failure) -> {
                    join = null;
                    isJoining = false;
                    if (failure == null) {
                        failures = 0;
                        lastFailure = "";
                        core.record(Event.REPLICA_JOINED, "");
                    } else {
                        core.reportIfBug(failure);
                        lastFailure = String.valueOf(Async.cause(failure).getMessage());
                        core.context().quorums().groups().doubt(core.state().group());
                    }
                    if (!isVoting()) {
                        core.after(core.restAfter(failures++), () -> {
                            if (attempts == number) {
                                Async.detach(joinIfNeeded());
                            }
                        });
                    }
                    return null;
                });
    }

    /** Otherwise the term is kept, or neighbours that join together would overtake each other for ever. */
    private CompletableFuture<Void> goAboveRefusal() {
        Layout.Terms terms = core.state().terms();
        if (!latestOfOwnSeat().isAfter(terms.own()) || !Safeguard.TERM_GOES_ABOVE.holds()) {
            return Async.done();
        }
        core.record(Event.TERM_RAISED, "");
        return takeTerm(terms.log(), LossSigns.CERTAIN);
    }
}
