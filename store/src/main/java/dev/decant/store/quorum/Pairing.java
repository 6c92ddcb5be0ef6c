package dev.decant.store.quorum;

import dev.decant.store.call.Answer;
import dev.decant.store.format.Holder;
import java.util.Comparator;
import java.util.List;

/** Finds two answers of a {@link Poll} that are a quorum, and completes it with them. */
final class Pairing<A> {
    /** Pairs with fewer unsure replicas come first, and then those without the clock that is furthest behind. */
    private static final Comparator<List<? extends Answer<?>>> LEAST_DOUBTFUL =
            Comparator.<List<? extends Answer<?>>>comparingLong(pair ->
                            pair.stream().filter(it -> it.voice().unsure()).count())
                    .thenComparingLong(pair -> -Math.min(
                            pair.get(0).voice().clockMicros(),
                            pair.get(1).voice().clockMicros()));

    private final Poll<A> poll;

    /** The best quorum so far, if one of its two may be on a resumed machine. It counts only if the third brings no better. */
    private List<Answer<A>> doubtful = List.of();

    Pairing(Poll<A> poll) {
        this.poll = poll;
    }

    boolean hasDoubtfulQuorum() {
        return !doubtful.isEmpty();
    }

    /** The answer is the last of the poll's. */
    void count(Answer<A> answer) {
        boolean wasDoubtful = hasDoubtfulQuorum();
        if (poll.group.quorum() == 1) {
            poll.complete(List.of(answer));
        }
        for (Answer<A> earlier : poll.answers) {
            boolean hasFill = !poll.retries.isSeconding(earlier.from()) || !poll.retries.isSeconding(answer.from());
            if (hasFill && earlier.voice().agreesWith(answer.voice())) {
                List<Answer<A>> pair = List.of(earlier, answer);
                if (!earlier.voice().seemsResumedBeside(answer.voice())
                        && !answer.voice().seemsResumedBeside(earlier.voice())) {
                    // The next reads then begin with these two.
                    for (Answer<A> passed : doubtful) {
                        if (!passed.from().equals(earlier.from())) {
                            poll.shared.choice().passOver(passed.from());
                        }
                    }
                    poll.complete(pair);
                    return;
                }
                doubtful = doubtful.isEmpty() || LEAST_DOUBTFUL.compare(pair, doubtful) < 0 ? pair : doubtful;
            }
        }
        if (!wasDoubtful && hasDoubtfulQuorum()) {
            awaitTheRest();
        }
    }

    private void awaitTheRest() {
        SilentNodes silent = poll.shared.silent();
        List<Holder> rest = poll.unanswered();
        if (!rest.stream().allMatch(silent::has)) {
            poll.shared.troubled().watch(poll, this::doWithoutTheRest);
            poll.askRest();
            return;
        }
        poll.complete(doubtful);
        if (rest.stream().anyMatch(silent::isDue)) {
            rest.forEach(silent::add);
            poll.askRest();
        }
    }

    /** A site must serve while one replica is away, and cannot tell that from a silent one that alone has a write. */
    void doWithoutTheRest() {
        poll.unanswered().forEach(poll.shared.silent()::add);
        poll.complete(doubtful);
    }
}
