package dev.decant.store.quorum;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request to the replicas that a site uses of a group. It asks them in their order and collects what they say. {@link Pairing}
 * decides which answers are a quorum, {@link Retries} whom to ask again after a refusal, and {@link Hedges} when to ask one more.
 */
final class Poll<A> {
    interface Asker<A> {
        CompletableFuture<Answer<A>> ask(Holder holder, int turn, boolean evenIfUnfilled);
    }

    final CompletableFuture<List<Answer<A>>> quorum = new CompletableFuture<>();
    final Polling shared;
    final Group group;
    final String site;

    /** A holder that is to be asked again is added again. */
    final List<Holder> holders;

    final List<Answer<A>> answers = new ArrayList<>(Group.FULL_SEATS);
    final List<String> reasons = new ArrayList<>();
    final Retries retries;

    Watches.@Nullable Watch lastWatch;

    private final Pairing<A> pairing = new Pairing<>(this);
    private final Ear<A> ear;
    private final Asker<A> ask;
    private final long askedAt;
    private int asked;

    /** Of the refusals, the one that a caller can act on. */
    private Reason reason = Reason.OTHER;

    Poll(Polling shared, Group group, String site, List<Holder> holders, boolean isRepeatable, Asker<A> ask) {
        this.shared = shared;
        this.group = group;
        this.site = site;
        this.holders = holders;
        this.ask = ask;
        this.askedAt = shared.time().micros();
        this.retries = new Retries(this, isRepeatable);
        this.ear = new Ear<>(shared, group.id(), this);
    }

    /** All that an open call keeps of its poll. A paused node's calls stay for seconds, and must not keep the rows of finished requests. */
    private static final class Ear<A> {
        final Polling shared;
        final long group;

        @Nullable
        Poll<A> poll;

        Ear(Polling shared, long group, Poll<A> poll) {
            this.shared = shared;
            this.group = group;
            this.poll = poll;
        }

        void listen(Holder holder, CompletableFuture<Answer<A>> call) {
            Async.whenEnded(call, (answer, failure) -> {
                NodePace pace = shared.choice().paceOf(holder);
                if (failure == null) {
                    pace.heard(answer.isBusy());
                    shared.silent().heard(holder);
                }
                if (failure == null ? !answer.voice().voting() : Async.cause(failure) instanceof Unavailable) {
                    pace.passOver(shared.loop().nanos());
                    if (failure == null || Reason.of(failure) == Reason.OTHER) {
                        pace.wasAway(shared.loop().nanos());
                    }
                    shared.groups().doubt(group);
                }
                if (poll != null) {
                    poll.heard(holder, answer, failure);
                }
            });
        }
    }

    void askRest() {
        askUpTo(holders.size());
    }

    void askUpTo(int count) {
        while (asked < Math.min(count, holders.size())) {
            int turn = asked++;
            Holder holder = holders.get(turn);
            boolean evenIfUnfilled = retries.isSeconding(holder);
            ear.listen(holder, Async.call(() -> ask.ask(holder, turn, evenIfUnfilled)));
        }
        if (!quorum.isDone() && answers.size() + reasons.size() == holders.size()) {
            if (pairing.hasDoubtfulQuorum()) {
                pairing.doWithoutTheRest();
            } else {
                retries.afterLastAnswer();
            }
        }
    }

    boolean hasAskedAll() {
        return asked == holders.size();
    }

    /** Those that were asked, and have given no answer that counts. */
    List<Holder> owing() {
        return withoutAnswer(holders.subList(0, asked));
    }

    /** The same, with those that have yet to be asked. */
    List<Holder> unanswered() {
        return withoutAnswer(holders);
    }

    private List<Holder> withoutAnswer(List<Holder> some) {
        return some.stream()
                .filter(holder -> answers.stream().noneMatch(it -> it.from().equals(holder)))
                .toList();
    }

    private void heard(Holder holder, Answer<A> answer, @Nullable Throwable failure) {
        if (failure != null && !(Async.cause(failure) instanceof Unavailable)) {
            end(Async.cause(failure));
            return;
        }
        if (failure != null || !answer.voice().voting()) {
            reasons.add(
                    failure == null
                            ? holder + " does not vote"
                            : String.valueOf(Async.cause(failure).getMessage()));
            if (failure != null && (Reason.of(failure) == Reason.FULL || Reason.of(failure) == Reason.BAD_OBJECT)) {
                reason = Reason.of(failure);
            }
            retries.afterRefusal(holder, failure);
        } else {
            if (answers.isEmpty()) {
                retries.noteFirstAnswer();
            }
            answers.add(answer);
            pairing.count(answer);
        }
        if (!quorum.isDone() && (!reasons.isEmpty() || answers.size() == asked)) {
            askRest();
        }
    }

    void complete(List<Answer<A>> enough) {
        Answer<A> one = enough.get(0);
        Answer<A> other = enough.get(enough.size() - 1);
        shared.time()
                .heard(
                        askedAt,
                        one.from().node().name(),
                        one.voice().clockMicros(),
                        other.from().node().name(),
                        other.voice().clockMicros());
        letGo();
        quorum.complete(enough);
    }

    void fail() {
        String why = holders.isEmpty()
                ? "it has no replicas yet"
                : reasons.isEmpty() ? "a replica has started anew" : String.join("; ", new LinkedHashSet<>(reasons));
        String ring =
                holders.isEmpty() ? "" : " of ring " + holders.get(0).node().ring();
        end(new Unavailable(reason, "a quorum" + ring + " in " + site + " (" + why + ")", null));
    }

    private void end(Throwable failure) {
        letGo();
        quorum.completeExceptionally(failure);
    }

    private void letGo() {
        ear.poll = null;
        if (lastWatch != null) {
            lastWatch.end();
        }
    }
}
